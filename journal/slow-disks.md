# Groups in flight on a slow disk

## Problem

With 4 ms per sync, 300 connections with one commit in flight could not sustain 20,000 commits/s. A commit waited for the rest of the previous
group's write, its own, the rest of the previous witness, and its own. A lone commit also held the sequencer for both of its syncs.
The target was a median of 2.3 times the sync.

## Options

| Option | Verdict |
|---|---|
| Overlap only the groups | Not built. The commit then waits half a sync for the witness instead, so the sum stays at 2.5 syncs or more |
| Write under the writer's lock, and overlap only the syncs | Not built. On a network disk, the direct write is what takes the time |
| Always four in flight | Not built. A local disk serves requests in turn, and at an IOPS limit each write would slow down up to fourfold |
| **Four groups and four witnesses at even intervals, while that is measured to be faster** | Chosen |

`runtime/overlap.rs` compares the median write time of the two modes over windows of 32 groups, and now and then tries the worse mode.
It uses medians because one stall hits all four writes in flight.

## Results

A quiet host, 20,000 commits/s from those connections, `benchmarks/slow-syncs.c`. Commit p50 in ms, three alternating runs of 2 s:

| Added to each sync | One group at a time | Overlap | Overlap, after the [`stat` fix](serial-stage.md#a-fixed-100000-commitss) |
|---|---|---|---|
| 1 ms | 5.08, 4.75, 4.65 | 3.58, 3.96, 3.56 | 3.44, 3.36, 3.29 |
| 4 ms | 57, 111, 53 (overloaded) | 10.28, 10.13, 10.28 | 9.97, 9.97, 9.94 |
| 1 ms, and at most 3,000 syncs/s | 5.11, 5.10, 5.09 | 4.94, 4.91, 4.92 | |

That is 3.4 and 2.5 times the added delay, so **the target is missed**. Both medians are about 2.2 times the delay plus 1.2 ms, which is
roughly what a commit takes on this disk without any delay. At 4 ms, p99 was 22 ms. Serial probes then took 6% of the time; they have since
been made eight times rarer, which was not measured. Overlap costs CPU time: about 100 µs per commit in place of 65 at 1 ms.

## Why the promises hold

- A group counts as synced only after all earlier ones, and a witness is published only after all earlier ones. After any failure nothing is released.
- A power loss can keep a later group and lose an earlier one. Both are above the witness, and recovery already erased everything after the first invalid frame.
- Four torn witness writes could destroy both blocks of the old file. Each write in flight therefore has its own pair. One pool of five blocks would be smaller, but
  then the loss of the two newest blocks would pass for torn writes. With pairs it still halts.
- Linux reports a write-back error once per open file description, so concurrent syncs on one descriptor could miss it. Each write in flight has its own.
  The fault file system now fails the concurrent syncs of a file together.
- A new segment begins only when no group is in flight.

The simulation begins and finishes further groups and witnesses inside the I/O of an earlier one. `wal/tests/log/overlap.rs` finishes writes in random orders, with a power loss at a random step.

## A trace

A sync takes the added delay plus the disk's own 0.31 ms. The medians were 3.35 ms and 9.83, which is **2.56 and 2.28 times the sync**. Apart from its two syncs, a commit
spent 0.41 and 0.82 ms before the sequencer, which includes half of the interval between groups, and 0.3 to 0.4 ms in wake-ups and the reply. Eight groups in flight are computed to save
0.08 and 0.27 ms, and were not built.

The slowest 2% at 4 ms waited 7.5 ms for the writer. A new segment drains the groups in flight and syncs its header, and a young log has small segments. Each one also
dropped three buffers, whose huge pages were then faulted in again under the writer's lock. They are now kept.

**A stale interval.** The interval between groups came from the last serial window. After a slowdown to 200 ms per sync it stayed at 50 ms, for up to 16,000 groups. We found this by reading,
while looking for a pause of 18 s that the history checker had once reported with slow syncs. It cannot cause such a pause. **That pause did not recur** in two runs of `record`, and six of `failover`
with all its faults, at 4 ms per sync.
