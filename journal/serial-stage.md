# The cost of a commit on the primary

## Problem

At a fixed 100,000 commits/s a commit cost the primary 43 µs, three times its cost at the peak. At the peak the sequencer was saturated
with cores idle, and logging [patches](operands.md) had added to its work. The targets were 20 µs in total, under 1 µs in the sequencer,
and 1.6 times the peak of `2bc7889`. **All three were missed.**

The figures are from two series on quiet 32-core hosts: a primary without followers, on the disk, three alternating runs of 2 to 3 s each,
with each mechanism behind a temporary switch. `benchmarks/measure-costs.py` gives the CPU time of each thread. Runs that short leave out merges.
The second series, which is meant unless the first is named, also had the standing helper threads of the apply stage.

## The peak

One million shipments, a closed loop of 300 connections with 16 commits each:

| | Thousand commits/s | Sequencer, µs | I/O threads, µs | Writer, µs |
|---|---|---|---|---|
| `2bc7889`, which logs whole rows | 656, 674, 360 | 1.51, 1.48, 2.78 | 6.9, 7.0, 8.1 | 0.41, 0.41, 0.67 |
| **All changes below** | 615, 614, 612 | 1.30, 1.32, 1.44 | 8.3, 8.5, 8.8 | 0.74, 0.74, 0.75 |
| Without speculation | 420, 528, 531 | 2.37, 1.84, 1.83 | 8.3, 7.4, 7.6 | |
| Without prefetching the batches into the CPU cache | 542, 552, 601 | 1.59, 1.59, 1.38 | | |
| Packing every frame | 557, 610, 549 | | | 1.30, 1.21, 1.35 |

The peak is thus 6% below the median of `2bc7889`, with a smaller log and a row cache to maintain. The sequencer is 80% busy, and the I/O threads 65%.

**Speculation.** An I/O thread executes a commit on its prefetched rows, and stores each row's record. The sequencer looks up the rows
that were read, and repeats only the operations on those that have changed. Repeating the whole commit would gain little, because nearly every
commit changes a hot counter. An `IF` ties rows together, so its commit is kept or repeated whole. A range delete, an import or a schema
change since the prefetch discards the speculation. A property test compares the frames with those of a serial execution.

Hashing stayed in the sequencer: it is 2% of that thread, and the hashed header holds the commit's time.

**Wrong guess:** we expected execution to be most of the sequencer's time. In the first series, with 200,000 shipments, speculation gained
nothing at the peak (1.74, 1.69, 1.79 µs against 2.72, 1.75, 1.80). Over half of what remained was cache misses in the recent writes, whose
lookup read five places in turn. One bucket array and contiguous records, prefetched for a whole batch, cut the sequencer from 2.49, 2.28
and 2.22 µs to 1.77, 1.73 and 1.72 (alternating, on a busy machine). Still untried: keeping the batch alive instead of copying its rows into that table.

**Packing** a frame takes 1.1 µs, between the end of one write and the start of the next. A group that replies wait for now packs only what
takes a quarter of a write's time. That is computed to be the whole group up to about 50 MB/s of frames. Above that rate, the primary's log is larger than a follower's.

## A fixed 100,000 commits/s

| | CPU per commit, µs | Commit p50, ms |
|---|---|---|
| `2bc7889` | 41.5, 46.2, 43.0 | 1.47, 1.39, 1.38 |
| **All changes** | 47.9, 45.3, 47.3 | 1.58, 1.39, 1.28 |
| With a `stat` before each write | 44.8, 47.1, 48.5 | 1.76, 1.74, 1.80 |
| One sequencer step per 1.5 write times | 43.1, 42.7, 45.5 | 1.40, 1.36, 1.42 |
| Fewer active I/O threads | 43.1, 43.4, 44.8 | 1.25, 1.27, 1.40 |
| Both | 43.5, 36.6, 33.6 | 1.63, 1.35, 1.27 |
| All changes, with the primary on 4 cores | 28.0, 30.1, 28.4 | 1.36, 1.67, 1.46 |

The I/O threads take 29 of those microseconds, and 8.5 at the peak. The difference is waking up: most requests find their thread asleep. With fewer
cores the same load costs far less, so this figure overstates what a node needs.

**The `stat`.** The check that the log's files still exist had raised the median by 0.4 ms. Since Linux 6.13, reading a file's modification time
makes the next write store a new one, and ext4 without a journal then writes the inode in every sync. In a C loop, a durable write took
391 and 250 µs alone, 506 and 336 after `stat`, and 366 and 275 after a `statx` that asks for no such time.

**One wake-up per I/O thread and group** gave 43.8, 38.8 and 40.5 µs against 42.3, 48.3 and 48.6 (first series). The ranges overlap.

**Fewer active I/O threads.** f27fe11 moves connections between the runtimes of the threads as the load changes; 5adfe67 removes it.
Aiming at 45% utilization gained nothing. Aiming at 65% gave the figures above, and cut a follower's CPU time per read from 60 to 54 µs at 200,000 commits/s.
It then adds a thread only above 92%, so a closed loop that starts after a quiet period can stay on too few. No run covered that, and a tenth did not justify the risk.
It [returned](io-threads.md) with another controller.

**Pacing the sequencer** by the write time makes fewer groups, but lowered the rate with one commit in flight on 300 connections from 177, 187 and 171 thousand to
176, 167 and 167 (`2bc7889`: 191, 189, 196). It was not kept.

## Mechanisms that were turned off

From the first series. None was deleted.

| Off | Result | Verdict |
|---|---|---|
| The sequencer's pause of 100 µs | 54, 51, 50 µs per commit against 49, 46, 44 | Kept |
| Steps of 256 KiB | Sequencer 2.02, 2.07, 1.75 µs against 1.74, 1.69, 1.79; the same peak | Kept, on weak evidence |
| The inline lone commit | p50 0.71, 0.85, 0.67 ms against 0.78, 0.83, 0.56; CPU 441, 552, 430 µs against 418, 447, 305 | Kept for the CPU time. It gains no latency back to back |
| Short scheduler slices, on 2 cores at 60,000 commits/s | p99 18, 84, 22 ms against 9, 17, 40 | Undecided |
| A follower's split log writes, five nodes at 150,000 commits/s | p99 5.9, 7.6, 12.8 ms against 9.5, 5.3, 9.0 | No gain here. Not measured at a higher rate, where more groups are split |

## Isolation

Commit p99 in ms, first series:

| Beside | Commits/s | p99 |
|---|---|---|
| Four feed consumers | 100,000 | 4.9, 2.8, 3.7; alone 3.1, 3.0, 3.5 |
| A commit of 3,000 `PUT`s every 0.1 s | 20,000 | 4.5, 4.9, 3.6 |
| A commit of 30,000 `INCR`s every 0.3 s | 20,000 | 14.9, 11.4, 12.1 |

A large commit is now executed on a blocking thread, unless it reads over 1 MiB. It is still replayed in log order, ahead of the small commits behind it.
Removing that delay would take staging, as for an import.
