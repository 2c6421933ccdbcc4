# The load generator

## Problem

`waybill bench` shares a machine with the five nodes that it measures, and is meant to offer 400,000
commits/s and 1.5 million reads/s. CPU time that it uses is taken from them, and a pause in it appears
as their latency. The earlier generator, `ledgerbench`, has a task per request in flight, a channel
and several allocations per request, a tree per reply and a semaphore shared by all threads. It used
up to 4.6 cores against peers that were far slower than these targets.

## Design

One `epoll` loop per thread owns its sockets. A request is a small struct in a queue, from which the
same bytes can be encoded again, so a resend after a crash needs no copy. Replies are checked by a
cursor over the receive buffer. All text is derived from the row's key, so a reader can check a value
without remembering it. Imports and lag probes are rare, so they use the ordinary client.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Pacing | A one-shot `timerfd`, at least 50 µs ahead | The `epoll_wait` timeout and tokio's timer round up to 1 ms, a tenth of the p99 limit. Spinning costs a core per thread |
| Which connection gets a request | The slot that has been free longest | Filling one connection per tick would save most system calls, here and in the server, but independent clients do not batch that way |
| Lag | A `MINLSN` read per heartbeat | Polling every 1 ms rounds the lag up and adds 4,000 reads/s |
| A backlog at the end of an open loop | Its age is recorded as a latency | Dropping it would let a run pass that stalls in its last second |

These alternatives were reasoned about, not built.

## Measurements

All on the 32-core development VM while other builds kept the load average above 60, so the
latencies of these runs mean nothing and the CPU times are rough. One run each unless stated.

| Load | Generator CPU per request |
|---|---|
| Closed-loop reads, 8 events each (493,000/s) | 2.2 µs |
| Closed-loop commits, 16 in flight (102,000/s) | 3 µs |
| Open loop, 40,000 commits/s and 150,000 reads/s | 10 to 11 µs (2 runs) |

In the open loop nearly every request is a `send` of its own. `perf` put 51% of the samples in
`sendto`, which on loopback includes the receiver's TCP processing, 15% in `epoll_wait`, 8% in
`recvfrom` and under 2% in arming the timer. The guess that the timer would be the main cost of
pacing was wrong.

More threads cost more CPU for the same rate, because each wakes for fewer requests. At 150,000
reads/s, in three alternating runs each: 1 thread used 0.4 to 0.9 cores, 3 threads 0.6 to 2.0, and
8 threads 2.9 to 3.2. A single thread is close to saturated there, so the default is one thread per
50,000 requests/s. Since no setting is right for every machine, the report states the generator's own
share of the latency as `send_delay_ms`.

## A failure of the demo that was the demo's fault

To time the first commit after the kill, the demo deleted a row that it took to be unimportant: the
lag monitor's heartbeat. On 2 cores the delete landed between a heartbeat and its read, and the check
of `MINLSN` reported a stale answer. The demo now deletes a key that never exists.

## Other shapes

The default load has one row size, incompressible text, empty histories, a fixed hot set, and a commit
id that repeats the event's key. A storage format could gain from each of these by accident, so each
has an option that removes it.

- Histories are loaded in passes of one event per shipment. A single pass would put each history into
  one file and hide the cost of a scan across runs.
- Drift shifts the ranks by the wall clock, so commits, reads and separate generators agree without
  shared state. Replacing the whole hot set at intervals would measure a few cold starts instead.
- The text of a wide row starts with its revision, so a reader can check it without knowing the
  commits. That detects text in a wrong row or column, but not an old revision; the counters detect lost commits.

The generator stopped working against release 0.1.0 when the client began to send `AFTER` with each
commit. Its heartbeats and imports now omit it, as its load does.

## Failover

Each connection retried its first address every 20 ms. The generator never found a new primary, and
300 connections used up the machine's ports. Now a thread runs a real client and publishes its choice of
nodes: every second, or every 10 ms while a connection is down or silent. The event loops stay as cheap
as before, and the routing rules exist once.

Moving reads whenever the client avoids a node would hide a follower's stall from the read limit, and
counting each such move as an error would fail runs that meet the limits. So reads wait for
`--read-timeout-ms`, whose default equals the lag limit: a run in which they move has failed anyway.

One trial each, with three nodes on one busy host, `--sync-followers 1`, 10,000 commits/s, 20,000 reads/s
and `--read-timeout-ms 20`. No answer was wrong, and the surviving nodes' counters matched.

| Event | Slowest commit | Slowest read | Errors |
|---|---|---|---|
| Primary killed | 162 ms | 17 ms | 1,506 |
| Primary frozen | 1,261 ms | 28 ms | 301 |
| Follower killed | 94 ms | 42 ms | 57 |
| Follower frozen | 28 ms | 58 ms | 34 |
