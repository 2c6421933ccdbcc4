# Active I/O threads, and the CPU time of a commit

[The controller](io-thread-scaling.md) and [the helpers of replay](queued-inserts.md) have changed since.

## Problem

The changes of [the serial stage](serial-stage.md) and [parallel apply](parallel-apply.md) had made a commit more expensive than in `2bc7889`, and the peak no higher.
The targets were 20 µs per commit at 100,000/s, under 1 µs in the sequencer, and 1.6 times the lone peak. **All three are still missed.**

## Method

`benchmarks/measure-costs.py`, 1,000,000 shipments, no import, the primary on 10 cores, and three alternating runs of 2 to 5 s. Runs that short leave out merges,
and the row cache is still filling. "Quiet" is a 32-core VM without steal time. "Busy" is a shared one, where the same binary varied by 10% or more.

## Result

Quiet. "After" is main shortly after 23d9f0c, so it includes other changes, such as Zstandard in the log. It precedes the last row of [the controllers](#controllers).

| | `2bc7889` | After |
|---|---|---|
| Lone primary at 100,000/s on 4 cores, µs per commit | 29.1, 29.0, 28.7 | 29.8, 29.0, 29.6 |
| Its p99, ms | 9.2, 5.2, 4.9 | 9.7, 11.6, 8.8 |
| On 8 cores, µs | 44.8, 43.0, 42.2 | 42.0, 39.3, 40.9 |
| On 16 cores, µs | 47.4, 46.0, 46.5 | 45.8, 37.3, 38.7 |
| Its p99, ms | 2.8, 2.4, 2.3 | 4.3, 4.7, 4.6 |
| One in flight on 300 connections, thousands/s | 147, 175, 164 | 160, 172, 172 |
| Lone peak, thousands/s | 568, 616, 494 | 471, 502, 478 |
| Its µs per commit | 13.7, 11.6, 13.5 | 15.9, 15.6, 15.9 |
| Of those, the sequencer | 1.65, 1.60, 2.00 | 1.42, 1.39, 1.41 |
| Peak of five nodes, thousands/s | 311, 343, 313 | 428, 452, 447 |
| Its µs per commit on the primary | 16.3, 13.9, 13.9 | 18.0, 16.7, 16.8 |
| On a follower; in its replay | 5.0, 3.7, 3.6; 2.7, 2.5, 2.4 | 5.2, 4.2, 4.2; 2.3, 2.2, 2.2 |
| Five nodes at 40,000/s with reads: primary, µs per commit | 74.8, 75.2, 71.6 | 64.9, 62.5, 64.2 |
| A follower's whole CPU time, µs per read | 31.6, 25.8, 30.2 | 27.3, 27.2, 27.3 |

The peak of five nodes is weak evidence. `2bc7889` always ran last, with a p99 of 58 to 81 ms, and had reached 441 and 424 in shorter runs on another quiet host.
With 2,000,000 shipments and 6 s of warm-up, the lone peak cost 17.0 and 16.4 µs against 16.9 and 17.7 (busy, before Zstandard).

## The roofline

| On the busy VM | Time |
|---|---|
| A cache line from another core | 250 ns; 50 to 120 between a few pairs |
| A dependent load from 64 MB; from 1 GB | 190 ns; 290 ns |
| A sleep of 100 µs | 28 µs of CPU time, and 190 µs in all |

So one wake-up costs as much as two commits at the peak. At 100,000/s, eight I/O threads woke 0.33 times per commit, and the other stages 0.19 times.
At 250,000/s, the 10.7 µs of the I/O threads were 3.5 in the kernel, 2.2 in lookups, 1.5 in parsing and binding, 1.1 in execution, 1.0 in the runtime and 0.6 in the allocator.
No function had over 8%. Without any wake-up, we estimate 13 µs for a commit that arrives in its own TCP segment.

## Fewer active I/O threads

With a fixed number of threads (quiet, the two runs without steal time):

| Threads | 8 | 4 | 3 | 2 |
|---|---|---|---|---|
| µs per commit at 100,000/s | 51, 50 | | 39, 37 | 31, 30 |
| Its p50, ms | 1.8, 1.6 | | 1.5, 1.5 | 1.5, 1.4 |
| One in flight, thousands/s | 155, 134 | 156, 159 | 140, 133 | |

No fixed number suits both that and the peak, so connections move between threads again, as in f27fe11. Against all threads, that alone gives (quiet):

| | All threads | Adaptive |
|---|---|---|
| 100,000/s on 16 cores, µs per commit | 53.3, 50.5, 49.6 | 45.8, 37.3, 38.7 |
| Its p99, ms | 2.8, 2.8, 3.2 | 4.3, 4.7, 4.6 |
| Five nodes at 200,000/s: primary, µs per commit | 26.0, 25.7, 25.6 | 24.7, 23.6, 25.1 |
| A follower's I/O threads, µs per read | 25.0, 24.6, 25.5 | 21.1, 21.7, 20.9 |
| Commit p99; read p99, ms | 6.3, 7.1, 7.5; 1.6, 1.6, 1.6 | 7.7, 6.5, 7.1; 0.9, 0.8, 0.9 |

On 4 cores at 100,000/s it gains nothing. After a step from 2,000 to 250,000 commits/s on new connections, the slowest commit took 21, 25 and 24 ms,
against 20, 17 and 20 with all threads (busy, the final controller).

### Controllers

| Rule | Result |
|---|---|
| Add a thread after any 2 ms without waiting for events | Preemption and bursts of replies triggered it all the time |
| Add one after 3 ms of saturation per active thread. Remove one if the others would stay below 100% | The tables above. Trying too few threads raises the p99 |
| **The same, below 85%** | 30.3, 34.1, 34.3 µs against 29.4, 27.7, 35.1, and a p99 of 6.2, 7.1, 6.1 ms against 15.7, 12.0, 8.0. All threads: 37.9, 33.9, 33.9 µs, and 5.4, 17.4, 10.5 ms. Busy; not repeated on a quiet host |

## What bounds the peak

**Wrong guess:** the sequencer. Sampling the queues showed 2,900 of the 4,800 commits in flight waiting for apply, and about 250 for the sequencer.
Per commit, the apply thread runs for 0.8 µs, waits 0.4 for a CPU and 0.3 for its slowest helper, although three of ten cores are idle. Each step is a fork and a join, so every
preempted helper delays all. Helpers with queues of their own would avoid that, and are not built. None of these was kept (busy):

| Attempt | Thousands/s |
|---|---|
| Unchanged | 617, 565, 523 |
| Helpers may not use the apply thread's CPU | 626, 646, 606 |
| Twice the tasks | 628, 624, 571 |
| Both | 676, 678, 626 |
| Steps of 512 KiB | 655, 644, 594 |
| Helpers poll for 600 µs | 554, 519, 515, and 1.3 µs more in the helpers |

The gains followed the speed of the host, which the sequencer's time per commit shows. In a second series with 12 to 40% steal time, the CPU rule, more tasks and larger steps together gave 407, 386 and 337 against 417, 412 and 387.

## Smaller changes

All busy. "One thread" runs every stage in turn on groups of 100 commits, once before and once after.

| Change | Gain |
|---|---|
| Tables by hash, integers without a UTF-8 check, no indirect call per operation | Parsing and binding: 1.38 to 0.98 µs on one thread |
| Skip columns without decoding them, and compare rows only up to their last difference | Prefetch and execution of an `INCR` of a wide row: 2.57 to 1.99 µs on one thread |
| That, and the descents' prefetches in bursts | Replay: 3.29 to 2.88 µs on one thread |
| Each helper starts at its own part of the tasks | Helpers: 1.96, 2.04 to 1.81, 1.80 µs |
| Prefetch the entries of the next group | Replay: 3.43, 3.52 to 3.39, 3.32 µs, which is weak evidence |
| Long skip links only in every eighth record | Following them was 4% of a follower's replay. Not timed alone |
| A helper per 300 rows in place of 128; the code has 256 | 24.1, 24.1 to 22.8, 23.0 µs at 250,000/s, and 0.1 to 0.3 ms more p50 (quiet) |
| Insert only the last write of a row in a step | Transfers: 9.2, 9.2, 9.4 to 8.5, 7.7, 8.4 µs. Nothing on the ledger |

| Not kept | Result |
|---|---|
| A pool of batches per thread, with or without `prefetchw` | Within the noise |
| Prefetching the buckets of the next submission | Within the noise, or slower |
| Fat LTO with one code generation unit | 16.9, 17.0 to 16.5, 15.7 µs, for a build of 6 minutes |

One prefetch for the commits of several connections was not built. The profile suggests 1 µs.

## Other shapes

The lone peak with 100,000 rows, one run each (busy, before Zstandard). The ledger's own shape has the smallest gain.

| µs per commit | Hot column | Any column | Replace | Transfer | 3,000 connections |
|---|--:|--:|--:|--:|--:|
| `2bc7889` | 13.6 | 12.3 | 13.4 | 9.8 | 14.6 |
| After | 8.0 | 11.3 | 10.6 | 9.4 | 13.2 |
