# Large commits, imports and index builds beside small commits

All three are run by `benchmarks/disturb-ledger.py` or by the ledger load itself. "Busy" is a shared machine with the data on tmpfs and syncs of 0.3 ms. "Quiet" is a 32-core VM in the own-disk layout.

## A commit of 30,000 `INCR`s

One every 0.3 s raised the p99 of 20,000 small commits/s to 26 to 33 ms. The slowest of those waited 16 to 19 ms for the sequencer, and 7 to 12 for replay.
Its rows exceed the 1 MiB of a prefetch, so the load stage read them, and the sequencer then executed every operation.

A stall of S ms every 300 ms makes the p99 about S − 3 ms plus the usual latency. So 10 ms allows a stall of about 11 ms.

| Option | Verdict |
|---|---|
| Stage it like an import | Not built. Its operations read rows, so it would need guards and could conflict |
| Sequence it in slices between small commits | Not built. A small commit could then change a row that the large one has passed |
| **The load stage also executes it speculatively** | Chosen. It is the mechanism of small commits, and changed four lines. Rows above 16 MiB are still left to the sequencer, because the effects take twice their memory |

The sequencer still checks each row and copies it to the recent writes, which takes about 6 ms. Replies no longer wait for replay either, and we did not measure the two changes apart.
Together (busy, one run each): p99 26.2 to 8.1 ms; the wait for the sequencer in the slowest 1%, 16 to 6 ms. The large commit takes 70 ms, as before.
Quiet, with k = 1, one run of 10 s passed at a p99 of 7.3 ms.

## The parts of an import

A part of 256 KiB has about 13,000 arguments, so it was encoded on its I/O thread, in over a millisecond, and with indexes in more. The other connections of that thread waited for one part after another,
and the saturated thread activated all others. Parts above 2,000 arguments now go to a blocking thread. Slices with a yield between them were not built: the import would get only a fraction of a busy thread.

At 400,000 commits/s (quiet), p99 was 8.2, 6.6 and 7.9 ms before, and 8.2, 7.0 and 6.7 after, which is no clear gain. Beside an import into two indexes, the reply's stage in the slowest 1% took 1.9 and 2.1 ms before (busy), and 1.0 after (quiet).
That evidence is weak. An [earlier trial](import-pacing.md#replacing-the-target-of-75-ms) on 2 cores was worse with blocking threads, and was not repeated.

The filter of an import's keys for the row cache took 18 to 25% of the staging thread, in one cache miss per key. Hashing all keys first lets the CPU overlap them. That was not timed by itself.

## Why no run had built the third index

1. A build waits for the imports that began before it. With two indexes, the ledger's import takes 7 to 13 s.
2. Each step of 1,024 rows waited for the commit of the previous one, and then slept for as long as it had worked. Beside a load, that is under 200,000 rows/s, for 3 million rows.
3. The script began the build 15 s into runs of 20 s, and printed nothing if it was unfinished.

A build now has four steps in flight, each of which starts where the last has ended. The sequencer checks that, and so refuses all steps after a refused one. The pause is gone, because four steps per commit latency already slow a build when commits are slow.
Sweeps keep both limits: the position of a sweep depends on its result.

With eight steps in flight and the pause, the ledger at 40,000 commits/s with two indexes passed both windows at a p99 of 9.1 ms, and the third index took 9.4 s, including its wait for the import (quiet, k = 1, one run).
The final code passed at 7.9 ms, and took 8.4 s (one run).

## Against PostgreSQL

One round of `benchmarks/peers/indexes.py --seconds 5` on a quiet 32-core VM and its disk, at df321223. The answers were equal.

| | Waybill | PostgreSQL |
|---|--:|--:|
| Scans per second (target: 5 times) | **138,900** | 22,800 |
| Import beside them, s (target: half) | **2.4** | 17.0 |
| Four builds, s | 3.8 | 2.0 |
| One order; a depot and status; a small customer, ms | 0.23; 1.5; 0.83 | 0.24; 1.7; 0.77 |
| A customer with 47,560 rows; stuck parcels; all depots, ms | 344; 4.5; 70 | 158; 2.6; 50 |

Both targets of the writes are met there. The builds and four of the six questions are slower.

### On a busy machine

The same load without its questions, on a machine with two to three runnable threads per core, both systems on tmpfs with syncs of 0.3 ms. PostgreSQL ran once, and Waybill twice with this code. **There the targets are missed.**

| | Waybill | PostgreSQL | Ratio | Target |
|---|--:|--:|--:|--:|
| Scans per second, 300 connections with one in flight | 73,600; 76,900 | 23,800 | 3.2 | 5 |
| Import beside them, s | 20.3; 13.6 | 16.6 | 0.8 to 1.2 | 2 |
| Four builds, s | 5.9; 5.2 (before: 6.8, with eight steps and the pause) | 2.4 | 0.4 | |

- **The import is paced, not slow.** Its staging thread was 16% busy, and 20 s is what the pacer's floor of 16 MB/s gives for its parts with their entries. Without scans and indexes, a million rows take 1.5 to 2.6 s.
  On a noisy machine more than one sample in eight exceeds the target whatever the import does, so the rate never leaves the floor. Learning the target anew while the rate is at the floor would cure that, but it could
  also let an import fail a window of the ledger load after a stall of the disk. That needs a quiet machine to judge, and is not built.
- **A build waits.** Its thread and the sequencer were each under half busy. The rest is the latency of the steps, and the client's polls. PostgreSQL scans in parallel, and sorts.
- The scans come from ten Python processes, which may limit Waybill. That was not checked.
