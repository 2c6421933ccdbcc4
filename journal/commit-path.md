# The commit path

## Problem

Commits are strictly serializable, the hottest counter is in 15% of them, and rows may be on disk. A
serial executor that read its own rows managed 13,000 commits/s in the prototype, and row locks held
through the sync cost PostgreSQL 85% of its rate on skewed keys.

## Prefetch, then reconcile

I/O threads read the rows from one view. The sequencer keeps the writes that such a view may lack,
and brings each row up to date from them. The open question was how long to keep those writes.

| Option | Verdict |
|---|---|
| Keep a fixed amount, and send an older prefetch back | Not built. A retry must hold back the connection's later commits to keep their order, and a large cold commit could starve |
| Keep everything that any prefetch may need | Not built. One hung read would grow the table at the log's rate |
| **Two generations; drop the older one once no prefetch pins it, or at a budget** | Chosen. The table normally holds a few milliseconds of writes, and a lookup is at most two probes. Past 1/32 of the memory limit the slow commit gets `TRYAGAIN` |

A pin is a clone of an `Arc<()>`, taken before the view. The sequencer swaps in a new one when the
older generation is applied, and waits for the old count to fall to one. No list of prefetches exists.

An import's commit replaces rows that others have prefetched. Making it a barrier would stall every
commit in flight for a round trip, and a stream of small imports could starve them. Instead the
generation keeps a handle to the staged rows and looks there. That is the sequencer's only read.

Range deletes of one commit are logged before its rows, and the executor discards the rows that a
later range delete covers. Replay then needs no order inside a commit.

## Where commit ids live

At 400,000 commits/s, ten minutes are 240 million ids.

| Option | Cost |
|---|---|
| A hash table in memory | Computed, not built: at least 7.7 GB at 32 bytes each, and a separate checkpoint format |
| **A hidden table of the store**, keyed by a 128-bit hash | 0.5 to 0.7 µs per lookup of a new id, and about 36 bytes per flush and merge. Checkpoints, re-seeds and backups carry it for free, and expired runs are dropped whole |

Only the second was built, because the first breaks the memory limit.

## Threads

The baseline sequenced and wrote on one thread, so a group's 2.7 µs per commit of sequencing did not
overlap its sync. Since 02d79db each stage has a thread, with two refinements: a lone commit passes
all stages on the sequencer's thread, and under load the sequencer polls every 100 µs so that a
submission wakes nobody. These three were not measured apart. Together with the disk changes of that
commit, a primary without followers held 300,000 commits/s at a p50 of 2.4 ms, with a p99 of 5.8 ms in
the window without an import and 25 ms in the window with one (one run).

This VM's scheduler packs woken threads onto busy cores. With 60% of the CPU idle, the write thread
waited 4.7 s in the run queue in a 25 s run at 150,000 commits/s, about 200 µs per group. Asking for
a 100 µs time slice (d68eab9) gave 1.6, 3.0 and 2.0 s in the three runs beside it. That is one run
against three; the effect on p99 was below the noise.

Three I/O threads in place of eight cut their run queue wait from 12 s to 0.7 s, their CPU by 10% and
read p99 from 2.2-3.7 to 1.7 ms (one run). Eight stay the default, because the peak rate needs six cores.

## Work stealing against a runtime per thread

Commit 4ff92cb serves connections on one work-stealing runtime; 5940cc7 removes it again. It alternated with
d4e501f on the ledger load at 60,000 commits/s, three runs each. The two commits also differ in failover code.

| | Commit p99, ms | Slowest commit, ms | Primary CPU per commit, µs | Follower, µs |
|---|---|---|---|---|
| A runtime per thread | 20.8, 8.3, 12.3 | 40, 31, 39 | 55, 60, 57 | 28, 24, 25 |
| Work stealing | 27.1, 6.8, 7.8 | 68, 67, 63 | 52, 45, 45 | 28, 22, 21 |

We expected the runtime per thread to be cheaper. At this rate it is not: work stealing saves about a fifth of
the primary's CPU, presumably by waking fewer threads, but its slowest commit is worse. A second series, with both in one build and three alternating runs each, did not repeat the saving:

| | Peak, thousand commits/s | CPU of the machine at 100,000 commits/s, s | Commit p99 there, ms |
|---|---|---|---|
| A runtime per thread | 286, 256, 258 | 229, 242, 245 | 105, 22, 15 |
| Work stealing | 269, 246, 258 | 225, 230, 239 | 32, 22, 13 |

The latencies follow the host's steal time. With no clear gain, the runtime per thread stays: a connection
never changes cores, and the io_uring path for cold reads was built and measured on it.

## Serial against parallel apply

Since c215ce8, a step with a backlog inserts each table's rows on its own thread. Restarting with 300 MB of log
took 1.60, 2.69, 2.79 and 3.28 s serially and 1.74, 2.59, 2.52 and 2.24 s in parallel, alternating, at a load
average near 80. That is no proof of a gain; it needs a quiet machine. In the same runs, `wal verify` went from
240-279 ms to 211-262 ms with four threads.

On a machine without other jobs, the peak was 286, 256 and 258 thousand commits/s with parallel apply and 248, 270
and 258 without: the disk limits it. Apply steps above 4 ms fell from 493 to 71 in the first pair.
It does pay in recovery: six restarts of one node took 3.7 to 4.5 ms per MB of log in parallel, and 5.1 to 7.6 serially.

## Replaying a group while its witness is written

With one commit in flight per connection, latency is the rate, and 0.3 ms of it was the apply step. Since e92512d that step
inserts a synced group at once, and only its publication waits for the witness. Nothing new had to be hidden: readers already ignored
unpublished sequence numbers. A step never mixes frames of two witnesses, or the earlier ones would wait for the later witness.

| Alternating, one host | Thousand commits/s | Commit p50, ms |
|---|---|---|
| After the witness | 96, 93, 97 | 2.60, 2.64, 2.48 |
| Beside it | 94, 101, 98 | 2.47, 2.38, 2.42 |

We had expected a tenth, and got about 6% of the median; the gain in rate is within the noise. Letting the stages spin for 1 ms before they
sleep gained nothing (91 against 93 thousand, one run each), because most waits are inside the kernel.

## A lone commit

The target is 1.5 times two durable writes. Medians in ms of a Python client and a primary without followers, two runs, beside other jobs:

| | `PING` | Two durable writes | Commit |
|---|---|---|---|
| 100 per second | 0.44, 0.45 | 0.76, 0.79 | 1.88, 1.69 |
| Back to back | 0.12, 0.09 | 0.32, 0.31 | 0.79, 0.73 |

At 100 per second, the round trip and the writes alone are 1.57 times the writes, because every wake-up finds a halted virtual CPU.
A trace shows no extra sync. It shows two more wake-ups, to the sequencer and back. Syncing on the I/O thread would remove them, but a slow disk would then block
that thread's reads, so we did not build it.
