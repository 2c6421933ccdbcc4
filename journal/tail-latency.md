# What makes a window of the ledger load fail

## Problem

Halving the bytes per commit had [not raised the rate that passes](performance-runs.md#format-version-2-the-row-cache-and-the-new-pipeline). The new code's runs
also had more steal time and a higher idle latency. Whole runs cannot explain that: the host changes more between two of them than most changes gain.

## Method

A build that was not committed logged the time and LSN of each pipeline step, and the generator logged every 53rd commit. Joining them by LSN divides each
commit's latency among the stages. To compare variants, all nodes switched between them every 250 ms within one run, so each variant saw the same host.
That favours a variant which only postpones work. The layout is that of `compare.py`, on hosts that withheld under 1% of the CPU time unless stated. Each row is one run.

## Where the time goes

Mean ms in the middle half of the commits, and in the slowest 2%. "Before" ends at the sequencer, and "Write" includes the wait for the previous group.

| Load | Commits | Before | Sequence | Pack | Write | Witness | Replay after that | Reply |
|---|---|---|---|---|---|---|---|---|
| 150,000/s, LZ4 log | Middle | 0.47 | 0.08 | 0.14 | 0.91 | 0.67 | 0.02 | 0.26 |
| | Slowest | 1.13 | 0.13 | 0.35 | 2.40 | 1.42 | 0.30 | 0.71 |
| 200,000/s, Zstandard log | Middle | 0.73 | 0.16 | 0.49 | 1.39 | 0.78 | 0.16 | 0.40 |
| | Slowest | 2.09 | 0.26 | 0.75 | 2.08 | 1.09 | 2.07 | 1.19 |
| 300,000/s, followers on tmpfs | Middle | 1.05 | 0.26 | 0.57 | 1.06 | 0.58 | 0.63 | 0.44 |
| | Slowest | 2.26 | 0.31 | 0.62 | 1.17 | 0.64 | 5.83 | 1.00 |
| 120,000/s, 26% steal time | Middle | 2.04 | 0.21 | 0.49 | 3.72 | 2.67 | 0.35 | 1.25 |

Four things fail a window. Read p99 was never the first to fail.

1. **Steal time.** A commit passes about a dozen wake-ups in a row, six of them for disk requests, and each waits for the host. All stages slow down alike.
2. **The host's write cache.** On some hosts, after about 12 GB, every write takes 8 to 15 ms and the disk accepts 370 to 580 MB/s. At 250,000 commits/s that came after 10 to 13 s,
   and the cluster fell seconds behind. Another host took 600 MB/s for 70 s. Only fewer bytes help.
3. **Replay on the primary,** from 200,000 commits/s. Nine in ten apply steps above 3 ms had been preempted, and ran for a third of their time.
4. **The import,** which adds 1 to 3 ms to the p99 of its window.

## Variants

Commit p50, p90 and p99 in ms. The p99 of a variant rests on about 4 s, so one stall can double it.

| Variant | Load | Without | With | Verdict |
|---|---|---|---|---|
| **Replay starts before the write** | 280,000/s, no followers, 1.7% steal | 2.59, 5.34, 9.1 | 2.33, 4.37, 6.7 | Chosen, for groups from 16 KiB |
| Replay starts after each sequencer step | The same | 2.59, 5.34, 9.1 | 2.34, 4.58, 7.7 | More steps for no more gain |
| **Followers write a group whole** | 150,000/s | 2.33, 3.42, 5.2 | 2.23, 3.24, 5.9 | The split writes are deleted |
| | 200,000/s | 3.36, 5.03, 6.7 | 3.25, 5.16, 7.6 | |
| No bulk pacing | 200,000/s | 3.36, 5.03, 6.7 | 3.67, 6.47, 11.0 | The pacer stays |
| Bulk requests in turn, without idle time | 200,000/s | 3.36, 5.03, 6.7 | 3.51, 5.52, 7.5 | The idle time stays |
| Three times the idle time | 200,000/s | 3.36, 5.03, 6.7 | 2.97, 4.30, 6.3 | Postpones work. In a whole run at 250,000/s, the primary's requests were unpaced 42% of the time in place of 24% |
| Followers sync at most every 50 ms | 150,000/s | 2.39, 3.54, 5.3 | 2.26, 3.39, 5.3 | Not worth the lag |
| The witness on the writer's thread | 150,000/s | 2.39, 3.54, 5.3 | 2.52, 3.72, 5.1 | No gain |
| Overlapping groups every 0.4 ms | 150,000/s | 2.33, 3.42, 5.2 | 2.65, 3.70, 5.9 | Worse on a fast disk |
| Stages spin for 1 ms before they sleep | 150,000/s | 2.33, 3.42, 5.2 | 2.17, 3.13, 4.4 | Would occupy up to four cores at any rate |
| No Zstandard on the primary | 280,000/s, no followers | 2.59, 5.34, 9.1 | 2.28, 4.68, 8.4 | A bound on what a packing thread could gain. Not built |
| No inode write in a sync | 150,000/s | 2.39, 3.54, 5.3 | 2.15, 3.10, 5.6 | A bound, from syncing another file, which is unsafe. ext4 without a journal writes the modification time in two of three syncs |

**Thread priorities change little.** A lone primary's peak of 510,000 commits/s stayed within 3% with default time slices, long slices, I/O threads at nice 5, or background
threads under `SCHED_IDLE`. The short slices stay, because a group then passed its disk stages in 1.6 ms in place of 2.1. I/O threads at nice 5 raised p90 on two cores
from 6.3 to 16 ms, and `SCHED_IDLE` raised p99 there from 12.5 to 25.

## Wrong guesses

- **The new code causes steal time.** On a busy host, `2bc7889` had 27.5 and 25.3%, and the new code 28.3% between those runs, with fewer context switches. On a quiet host they had
  1.3% and 0.2%. One build had 10.8% and, three minutes later, 0.2%.
- **A lone commit had become slower.** With both versions running, and single commits alternating between them, the medians were 1.19 ms for `2bc7889` and 1.17. In the earlier runs the disk had been slower too.
- **Page faults.** One or two sequencer steps per run were slow because of them.

## Isolation

A lone primary at 20,000 commits/s. A commit of 3,000 `PUT`s every 0.1 s leaves p99 at 2.3 ms. **One of 30,000 `INCR`s on rows of 100 bytes every 0.3 s raises it to 33 ms.**
Its rows exceed the limit for a prefetch, so the sequencer executes it. The slowest small commits waited 19 ms for that, and 12 ms for its replay.

## Whole runs

Five nodes on one disk, with the import. These are single runs of successive builds, not an alternating series. **250,000 commits/s is missed, and so is 400,000 with followers on tmpfs.**

| Commits/s | Build | Seconds | Steal time, % | Commit p99 of the windows, ms |
|---|---|---|---|---|
| 150,000 | 87afcc0 | 20 | 0.2 | 7.0, 5.7 |
| 150,000 | 91ee76e | 70 | 0.2 | 4.4 to 7.3 |
| 175,000 | 4b82ab5 with the early replay | 140 | 14 | 11.6 to 1,539 |
| 200,000 | Nine runs with [variants of import pacing](import-pacing.md#replacing-the-target-of-75-ms) | 7 to 11 | Up to 0.5 | 9.1, 8.6, 8.4, 8.6 |
| | | | 1.2 to 7.5 | 11.1, 14.4, 20.3, 22.8, 2,988 |
| 250,000 | Four runs | 15 to 30 | 0.1 to 6.2 | 10.8 at best; each run fell 1 s or more behind |
| 300,000, followers on tmpfs | 61fa65b with such a variant | 15 | 0.2 | 11.9, 9.1 |
| 350,000, followers on tmpfs | 87afcc0 | 10 | 0.1 | 125 |

973b460 at 100,000 commits/s for 10 s, with 1,000,000 shipments, on 28 cores of a machine with 2 to 6% steal time:

| Variation | Commit p99, ms |
|---|---|
| Uniform keys | 7.3 |
| Transfers between hot accounts | 7.4 |
| An import of 10 MB every 3 s | 8.6 |
| 3,000 connections | **52.9.** The slowest commit took 156 ms. It was not traced |
