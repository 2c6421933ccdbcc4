# Merge policy

## Problem

[A ratio of 3.5](compaction.md) writes 2 TB of events 6.6 to 7.7 times, depending on the size of a flush. The target was 4. But each run that holds a shipment's events costs a cold tracking
read one disk read, and that target was 2 in total. No single ratio meets both: with three merges per byte, 20,000 flushes leave at least 20 runs on average.

## Options

Simulated for 2 TB, with merges that take no time. Each cell has the write amplification, and the mean and the largest number of runs.

| Ratio | Flushes of 70 MB | Of 180 to 200 MB |
|---|---|---|
| 3.5 | 7.7; 11, 17 | 6.6; 9, 15 |
| 7.5 | 4.7; 19, 32 | 4.5; 15, 27 |
| 7.5, and no merge above 32 GiB | 3.8; 51, 74 | 3.8; 26, 40 |
| 15 | 3.9; 27, 50 | 3.7; 24, 45 |
| 7.5, and 15 above 256 MiB | 3.9; 24, 48 | 3.8; 20, 39 |
| **7.5, and 30 above 2 GiB** | 3.9; 28, 55 | 3.7; 23, 46 |

The first four means cover the second terabyte, and the last two the whole load. We first built the fifth row. It left a table of 2 GB in 29 runs, where every read meets all of them. The
last row is lazy only in old data.

## Cold scans pay for merges

A primary looks up keys, which filters answer, and a follower whose reads hit the row cache opens no run. Neither gains from few runs. So the ratio is high by default, and a prefix scan that must wait
for the disk charges one block to each run that holds its prefix, except the newest. Runs are merged at a ratio of 2.5 once their charges equal their size. Such a merge never writes more than the
reads had wasted, and the ratio keeps a node with endless cold scans from becoming a leveled tree. That node's amplification is 7 or more, not 4.

This replaces the rule that raised the ratio above 32 MB/s of log.

One node in a cgroup of 600 MB, 1.2 million shipments with histories (1.9 GB), and then 60 s of 10,000 commits/s and 15,000 reads/s with `--mix recent`. One run each under a load average of 100, so only the bytes are firm.

| | Ratio 3.5 | Lazy, with paid merges |
|---|---|---|
| Merged during the preload, MB | 2,887 | 1,832 |
| Merged in total, MB | 4,337 | 3,675 |
| Thousand reads/s in each 10 s | 8.6, 15.0, 14.8, 15.0, 15.0, 12.3 | 9.5, 9.9, 12.4, 14.8, 15.0, 14.8 |
| Most runs after each 10 s | 20, 11, 10, 9, 11, 11 | 26, 30, 25, 13, 14, 16 |

**The cost** is that merges which were saved are made when cold scans begin. Here the reads took 20 s longer to reach their rate.

## Wrong guess

That the pressure could simply scale with the new limit of 64 runs. Merges then stayed paced through a bulk load, which ended with 136 and 80 runs in two tries. With the earlier slope it ended with 32 and 29.
A merge of 30 long runs would in turn have throttled commits for hours although it is on time, so a long run counts as an eighth.
