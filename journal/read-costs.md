# The CPU time of a follower's read

## Problem

Under the ledger load, a follower took 22 µs per read at 37,500 reads/s, against 19 for `13509e9`. The target is 12. Uncached reads had 0.90 to 0.98 of the rate of `154fe1c`.

## Roofline

Each read has its own receive and send, for which [a bare echo server](cpu-per-commit.md#the-roofline) takes 8 to 11 µs. In a run of 15 s, a third of the lookups are first reads, which search the layers and copy blocks from the page cache.
With 16 reads in flight per connection and filling caches, a read takes 6.5 to 7.8 µs in all. So 12 µs leave 1 to 4 for work that takes at least 5.

## Method

Four asynchronous followers of one primary ran different variants at the same time, on 4 cores each of a 32-core VM, for 12 s beside 40,000 commits/s. The variants changed followers between the three runs, except in the first table and the row without a block cache.
Equal variants differed by up to 4%, and a whole run by up to 10% from the next. Figures are the I/O threads' µs per read.

## The regression was the number of threads

| Build | Adaptive | `--io-threads 1` |
|---|---|---|
| `13509e9`, the mean of two followers | 19.0, 19.5, 20.2 | 19.0, 17.8, 19.7 |
| 247cb26c | 22.6, 21.6, 23.2 | 18.1, 17.0, 19.1 |

Three of those six runs had 5 to 6% of steal time. **Wrong guess:** the new encoding of cached rows, and their old versions. On one thread, the new build was already the cheaper one.

Two threads were 42% busy each, so [the controller](io-thread-scaling.md) projected 84% for one, and kept both. But one thread takes only 68%, because it wakes half as often and shares no cache lines.
And a preemption of 3 ms counted as a saturation, which activated the second thread for 2 s.

| Controller | µs per read | Context switches per read |
|---|---|---|
| As before | 20.4, 21.9, 21.6 | 0.17 to 0.20 |
| It expects a fifth less work on one thread | 19.2, 20.2, 19.2 | 0.11 to 0.13 |
| That, and a hold time of 0.5 s | 18.1, 18.8, 18.1 | 0.10 |
| **That, and a saturation must last 9 ms** | 17.6, 18.5, 18.2 | 0.09 to 0.10 |

The short hold time would bring back the cycles that hurt a primary with 3,000 connections. The experiment changed the projection at every count, and the interval also for two threads. The final code changes only the rules for a single thread,
so a primary that needs several behaves as before. By calculation, a burst on an idle node reaches eight threads after 27 ms in place of 21.

## The allocator

It had about 8% of a follower's samples. A read allocates about ten buffers, mimalloc hands out all free blocks of a page before it reuses one, and its Rust binding takes a slow path for an alignment that every block has anyway.
[Two spare buffers per thread](io-thread-scaling.md#why-a-commit-takes-no-less-cpu-time) had gained nothing for commits. Now an I/O thread keeps its last freed blocks of every size up to 16 KiB.

Each row includes those above it. The first column is with one I/O thread. The second is a closed loop of uniform reads on 8 cores, over 8 million shipments with `--rows varied`, after a restart with `--memory-limit 512MiB`.

| Variant | Ledger load, µs per read | Uncached, thousand reads/s |
|---|---|---|
| Before | 17.5, 19.6, 19.7 | 949, 982, 975 |
| No request for the natural alignment | 17.8, 19.6, 19.9 | |
| **Also the blocks of the thread** | 17.5, 18.1, 19.0 | 1,012, 1,007, 1,014 |
| Also **a loop for short records** in the validation, and the encoding below | 17.6, 19.0, 19.2 | 1,043, 1,023, 1,027 |
| `154fe1c` | | 1,045, 1,069, 1,003 |

The gain in the ledger load is within the noise. The first change gains nothing alone. It stays because blocks of one cached size need one alignment, for which mimalloc would otherwise choose its next size.
On a busy machine, a lone primary's I/O threads took 12.4, 12.6, 13.1 and 17.7 µs per commit with both, against 12.8, 13.9, 13.6 and 17.3 beside it.

The [validation of a block](value-validation.md) took about 130 instructions per record, and 6.8% of an uncached read's samples. It now has 4.7%, with the same rules.

**Uncached reads have 0.96 to 1.02 of the rate of `154fe1c`, and 0.98 by the medians, so that target is still missed.**

## What gained nothing

"After a peak" is 200,000 reads/s per follower, in the 4 s after 5 s of commits at the highest rate.

| Change | Ledger load, without and with | After a peak |
|---|---|---|
| No block is admitted to the block cache | 18.1, 17.0, 19.1 and 17.4, 16.8, 18.5 | 12.5, 13.2, 14.3 and 12.3, 12.8, 13.4 |
| A data block is admitted at its eighth read in place of its second | 17.7, 18.9, 18.7 and 18.4, 19.2, 18.2 | 12.9, 12.0, 12.7 and 12.8, 12.7, 12.9 |
| Huge pages for the whole heap | 17.7, 18.9, 18.7 and 17.0, 19.0, 18.9 | 12.9, 12.0, 12.7 and 12.7, 12.0, 12.0 |

The first row gains 1 to 6%, but range scans and unpinned filters need that cache. The second was its practical form. It is committed and reverted: "Admit a data block to the block cache at its eighth read".

**Wrong guess:** that page faults and TLB misses were a large part of a first read. The second row removed 80% of the faults after a peak, and the third 97%.

Numbers written with one store, and an inlined decoder of cached rows, did not lower the time of the ledger load in the table above. That is committed and reverted too: "Encode the rows of a cached scan with fewer calls".

A short scan that misses probes the row cache twice, which has about 1.5% of an uncached read's samples. With one probe, such a read took 5.8 to 8.3 µs against 5.9 to 8.8, in six pairs of runs on a busy machine.
That shows nothing, so "Probe the row cache once for a short scan" is committed and reverted.

## Result: all targets are missed

df943a53 against `13509e9`, alternating, each with its defaults. Five nodes on one disk ran the ledger load for 15 s, with at most 0.1% of steal time.

| µs per read | `13509e9` | Now |
|---|---|---|
| With an import | 18.9, 19.6, 19.1 | 19.7, 19.7, 19.3 |
| Without | 19.6, 20.0, 20.0 | 20.8, 19.8, 19.9 |

So most of the regression is undone, but **a read costs no less than in the release**, where the experiment had promised 18. That had no voters, and a controller that differed as described above. We did not separate the two.

In a closed loop after 5 s of commits at the highest rate, four followers answered 1.55 to 1.80 million reads/s in the first 5 s, 1.90 to 2.37 in the next, and 2.20 to 2.64 in the third. That build had the two reverted changes.
The [comparison with the peers](peer-comparison.md) has another generator and times only the first seconds, while the row cache is empty. It was not repeated.

`benchmarks/cold-histories.sh` ran three times for 40 s, on the same data. No answer was wrong.

| Figure | Runs |
|---|---|
| Reads answered, thousands/s of 150, by window | 99, 94, 120, 113; 108, 115, 61, 42; 104, 72, 46, 37 |
| Reads that failed, thousands per window | 505, 414, 438, 362; 423, 346, 73, 0; 444, 145, 0, 0 |
| Commit p99 of a window, ms | 93 to 295; 118 to 1,306; 151 to 1,435 |
| Row cache at the end, MiB | 144 to 240 |

In the windows without a refusal, reads waited for 11 to 19 s, as [before](follower-misses.md#on-a-quiet-machine-all-four-targets-are-missed). So the limit on cold reads still misses an overload whose queue is in the clients.

After each run, a follower restarted twice without its page cache, once with a warm-up of up to 30 s in place of 7.

| Limit | Ready after, s | Entries, thousands | Read p99 in the first five seconds, ms |
|---|---|---|---|
| 7 s, reached | 8.2; 8.6 | 286; 203 | 10.7, 4.7, 4.9, 3.7, 3.4; no result |
| 7 s, not reached | 7.7 | 361 | No result |
| 30 s, not reached | 7.0; 12.4; 13.2 | 401; 337; 344 | 6.5, 3.3, 3.3, 3.6, 3.3; no result; no result |

Four trials have no result, because their generator found no primary. The script gives it only the first node and the follower, and we infer that another voter had been elected: the disk kept taking the writer's load.
The script is not fixed. The limit stays at 7 s, because one trial is no evidence, and a restart should take at most 10 s.

## Not built

Five nodes on one disk [miss at least 14% of their histories](memory-of-the-hour.md#five-nodes-on-one-disk), because all four followers cache the same rows. If clients chose the follower by the key, the caches would add up,
and by calculation 4% would miss. No change within a node comes near that. It needs a routing key in the read API of every client, and the most popular key would give its follower a fifth more reads.

A warm-up in key order would read each block once, and could use large requests. It would pay only while the data is a few times the memory.
