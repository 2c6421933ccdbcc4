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

### The simulation against a real store

A store with files of 256 KiB took flushes of 148 kB, which is 70 MB scaled by 1/500, through all three levels of merges.

| Flushes | Simulated: amplification; runs | Real |
|--:|---|---|
| 501 | 2.88; 15 | 2.78; 15 |
| 1,501 | 2.93; 26 | 2.83; 26 |
| 2,200 | 3.71; 12 | 3.56; 12 |

No byte is merged a fourth time before 57,000 flushes. A node under a bulk load merges more runs at once than the simulation does: 1.7 GB in flushes of about 2 MB gave 2.7.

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

## Bytes per commit

40 million commits did not fit the disk, so we scaled them by 1/12: 3.4 million commits on 167,000 shipments, without imports. A memory limit of 512 MiB gives a twelfth of a primary's memtables,
and 730 MiB a twelfth of a follower's. One run each.

| Log + flushes + merges | Primary | Follower | Five nodes |
|---|---|---|--:|
| Ratio 3.5 | 244 + 262 + 445 | 245 + 253 + 321 | 4,230 |
| Lazy | 237 + 262 + 282 | 237 + 250 + 221 | **3,610** |

The policy saves 13%; the logs differ by padding. **The target of 3.2 kB is missed.** An import each minute at 150,000 commits/s adds an estimated 350 bytes. The largest remaining step that we know is
[Zstandard blocks](frame-packing.md) in the followers' logs, at about 200.

## Larger checkpoints

The commit "Take larger checkpoints" raises memtables from 192 to 305 MiB under the default limit, and a follower's from about 420 to 530. The next commit removes it.

- The two columns above differ by 73 bytes for 2.2 times the memtable. That scales to about 3% of the total here, where we had expected 22% from checkpoints of 4 million commits. Those need 1.4 GB for each of two generations.
  Two unscaled runs of 5 and 6 million commits showed no gain.
- The caches lose 226 of 2,371 MiB.
- After `SIGKILL` at peak load, `benchmarks/restart.sh` gave 2.0 s for 312 MB of log and 3.2 s for 517 MB, under a load average above 100. With 192 MiB, on a later build, it gave 1.0 to 1.5 s for 196 to 350 MB.

## Wrong guess

That the pressure could simply scale with the new limit of 64 runs. Merges then stayed paced through a bulk load, which ended with 136 and 80 runs in two tries. With the earlier slope it ended with 32 and 29.
A merge of 30 long runs would in turn have throttled commits for hours although it is on time, so a long run counts as an eighth.

## Starved tables

With writes across 4,000 tables, a commit stalled for 26 to 48 s, and we suspected the new ratio. But tables that small are merged after every flush, whatever the ratio. The merge with the least input went first, which
was that of a table with two runs. Tables with many runs waited until their backlog stopped the writer, and then all of them had to be merged. Ordering by input per removed run gave a slowest commit of 3.3 s in place of 26,
and 8.5 MB/s in place of 4.4, in one run each. The stall is still too long.

## The price of a surplus read

With a larger row cache, a follower's disk reads still rose, because each miss met more runs of events. A random read occupies these disks as long as 20 to 30 kB of sequential bytes, so one block was too low a price.
Three followers of one primary, in [the run beyond memory](row-cache.md#the-second-run-beyond-memory):

| Paid ratio; price of a read | Disk reads per tracking read, in minutes 2 to 9 | Merged MB/s |
|---|---|--:|
| 2.5; 4 KiB | 0.22, 0.29, 0.35, 0.31, 0.44, 0.47, 0.50, 0.62 | 22 |
| 1.5; 4 KiB | 0.22, 0.29, 0.36, 0.35, 0.39, 0.37, 0.50, 0.37 | 29 |
| **1.5; 16 KiB** | 0.21, 0.25, 0.28, 0.34, 0.33, 0.37, 0.40, 0.40 | 32 |

The price is that such a follower writes half as much again in merges. Nodes without cold scans are unaffected. Whether it pays on a disk that five nodes share was not measured.

## At full length (d21dc62)

Five machines with 8 cores for the primary and 4 for each follower, and a generator on a sixth. The hosts withheld 12 to 39% of the CPU time. Each run had an import per minute, and no wrong answer.

| Offered commits/s; reads/s | Seconds | Reached commits/s | Highest lag, ms | Bytes per commit of five nodes |
|---|--:|--:|--:|--:|
| 150,000; 150,000 | 270 | 140,000 | 10,740 | **3,485** |
| 150,000; 20,000, on a new database | 60 | 150,000 | 477 | 3,110 |
| Then 200,000; 20,000 | 50 | 111,000 | 301 | 2,849 |
| Then 150,000; 150,000 | 60 | 130,000 | 407 | 3,071 |

The first run had 37.8 million commits. The primary wrote 248 bytes of log, 278 of flushes and 290 of merges for each, and a follower 202, 270 and 145 to 217. **The target of 3.2 kB is still missed.**
Less than half of its reads were served. We did not find the cause of its lag: in the one sample that we took, all frames had been sent, and one follower's replay was behind. The primary sent 115 MB/s in all.

Two further steps were considered, and not built. A ratio of 20 for tables that nothing scans would save an estimated 4% here, and nothing at 2 TB. Follower memtables that grow with a limit above 4 GiB would
lengthen a follower's restart, for which a restarted primary waits.
