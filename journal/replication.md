# Replication

Unless a number is given, an option below was rejected by reasoning and was not built. All timings come
from the 32-core development VM while other builds and benchmarks used it (load average 26 to 242, and
186 to 1,200 MB/s from `dd` with direct I/O). They need repeating on a quiet machine.

## State machines under a thin shell

The failures that matter are a cut at one byte or a power loss at one I/O step. Sockets and timers
cannot be steered that precisely. So `Sender`, `Follower` and `NodeState` take the time as a parameter,
exchange bytes through a `Channel`, and return their next step. They do call the file system trait:
turning disk calls into actions too would have added a state for each, and the fault-injecting file
system is already deterministic.

The 35 cluster tests run in 7 to 8 s. Three planted bugs each failed one of them: no sync of a copied
file, no commit record before the renames, and no epoch check below the retained log.

## Lag without synchronized clocks

| Option | Problem |
|---|---|
| The wall time in the last commit | Needs synchronized clocks, and grows when the primary is idle |
| Time since the last heartbeat arrived | A heartbeat that waited in a socket buffer looks fresh; ignores replay and relays |
| The follower polls for the primary's LSN | Sound, but only as fine as the polling, and a relay must forward each poll |
| **Marks on the follower's clock** | Chosen |

Each report carries the follower's clock. The upstream adds the time since that report arrived, which
gives a time that the follower's clock has certainly reached, and sends "the primary had nothing after
LSN n at that time". The lag is the age of the newest mark that has been applied. Every delay makes it
larger, never smaller. A relay converts its newest mark and forwards it.

Measured: idle, p50 26 ms and p99 51 ms, which is the 50 ms heartbeat. Through a proxy with an 80 ms round
trip at 250 MB/s, p50 87 ms and p99 150 ms (one run). So the bound costs a whole round trip where the
true lag is half of one. That proxy has no window: it shows that the protocol takes no round trips, and
says nothing about TCP's buffers.

## A re-seed that ends under load

The first plan streamed frames into the new log, then disconnected, switched, recovered and resumed.
It has a gap. A copy that takes T leaves T of log to replay; at five times the write rate that takes
T/5, and the upstream must retain all that is written meanwhile. With 2 TB at 1 GB/s that is 400 s, so
the follower could re-seed forever.

Holding the upstream's log for the follower would close the gap, but gives a follower control over the
primary's disk. Instead all frames go to a spool on the follower, from the offer until the new database
has drained it, and the connection stays up through the switch. The new log is built from the spool's
first frames. The cost is that spooled frames are written twice. A test holds every job, including the
switch, for longer than the primary's retention.

**Resuming.** A pin kept for a disconnected follower needs a timeout, holds disk for an absent node, and
dies with the upstream's process. Checkpoint files are immutable, so the upstream can keep nothing: it
offers its newest checkpoint, and the follower asks for the bytes that it lacks. The weakness is a link
that breaks more often than compaction replaces the files.

**The switch** uses sibling names (`store.seed`), so each rename touches one directory, and the node file
is its commit record. A hazard turned up in design: a client's snapshot can outlive the old database, and
the store opens and removes files by name, which the new database reuses. Waiting for all references
would let one client block a re-seed. Each database therefore gets a file system handle that is revoked
when it closes.

**Speed.** 1,582 MB copied, verified and opened, with 20 MB/s of commits on the same disk. The variants
differ in one constant each. Three runs per round:

| Variant | Round | Seed, MB/s | Commit p99, ms | `dd` afterwards, MB/s |
|---|---|---|---|---|
| 2 MiB write-back, 4 jobs (kept) | 1 | 732, 614, 857 | 40, 78, 49 | 725 |
| | 2 | 261, 508, 580 | 81, 84, 43 | 299 |
| | 3 | 292, 357, 241 | 192, 39, 208 | 186 |
| 2 MiB write-back, 1 job | 2 | 455, 431, 386 | 8, 22, 34 | 766 |
| | 3 | 273, 282, 348 | 67, 20, 95 | 901 |
| No write-back before the file's sync | 2 | 812, 841, 1,403 | 205, 164, 41 | 1,200 |
| | 3 | 320, 564, 816 | 169, 623, 193 | 906 |

Commit p99 without a seed was 9 to 108 ms in these rounds, so the noise is as large as most effects.
What it supports: one job at a time reaches only 30 to 60% of the disk, four keep up with it, and without
pacing five of six runs had a p99 above 160 ms. One job may be the better choice for commit latency when
nodes share a disk; that is open.

## Sending

Frames leave the log's cache as reference-counted buffers in one vectored write. The receiver reads each
attachment into an allocation of its exact size, so its own cache pins no slack. After a send the next
waits 500 µs, which the timer's 1 ms granularity rounds up.

Four followers, 250 MB/s offered, nine alternating runs each. Five logs need 1.25 GB/s, which the shared
disk mostly did not deliver:

| Send interval | Runs that reached 245 MB/s | Sender, % of a core per follower | Receiver |
|---|---|---|---|
| 500 µs | 5 of 9 | 10 to 22 | 11 to 33 |
| 0 | 0 of 9 | 12 to 22 | 16 to 35 |

The best run had 248 MB/s, lag p99 39 ms, and 11% of a core on each side; the worst had seconds of lag.
The expected CPU saving from coalescing is not shown: a slow disk makes groups large and rare by itself.
Idle, each connection costs 0.3 to 0.8% of a core on each side.

## The start-up check

Kill to first commit must stay under 2 s with a dead follower. Followers retry every 50 ms, and the
500 ms wait overlaps recovery. With real processes and a small log, the first commit came 59, 59 and
61 ms after the start with all followers alive, and 514, 513 and 512 ms with one dead.

- The node file records *its own* identity and is replaced at each start of a primary. The identity of the
  directory or of a fixed file would miss a backup restored over the existing files.
- A refusal sets the same flag as a copy: wait for all followers without a timeout. A separate persistent
  refusal would need a command to clear it. This one clears itself when the follower that was ahead
  returns empty.
- A primary that is not serving sends nothing, so an outdated disk cannot seed anyone.
- A mistake found in review: a copied primary directory started with `--follow` became a follower on disk
  during recovery. One wrong flag would have demoted a moved primary. The role now changes only after an
  upstream has accepted the node's history.

## Losing a relay

Only ancestors are candidates, so a move cannot form a cycle. The upstream's own advertised address is not
one, or a follower would bypass a configured proxy. A killed relay's follower was connected to the primary
after 268, 257 and 257 ms, of which 200 ms is a deliberate delay so that a quick restart moves nobody.

Without a way back, every relay failure would move followers closer to the primary for good. The parent
could announce the relay's return, but it cannot know whether the follower reaches the relay. So the follower
probes it with a real handshake on a second connection, and leaves only when that succeeds.

## What an idle node wakes up for

Measured from `/proc/PID/task/*/schedstat` on an idle primary with four followers. A wake-up costs 60 to 100 µs on this VM.

| Threads | Wake-ups/s | Share of a core | Cause |
|---|---|---|---|
| `log-sender` of the primary | 200 to 245, now 105 | 1.4 to 2.4%, now 1.4 to 1.6% | A heartbeat and a report for each follower every 50 ms, on which `MAXLAG` and elections depend |
| `io` of the primary | 78, now 0 | 0.6 to 0.7%, now 0 | A replication socket stayed registered with the runtime that accepted it, so each report woke an I/O thread first |
| `supervisor` of the primary | 53, now 10 | 0.4%, now 0.1% | It reviewed the membership every 25 ms |
| `supervisor` of a follower | 44 to 55 | 0.4 to 0.6% | The heartbeats and reports |
| Main thread | 25 | 0.2 to 0.3% | The memory governor and the expiry of snapshots |
| Stage workers | 58 | 0.4% | Their idle interval of 250 ms |

An idle primary now reviews with each survey, and when a follower connects or offers its vote. In four runs beside the old
binary it used 3.0 to 3.4% of a core instead of 3.8 to 3.9%. Three earlier runs that alternated showed no gain (3.3 to 3.8% against
3.0 to 3.4%), so the noise is as large as the effect on the total. A wrong guess: that the follower's failure detector had
wake-ups of its own. Removing its timer changed nothing, because it expires together with the report's.

Three later changes were measured together. A sender moves its socket to its own runtime, which removes the `io` row. Heartbeats are due at
multiples of their interval and a report answers a heartbeat, so four followers share their wake-ups. The primary went from 381 wake-ups/s
and 3.5 or 4.0% of a core to 200 and 2.2 to 2.4%, in two and three runs. Most of the rest is 160 messages a second. Fewer would need a longer
heartbeat interval when idle, which `lag_ms` and the detection of a lost primary would pay for.
