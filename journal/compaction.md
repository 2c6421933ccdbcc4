# Compaction and the read path

## Problem

Five nodes share one disk. Leveled compaction of 2 TB is estimated to write each byte 15 to 25
times, which would take the whole disk at 400,000 commits/s. Tiering writes less, but leaves more
runs, and the tracking read scans a prefix that is in every run. Tiering alone also never reclaims
what small deletions remove from a large run.

All CPU figures are from `examples/ledger.rs` on one thread of a 32-core VM with a load average of 20
to 140. Variants ran side by side, three times, so compare within a trial and not across trials.

## The size rule

Adjacent runs are merged once their total is `merge_ratio` times the largest. Unlike a rule that
counts runs per tier, this needs no tiers, and handles imports and shrinking runs without a special
case. A ratio of 3.5 merges four similar runs.

Simulated, with merges that take no time (the test in `tiering.rs`). Events are 50,000 flushes of
40 MB. Commit ids are 900 live flushes of 10 MB, with merges limited to a third of the table.

| Ratio | Events: write amplification | Runs, mean / max | Ids: write amplification | Runs, mean / max | Space |
|---|---|---|---|---|---|
| 1.9 | 9.9 | 7.0 / 13 | 6.1 | 7.5 / 11 | 1.34 |
| 2.5 | 9.2 | 7.9 / 12 | 5.7 | 7.8 / 14 | 1.44 |
| **3.5** | 7.2 | 10.0 / 17 | 4.4 | 10.0 / 16 | 1.23 |
| 4.5 | 7.0 | 11.9 / 22 | 3.7 | 13.7 / 20 | 1.13 |
| 5.5 | 6.2 | 13.6 / 26 | 3.8 | 12.2 / 30 | 1.24 |
| 7.5 | 5.1 | 16.7 / 31 | 2.9 | 19.7 / 31 | 1.17 |

Measured, with 5 million commits:

| Ratio | Write amplification | Compaction, µs per commit | Tracking scan, µs |
|---|---|---|---|
| 1.9 | 2.64 | 1.52, 2.09, 2.66 | 5.9, 7.5, 10.7 |
| **3.5** | 2.04 | 1.18, 1.65, 1.78 | 6.6, 7.8, 13.1 |
| 5.5 | 1.70 | 0.91, 1.04, 1.26 | 7.0, 8.9, 11.7 |

At ten commits per read, 5.5 uses less CPU in total. We chose 3.5 because the target load has
about one read per commit on each follower, where the two are close, and because at 2 TB each extra
run that holds a prefix is a disk read. Raise it if the disk's write bandwidth is the limit.

### Why the ratio stays

Write amplification is the price of few runs. Four followers took the same 300 s of the ledger load with
`--mix recent`, each with another ratio; one run, and the figures of its second half:

| Ratio | Write amplification | Runs of the largest count | Disk reads/s | Read p99, median of 15 windows | Stolen cores |
|---|---|---|---|---|---|
| 2.5 | 3.7 | 8 to 12 | 20,000 | 3.3 ms | 0.14 |
| **3.5** | 3.4 | 9 to 14 | 27,000 | 4.4 ms | 0.30 |
| 5.5 | 2.8 | 11 to 18 | 22,000 | 4.5 ms | 0.36 |
| 7.5 | 2.4 | 14 to 24 | 26,000 | 7.3 ms | 0.12 |

The amplification covers the whole run. Disk reads follow the sawtooth of the largest merges more than the ratio.
A ratio of 7.5 saves 30% of the writes and nearly doubles the runs, whose filters every commit and cold read probes.

In the stand-in for 2 TB, a bulk load of 12 GB in flushes of 1 MB, the ratio made no difference: 4.7 at 3.5 and 4.5 at
7.5, one load each, because the backlog widens the merges anyway. The rest, up to 6.9 at 7.5 as earlier at 3.5, was written by
[the idle node](#merges-of-an-idle-node).

A better policy has little to gain. By our count of binomial schedules, at most 12 runs (10.5 on average) and 50,000
flushes need about 6.5 writes per byte, against our simulated 7.2 at 10.0 runs. That is arithmetic, not a measurement.

## Merges of an idle node

The stand-in wrote a third of its bytes after the load had ended, and we had dismissed that as free. But an idle node merged at a ratio of 1.25, which is leveled
compaction, and its test never paused. Simulating 2 TB with pauses showed what a ledger with quiet nights or periodic imports would pay.
Each cell has the write amplification, and then the mean number of runs at the end of a pause:

| An idle node also merges | A pause after every flush | Every 50 flushes, 2 GB | Every 1,100, 44 GB |
|---|---|---|---|
| At a ratio of 1.25, as before | 18.5; 4.5 | 13.9; 3.0 | 10.4; 1.8 |
| At a ratio of 2 | 10.0; 7.5 | 8.8; 4.7 | 7.8; 3.0 |
| At 1.25, up to 1 GiB | 10.4; 8.7 | 7.9; 8.8 | 7.4; 8.3 |
| At 1.25, up to 128 MiB per removed run | 8.0; 9.8 | 7.4; 9.6 | 7.6; 8.6 |
| **At 1.25, up to 512 MiB per removed run** (0f59173) | 10.2; 8.3 | 7.5; 7.6 | 7.2; 7.5 |
| Nothing | 7.2; 10.0 | 7.2; 10.1 | 7.2; 10.3 |

These are from a throwaway model; the test in `tiering.rs` gives 10.2, 7.6 and 7.5 for the chosen rule. It prices what the merge buys, and it is the only one of the cheap rules that still leaves
a table of 2 GB in one run. A ratio of 2 leaves fewer runs, but would start a rewrite of a terabyte because a node was quiet for five seconds. The cost is that a large idle table keeps about eight runs in place of two to four.

Measured on the stand-in, 12 GB, with old and new side by side:

| | Before | After |
|---|---|---|
| One load | 7.1, 5.5, 5.5 | 6.2, 4.4, 4.4 |
| 14 bursts | 7.3, 7.2 | 4.5, 4.5 |

The 6.2 ended in a regular merge of the whole table: the figure is a sawtooth. The continuous load's 7.2 at 2 TB is unchanged.

**Wrong guess:** that lowering the ratio at 32 runs wastes work, because the inputs of unfinished merges count towards those 32. Not counting them gave 4.5 and 4.6 against 4.4 and 4.4, and was not committed.

## Merges that fall behind (75c02f4)

Closed-loop cold commits left a table at 70 to 80 runs, where the writer stalled for up to 1.7 s. Yet the
four compaction threads used only 0.15 to 0.5 cores together. Samples of their stacks showed them waiting for their turn
at the disk. Each bulk request queued behind hundreds of cold reads, and only one ran at a time.
And nothing reacted before 40 runs, a limit that had to be that high because a table of 2 TB has 17 without any delay.

The pressure now counts the **backlog**: the runs that would disappear if all due merges were complete. An unfinished merge
counts by its remaining part, so that one of several hours does not hold the pressure constant. The variants are
switches in 553b2f7. One 40 s run each, at 73,000 to 113,000 commits/s, on two VMs:

| Variant | Most runs in each 10 s |
|---|---|
| Backlog in place of the run count | 24, 30, 33, 38; 16, 33, 39, 39 |
| Compaction at nice 0 in place of 10 | 22, 31, 27, 31 |
| Nice 5, and admission slows from a backlog of 10 in place of 16 | 16, 19, 24, 27 |
| **Bulk requests stop taking turns at a backlog of 9** | 14, 21, 23, 25 |
| That, and nice 0 | 13, 20, 23, 20 |
| That, and at most two steps of large merges at once | 16, 20, 27, 31 |
| That, with three such steps and six threads | 15, 20, 21, 24 |

**Wrong guess:** that the low priority starved the threads, or that large merges occupied all of them. Neither change
did much once requests could overlap. The final thresholds are 12 for the turns and 20 for admission, a little later than
the tested ones, because five nodes on one disk [need the turns](disk-scheduling.md).

The old admission delay could not slow a primary below 30 MB/s of log, so a slower disk went straight to the full stop. It now
grows without bound as the pressure nears 1. Closed loop, one run each:

| | Most runs per 10 s, after the first minute | Thousand commits/s | Slowest commit, ms |
|---|---|---|---|
| Cold commits for 180 s, before | 48 to 80 | 95 falling to 55 | 1,665 |
| After | 20 to 34 | 99 falling to 70 | 261 |
| Disk capped at 200 MiB/s for 150 s, before | 39, rising to 75 | 76 to 130 | 300 |
| After | 25 to 35 | 81 to 124 | 203 |

## Garbage

The first version (9dcb666) had only the size rule. Four tests failed on it: deletions alone freed
nothing, disk use under steady expiry or overwrites exceeded 2.5 times the live data, and a scan at
the head of a queue stepped over thousands of tombstones.

Counting tombstones was not enough, because it sees neither overwrites nor the size of a range
delete. So each run keeps up to 64 keys, weighted by bytes, and each is looked up once in each newer
run (4a0c01f). A sample in turn misses the head of a queue in a large table, so point tombstones also
count as one deleted row each. The garbage is compared with the files that the merge must rewrite,
not with the table: a queue then rewrites one boundary file.

With the size rule alone, the 230 MB shipments table had reached 740 MB in 7 runs after 8 million
commits. With the garbage rule it was at 291, 315 and 461 MB after 3, 3.5 and 5 million. These are
points on a sawtooth, not a like-for-like comparison.

## Incremental merges

A merge of 1 TB cannot need 1 TB of free space, or restart from zero. After each output file, the
manifest lists the output above the inputs, and gives the inputs a start key. The inputs keep all of
their range tombstones until the end: those still hide older runs and cannot hide the output, which is
above them, so they never need clipping. No cursor survives a step, so the scheduler can always run
the smallest merge next, even on one thread.

The manifest is rewritten whole. With 8,850 files it has 795 kB, and a checkpoint without new rows
takes 9 to 18 ms, syncs included. An edit log was not worth its second recovery path. Range tombstones
are in a sorted file per run to keep it that small.

## Reads

Each row of the table is one change, against its predecessor, in µs.

| Change | Operation | Before | After |
|---|---|---|---|
| Skip runs by their greatest key suffix (89db01d) | Tracking scan | 14.8, 15.2, 14.7 | 9.6, 9.5, 8.7 |
| | Lookup of a new event key | 1.25, 1.27, 1.24 | 0.29, 0.30, 0.28 |
| | Lookup of a new commit id | 1.25, 1.25, 1.19 | 1.66, 1.68, 1.62 |
| Prefetch all filters (89db01d) | Lookup of a new commit id | 1.66, 1.68, 1.62 | 1.68, 1.59, 1.61 |
| No comparison with an empty start key (81407ad) | Lookup of a new commit id | 1.61, 1.57, 1.63 | 0.71, 0.83, 0.77 |
| Prefetch, measured again after that | Lookup of a new commit id | 1.03, 1.12, 1.07 | 0.71, 0.83, 0.77 |
| | Tracking scan | 8.8, 8.9, 8.5 | 8.3, 9.4, 8.5 |
| Search files by 16-byte key heads (e3cc396) | Tracking scan | 8.9, 8.5, 5.5 | 8.5, 8.0, 6.0 |
| | Absent key, 8,850 files | 5.5, 3.3, 2.0 | 7.9, 8.0, 2.6 |

- **Suffixes.** We had assumed that only fewer runs could speed up a hot prefix. But event ids
  increase, so a run's greatest suffix bounds its keys under every prefix, and the newest layers
  usually supply ten events before any older run is opened.
- **Prefetching seemed useless, which was wrong.** It doubled the number of comparisons with the
  run's start key, an empty `Vec`. Those cost more than 100 ns each; our explanation is that glibc's
  AVX-512 `memcmp` does a masked load from the dangling pointer, and the CPU must suppress the fault.
  With the start key as an `Option`, prefetching gains 0.3 µs per miss, and nothing measurable for
  scans.
- **Key heads failed.** They were meant to save pointer chasing. The ledger load has too few files to
  gain, and keys with a long common start tie and pay twice. Removed in 2a52d98. A run of thousands of
  files with scattered keys, where they should help, was not measured.

The remaining tracking read has no hot spot. It is spread over cache misses in the memtable, index and
blocks, copies from the page cache, and first touches of memory as the block cache grows.

## Range tombstones

Each layer has a persistent map of disjoint fragments, and each view a clone of it, so readers need
neither locks nor versions. With 500,000 scattered tombstones (`examples/scale.rs`, wall time, three
noisy trials), one range delete with its own publication takes 7 to 13 µs, against 0.2 to 0.4 µs for a
bare publication. Their flush takes 0.8 to 2.8 s, and loading them adds about 0.5 s to a restart. They
stay in memory until a merge includes the oldest run, so their size is itself a trigger.

## Checking the tests

The model tests passed 600 seeds each. Five deliberate faults were each caught by the default seeds:
no directory sync before removing unreferenced files; none before the manifest; deleting the files of
a manifest whose write had an uncertain outcome; an off-by-one in the suffix bound; and moving a file
that a newer range tombstone covers.
