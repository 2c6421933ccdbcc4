# The CPU time of a commit with thousands of connections

## Problem

The primary spent 25 to 28 µs per commit at 150,000/s from 300 connections, as in `13509e9`, and more from 3,000. With 3,000, nearly every commit has its own receive, send and poll.
The expectation was that batching those, with io_uring or with fewer and fuller turns, would remove a large part. **It does not: all changes together saved about 3%.**

## Method

Whole runs cannot show a gain of 1%. On a 32-core VM, the same binary took 24 and 35 µs in its I/O threads in two runs without steal time.

So a temporary thread switched each change on or off every 25 ms, by one bit of a hash of the time. `perf record -k monotonic` sampled the nodes, and a least-squares fit over 600 intervals gave each change's own effect.
One run of 15 s then measures ten changes to ±0.2 µs, also on a busy machine. It does not show effects that take longer than an interval, such as a thread that the scaler stops.
The commits "Switch ten changes of the commit path on and off every 25 ms, for a paired profile" and "Prototype the batching of small replies with io_uring, for a paired profile" have the code, and each is reverted.

## The roofline

150,000 commits/s from 3,000 connections, three voters, a release build on a busy machine. The primary took 37 µs:

| Part | µs | Its floor | Why |
|---|--:|--:|---|
| I/O threads, in the kernel | 9.1 | 8 to 11 | What [a bare echo server](../benchmarks/socket-costs.c) takes on that machine. A receive is 2 µs, and the rest is the send, which on loopback includes the client's TCP receive |
| I/O threads: lookups | 3.5 | About 3 | Three rows and an id. Each step of a lookup is a TLB miss |
| Parsing, binding, execution | 4.5 | 3 | The same code in a loop with warm caches |
| Allocation, copies, the connection's state, the runtime | 5 | 1 | About 50 cache misses, none above 0.4 µs |
| Sequencer | 2.9 | 1.4 | Its cost at the peak |
| Replay | 4.9 | 2.4 | The same |
| Packing, writing, witness, senders | 4.9 | 3 | Compression is 1.2; most of the rest is wake-ups |
| Flushes and new pages | 2.1 | 2.1 | |

Without any wake-up or avoidable miss, that is about 25 µs, so the headroom is 1.5 times, and it is spread over dozens of places. The VM has no performance counters.

## Each change by itself

µs per commit at 120,000/s from 3,000 connections, in a build without LTO that took 42. The error is about ±0.13 in the I/O threads, and ±0.06 elsewhere.

| Change | Effect | Verdict |
|---|---|---|
| Prefetch the 2 kB of a connection's state before its poll | I/O threads −0.50 | **Kept** |
| Insert threads only for large steps of replay | Primary −0.53, follower −0.37 | **Kept**, as a threshold of 256 KiB; 2,048 rows was measured. A row count alone would never be reached with large rows |
| A pool of batches per thread, with `prefetchw` of the next one | −0.34, and −0.35 in a second run | Not kept: 1% for a pool and inline assembly |
| The sequencer polls every 300 µs in place of 100 | −0.36 | Not kept: it adds about 0.1 ms to each commit |
| **One `io_uring_enter` for up to 32 replies** | Kernel −0.09, user +0.11 | No gain |
| **I/O threads begin a round at most every 300 µs** | Kernel −0.17, user +0.15 | No gain. On a VM without other jobs, it halved their context switches without a visible gain |
| All connections of a round parse, and then all look up and execute | Kernel −0.27, user −0.07 | Too little for a further poll |
| No shared counter for the memory of small writes | −0.16 | Within the error |
| Prefetch the outcomes and their channels before the delivery | −0.03; −0.14 | No gain |
| Prefetch the stream and the first pending reply | +0.01 | No gain |
| The sequencer prefetches the next submission's buckets | −0.07 | Within the error |
| Replay at most every 3 ms | −0.04 | No gain |

**Wrong guess: io_uring.** In the echo server, alternating per group, a batched send took 7.0 to 9.9 µs against 8.6 to 12.4, and a multishot receive the same 2 µs as `recv`. In the server, that gain vanished.
The echo server's client never sleeps, which may be the difference. System call entry and descriptor lookups are under 5% of an I/O thread, and the TCP stack is the same either way.

One batch for the commits of several connections was again not built. It would save the cold buffers, at most 4 µs with the sequencer's share, but must be split at every cold row, and the backlog orders batches by client.

## The p99 with 3,000 connections is partly the generator's

At 100,000 commits/s, its two threads were 82 and 85% busy, and their queues counted as latency. On a VM without other jobs, three alternating runs of 4 s:

| Generator threads | Commit p99, ms | Steal time |
|---|---|---|
| 2 | 43, 34, 33 | 0.4, 6.9, 0.7% |
| 4 | 21, 12, 11 | 11, 9.7, 7.8% |

It now starts a thread per 750 connections, within its limit of half the cores. The requests and their schedule are the same.
More generator threads also raised the primary's cost from about 50 µs to 57, probably because more replies must wake a sleeping thread, which loopback charges to the sender. Figures with a local generator thus overstate a node's need.

## The throttle overslept

One commit waited 498 ms for the sequencer during a flush on a busy disk. The sequencer had read the store's pressure once, and slept for the maximum of 0.5 s.
It now reads the pressure again each millisecond, and the trace names the throttle.

## The targets

A primary with its own disk, with one import per minute. **None is met.** Every answer was right.

| Load | Steal time | Worst p99, ms | The slowest 1% in the trace, ms |
|---|---|---|---|
| 3,000 connections at 100,000/s, three generator threads, 10 s | 0.1 to 0.6% | 31, 10.1, 19 | 7.6, 8.6, 8.0 |
| The same after the change below | 36 to 45% | 478, 237, 139 | |
| 300,000/s, 10 s | 0.1% | 10.2, 10.2, 9.7 | 9.7, 9.6, 9.4, of which the reply took 2.5 to 3.5 and the sequencer's queue 0.2 to 0.3 |
| 300,000/s, 180 s | 2.5% | 1 of 18 windows passed. The primary stepped down once; its log was not kept | 26: reply 9.5, replay 7.2, queue 2.8 |
| 400,000/s with k = 0, 180 s | 34% | Reached 148,000/s | |

The rows with over 1% of steal time had the lower utilization of the next table. With 3,000 connections, the tail is outside the trace: in a socket or in the generator.
Once one reply was 20 ms late, a generator thread visited all its 1,000 connections every millisecond, which kept it behind. It now does so less often; no undisturbed run shows what that gains.

The wait for the sequencer is still not explained. It was absent in the three runs of 10 s, and 0.4 to 18 ms in four that began with a new cluster's warm-up. None of them was throttled.

| Mechanism | With it; without | Verdict |
|---|---|---|
| Three or more I/O threads run at up to 60% in place of 80% | p99 at 300,000/s: 8.4, 8.8; 10.7, 8.4 | Undecided, and reverted: "Add switches for the utilization of three or more I/O threads, and for the sender threads". The second switch was not measured |
| Replay of a large group begins before its write, k = 0 | A read on the primary: 0.32; 0.40 ms | Kept, on weak evidence |
| The sequencer packs waiting frames | p50 at 250,000/s: 5.7; 6.5 ms | Kept |
| The sequencer's pause | 5.7; 6.9 ms. With k = 0 at 100,000/s: 2.8; 2.6 | Kept |

The last three alternated every 200 ms within one run on a busy machine, where a switch without any effect differed by 0.4 ms at 250,000/s.

## Other shapes

Release builds on a busy machine, with three voters on tmpfs, syncs of 0.3 ms, 400,000 shipments and runs of 5 s. Thousand commits/s of a closed loop.
The two versions ran at the same time on 16 CPUs each: 7 for the primary and 3 per follower.

| | `13509e9` | Now |
|---|---|---|
| Default | 363 | 319 |
| `--rows varied` | 315, 309 | 327, 268 |
| `--mix recent` | 335, 348 | 338, 314 |
| `--drift 1000` | 352, 329 | 327, 280 |
| `--merge-imports` | 320 | 301 |
| `--connection-skew 1`, against `b60a7f7` | 351 | 342 |
| Default at 60,000/s: p50, p99, ms; µs per commit | 2.9, 11.1; 41 | 2.4, 9.0; 40 |
| `--burst-factor 4` at 60,000/s, against `b60a7f7` | 3.0, 17.6; 37 | 2.7, 17.2; 38 |
| Default, one after the other, with 10 and 4 CPUs | 367, 358, 331 | 391, 411, 405 |

**With few CPUs the peak is 7% lower,** in all shapes alike, and with more it is 14% higher. A commit at the peak takes about 7% more CPU time than in `13509e9`, mostly in the insert threads and in faulting in their pages, so that probably binds there.
The followers' highest lag at the peak is 105 to 147 ms, against 40 to 68 in `b60a7f7`. It also rose on followers with one insert thread, where the new threshold has no effect. Its cause is not isolated.

### The same on a VM without other jobs

173fec00 and `13509e9` alternated, with one generator, k = 1, 7 and 3 CPUs, and closed loops of 5 s. 173fec00 has [a thread priority](thread-priorities.md#nice-8-built-and-reverted) that was reverted, and that lowered the peak of 4 CPUs by 5%.

| | Thousand commits/s | µs per commit | Highest lag, ms | Steal time, % |
|---|---|---|---|---|
| `13509e9` | 237, 189, 288 | 21.3, 23.8, 18.6 | 11, 20, 15 | 3.8, 8.5, 0.1 |
| 173fec00 | 282, 357, 362 | 19.8, 16.1, 15.6 | 21, 34, 28 | 3.3, 0.0, 0.9 |

**The lower peak did not recur:** in the pairs with equal steal time it is 19 and 26% higher. That primary wrote to a disk, where the newer code needs half the bytes, and the busy machine's to tmpfs.
The lag is again about twice as high, at a higher rate, and is still unexplained. It stays far below the limit of 1 s.

The same series under load, on a host too busy for a verdict. Every answer was right, no window passed, and no node logged a warning:

| Load | Commit | Reached, thousands/s | p50; worst p99, ms | Steal time, % |
|---|---|---|---|---|
| 3,000 connections at 100,000/s, 20 s | `13509e9` | 100 | 18.6; 261. 15.0; 85. 10.9; 41 | 27, 20, 14 |
| | 173fec00 | 100 | 7.1; 36. 6.6; 30. 5.8; 20 | 13, 11, 8 |
| 300,000/s, 20 s | `13509e9` | 65, 217, 300 | In the last run, 11.1; 52 | 41, 23, 9 |
| 300,000/s, 60 s | 173fec00 | 251, 243, 300 | In the last run, 11.9; 1,135 | 22, 28, 16 |

On a quiet host, 247cb26c had a worst p99 of 13.7 ms with 3,000 connections (20 s, one run each). It had 5.6 without the import, and 6.8 with it when the generator got 12 CPUs and 8 threads in place of 6 and 3, at the nodes' expense.

9a88bd8d against `13509e9` in the own-disk layout with k = 1: closed loops of 4 s (longer with the import), one run each, at 0.1% steal time or less. **No shape is slower.**

| Thousand commits/s; highest lag, ms | `13509e9` | 9a88bd8d |
|---|---|---|
| `--rows varied` | 512; 10 | 566; 12 |
| `--mix recent` | 530; 5 | 595; 22 |
| `--drift 1000` | 495; 7 | 599; 14 |
| `--merge-imports` | 475; 25 | 567; 19 |

In that series, 400,000 commits/s with k = 0 had a lower median than `13509e9` in each pair, but **a worse p99 in two of three:** 11.1, 60 and 5.0 ms against 10.1, 9.2 and 7.2. Those runs were not traced.
