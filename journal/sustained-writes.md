# Why long runs on one disk failed

## Problem

Runs of 20 s passed at 40,000 commits/s, and every longer one failed, at any rate. The disk alternated between a fast state and one
in which syncs took three times as long ([the first observations](even-bulk-writes.md#what-binds-now-a-slow-state-of-the-disk)). One sequential writer had not reproduced that.

## The cause

`benchmarks/probe-disk.py` now sends the nodes' mix of requests without any node: three logs with a witness, at 600 groups/s each, and five bulk writers. All use direct I/O.
A group is a write of 48 KiB, a sync, a write of the witness and another sync. One run per row, in sequence on one idle 32-core VM, with windows of 3 s:

| MB/s | Blocks | Seconds | Group p50; p99, ms | Slow periods | In those: MB/s; p50; slowest, ms |
|--:|---|--:|---|---|---|
| 450 | 3 GB, overwritten | 70 | 0.6; 1.3 | None | |
| 450 | 3 GB, removed and created again | 70 | 0.8; 2.2 | None, but each five removals of 64 MiB block the disk for 40 ms | |
| 450 | 9 GB, overwritten | 80 | 0.5 to 0.8; 1.5 | 18 to 36 s, 51 to 69 s | 221 to 454; 0.5 to 5.2; 175 |
| 450 | 18 GB, overwritten | 90 | 0.8; 1.6 | A second at 18 s, 39 to 60 s, from 78 s | 387 to 436; 0.7 to 5.4; 43 |
| 450 | Always new | 80 | 0.8; 1.6 | 36 to 54 s, from 69 s | 389 to 409; 0.8 to 4.6; 133 |
| 200 | Always new | 110 | 0.8; 1.7 | None in 22 GB | |

| Hypothesis | Verdict |
|---|---|
| Our merges, truncation or checkpoints | No: the probe has none |
| The guest's write-back | No: the probe bypasses the page cache |
| Journal commits | No: the file system has no journal |
| Discards | No: the slow runs have none. Large ones stall the disk, but the nodes free 2 MiB at a time |
| First writes to a sparse image | No: overwriting 9 GB is slow too, and new blocks in 3 GB of files are not |
| The total of the written bytes | No: 31 GB into the same 3 GB stay fast, and so do 22 GB of new blocks at a lower rate |
| **The distinct blocks written in about half a minute** | **Yes.** From about 8 GB on, the disk takes at most 390 MB/s for half of each period of 33 to 36 s |

That is how Linux throttles a process that dirties pages faster than they are written back, and the period matches its default expiry of dirty pages. The host cannot be inspected from the guest, so that name is still an inference.
The behaviour is measured. It is also that of an SSD whose write cache is full, and of a cloud volume without burst credit: **a device that takes bursts far faster than it can sustain.**
