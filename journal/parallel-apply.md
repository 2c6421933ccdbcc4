# Parallel apply

[Queued inserts](queued-inserts.md) have since replaced the join at each step.

## Problem

Apply was the first stage to saturate. At 300,000 commits/s its thread took 3.1 µs per commit, so it was 94% busy. It had three faults:

- It inserted in parallel only from 2,500 rows, which is 2 ms of backlog. It gained capacity only once latency was lost.
- It held one unpublished step. A witnessed group waited for the apply thread to wake up, and the next group for that publication.
- It staged imports, so commits queued behind their rows.

## Method

Unless stated: one quiet 32-vCPU AMD EPYC VM, 1,000,000 shipments, three rounds of runs of 3 to 5 s, which flatter the disk. "Before" is 78f3cee. "After" is
a2f8483 with the change of 855ce80, and switches that were not committed. CPU times are from `schedstat`, per commit.

## Result

A lone primary at 300,000 commits/s, without reads or an import:

| Variant | p50, ms | p99, ms | Apply thread, µs | Helpers, µs | Process, µs |
|---|---|---|---|---|---|
| Before | 3.3, 3.5, 4.7 | 8.4, 8.6, 9.3 | 3.1 | 0.1 to 0.2 | 23.1 to 23.3 |
| After, with serial inserts | 3.2, 4.3, 52 | 9.8, 20, 145 | 3.1 to 3.3 | | 19.6 to 22.7 |
| After, a thread per 512 rows | 2.6, 2.5, 3.2 | 4.4, 4.5, 5.8 | 2.9 to 3.1 | 0.4 to 0.9 | 23.9 to 25.0 |
| **After, a thread per 128 rows** | 2.2, 2.2, 2.3 | 3.7, 4.0, 3.6 | 1.9 to 2.0 | 2.4 | 25.5 to 27.1 |
| The same, without a wake-up at the start of the write | 2.1, 2.3, 2.4 | 3.3, 3.8, 3.6 | 1.9 to 2.0 | 2.4 | 25.4 to 26.5 |

| | Before | After, with serial inserts | After |
|---|---|---|---|
| Peak of a lone primary, thousand commits/s | 465, 471, 479 | 396, 389, 394 | 583, 544, 523 |
| The same on 4 cores, with 2 insert threads | | 305, 298, 309 | 321, 305, 303 |
| Restart with 137 to 156 MB of log, s | 0.53, 0.52, 0.62 | 0.69, 0.69, 0.96 | 0.50, 0.52, 0.53 |

**It costs CPU time:** 1.2 µs more per commit for the inserts, and 2 to 4 µs in the whole process, presumably because shorter latencies mean smaller groups.
**A restart is no faster.** Its batches of 4 MiB were already inserted by table on four threads. Four cores gain nothing at peak, where all are busy anyway.

## Publication

The writer now ends a step with a `Publication`: a sequence number, the changes of structure, and the memtables to seal. It can continue while up to 16
of them wait for their witness. The thread that finishes last, witness or apply, publishes. A checkpoint is part of a publication, because otherwise
replay would have to stop until everything is witnessed. A step ends with its group, so that it never waits for a later witness.

Alone, this shows no gain at 300,000 commits/s (the second row above, which also lacks the old threads). We kept it because the helpers' gain was measured on top of it,
and because it takes the replies off the apply thread. It was not measured apart at lower rates.

**Wrong guess:** waking the apply thread at the start of a write would cut latency. On the primary it changed nothing, and is removed. Under load the thread is awake
from the previous group and takes the next one anyway. At a low rate, the witness hides the replay. An asynchronous follower, whose thread sleeps between large groups, keeps
the wake-up, with which all its figures were measured.

## Dividing one table

| Option | Result |
|---|---|
| Several memtables per table, by hash | Not built. Every scan across prefixes and every flush would merge them |
| A lock or version in each node | Not built. Readers or the serial case would pay for it |
| **Key ranges that end at leaf bounds, in one tree** | Chosen. Readers are unchanged |

Nodes are never merged, so a leaf's lower bound stays one. Each batch is cut at the bounds nearest to the quantiles of 32 of its keys. A partition owns its leaves
and a lane of the arena, and descends the branches as a reader does. It builds the halves of a full leaf without a lock, and takes one only to put them into the parent.
Ascending keys all go to the last leaf and do not spread, but they cost half as much. The ledger's tables are of equal size and are rarely divided.
With `--shape replace`, which writes one table, the apply thread took 0.83 and 0.90 µs per commit against 1.36 and 1.32 without helpers. That was on an overloaded machine,
where the runs with helpers reached lower rates (50,000 and 46,000 against 53,000 and 64,000 commits/s), so **a gain in throughput is not shown**. Miri was not available for the new concurrent tests.

## The threads

The thread pool's scope waited until a worker had started each job, and its workers spent 18% of their samples yielding and switching. Now the apply thread
takes tasks from the same list as the helpers, and waits only for those that hold one. That needs one `unsafe` lifetime extension, and removes `rayon`.

## Cheaper inserts

A third of the descent's samples are at prefetch instructions: it is bound by memory, as [the roofline](overlay-index.md) predicted. Two changes, on a busy machine:

- A branch whose heads are equal needs its separator, a cache miss that was not overlapped. With it overlapped, two alternating pairs gave 291 and 275 against 239 and 249 ns
  for shipments, 371 and 333 against 263 and 335 for events, and 266 and 275 against 205 and 198 for inventory. A table of 300 keys went from 116 and 140 to 168 and 160.
- Growing one vector per table and step was probably the 12% of the apply thread's samples in the allocator. The rows are now counted first.

The time per commit of serial apply did not change (3.1 µs), so neither shows in a node.

## Imports

Replay queues an import's chunks, and `Stage::Import` stages them. Replay stages some itself at the commit frame or above 4 MiB, so recovery needs no thread, and a
follower needs no second kind of back-pressure. The sequencer's window no longer estimates the staging time of a row: it is 1 MiB of log.

| | Before | After | After, without the [latency controller](import-pacing.md) |
|---|---|---|---|
| Five nodes at 100,000 commits/s, followers on tmpfs: import, s | 2.1, 1.8, 2.4 | 1.6, 1.8, 2.8 | 1.1, 1.2, 1.1 |
| Commit p99, ms | 12.3, 6.5, 8.1 | 7.5, 8.1, 8.2 | 6.3, 7.9, 6.5 |
| Two nodes at 5,000 commits/s, an import every 3 s: import, s | 1.2, 1.2, 1.2 | 1.2, 1.3, 1.2 | 0.9, 0.9, 0.8 |
| Commit p99, ms | 3.8, 4.5, 4.5 | 3.8, 4.3, 4.4 | 4.9, 5.1, 4.6 |
| Apply thread of the primary at 5,000 commits/s, µs | 58 to 63 | 25 to 27 | 25 to 26 |

**Wrong guess:** staging caused the p99 of 11 to 22 ms that had been seen beside frequent imports. It did not recur on this host, before or after. On a busy host it was 10 to 14 ms.

The controller only costs time on 32 cores. We kept it for [primaries that are short of cores](scaling.md#commit-p99-on-ten-times-the-memory), where it had halved the p99.
Three pairs each on 2 and 4 cores showed no gain from it, but other jobs held the p99 above 28 ms in all of them. A quiet run on 8 cores should decide.

## Removed

| Mechanism | Evidence |
|---|---|
| Threads that fault pages in during recovery | Six restarts each on a busy machine: 0.39 to 0.47 s with them, 0.38 to 0.57 without. [Earlier runs](restart.md) showed no gain either |
| An apply step of half the backlog | It made steps large enough for the old threads. A step is now 256 KiB |
| The staging cost of a row, and the window that shrank with the pipeline | The table above |
