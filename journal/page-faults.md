# Page faults on the commit path

## Problem

Commit p99 was 8 to 21 ms even at 40,000 commits/s, and we had blamed the disk
(`disk-scheduling.md`). Logging every pipeline step above 4 ms, with the CPU time of its thread, showed
a second cause. At 100,000 commits/s, the sequencer or the apply stage used 8 to 10 ms of **CPU** in one
step, several times a second, and hardly ever 5 or 6 ms.

A constant of 8.5 ms is 512 times 16 µs: one huge page, whose 4 KiB parts the hypervisor backs one by
one. The allocator asks for huge pages, and returns free memory after 1 s. The guest reports free
memory to its host, so the same addresses fault again. New memory thus arrives at 250 MB/s per thread.

## Options

| Option | Result |
|---|---|
| **No huge pages for the heap** (0216470) | Chosen. The same faults come in pieces of 16 µs |
| Return free memory after 30 s | No gain above the noise once the heap had small pages: p99 6.8 ms without it and 9.6 with it, one run each |
| Fault the allocator's arena in ahead of use | Not built. The allocator has one frontier per size class and thread |
| Collapse small pages in the background | Not built. The kernel blocks accesses while it copies into the new page, which is the same fault |
| Three threads that fault memtable pages in during recovery | Built and dropped: 5.1 ms of restart per MB of log against 5.0, in six restarts each |

Memtables keep their huge pages. A background thread faults those in ahead, now up to 64 MiB in place of 16.

## What it gained alone

The ledger load at 100,000 commits/s for 15 s, alternating. The host withheld 2 to 15% of the CPU time,
which is what remains in the second row.

| Heap | Sequence and apply steps above 8 ms | Commit p99, ms | Slowest commit, ms |
|---|---|---|---|
| Huge pages | 87, 79, 82 | 33, 29, 115 | 61, 56, 173 |
| Small pages | 22, 13, 11 | 105, 22, 15 | 136, 43, 29 |

The first run with small pages had the most host contention of the series. On an undisturbed host, a
20 s run had no such step, and a p99 of 6.8 ms.

The price is TLB misses: cached reads cost about 10% more CPU. Giving the block cache its own huge
pages (c9d58da) won back half of that.

## Recovery

We expected the same faults to explain slow restarts. They did not. Of a 2.25 s restart beside four
followers, 0.45 s passed before the new process started, 0.7 s went to verifying 246 MB of log and 1.1 s to
replaying it, with synchronous reads from a disk that the followers kept busy. A thread that reads
ahead (7fa2f52) brought the replay from 4.5 ms per MB to 3.0 and 3.2 (one run before, two after). The
verification is still serial, and two other restarts of that build took 3.7 and 4.0 s.
`restart.md` continues from here.

## The allocator's purge

With the followers' data in memory, the disk no longer hid what remained: 8 to 14 sequencer steps above 8 ms in
a run of 20 s. Matching each slow step with the profile's samples showed two causes.

1. **A backlog fed itself.** After any pause, the sequencer took all 4,800 commits in flight in one step. Its
   buffers had shrunk meanwhile, so page faults stretched that step from 6 ms to as much as 36, while the other
   stages had nothing to do. 7849db9 bounds a step to about 250 commits and keeps the buffers.
2. **One step per second took 8 to 19 ms** in TLB shootdowns. The allocator returns free memory on whichever
   thread happens to call it. Since 020580f the memory governor does it, once a minute or near the limit.

| Change alone | Without | With |
|---|---|---|
| 7849db9: sequencer steps above 8 ms at 200,000 commits/s, one run each | 125 | 9 |
| Its step bound: peak, thousand commits/s (steal time, s) | 375 (0.2), 292 (11), 233 (42) | 397 (0.1), 381 (1.9), 359 (1.0) |
| 020580f: sequencer steps above 8 ms at 125,000 commits/s | 8, 9, 3 | 1, 0, 0 |

The peak figures follow the steal time, so only their first pair says anything. So did commit p99 in this series.

Wrong guess: the table above had dismissed a longer delay, from one noisy pair of p99 figures. Counting slow
steps is a far better test. The price is memory: at a limit of 1 GiB, a primary grew from 520 to 740 MiB and took
that from the page cache. So below 2 GiB the governor releases the heap each second (687c270).
