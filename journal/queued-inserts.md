# Replay without a join per step

## Problem

Replay was the first stage to saturate, between 480,000 and 600,000 commits/s depending on the host. At 400,000/s it was the longest stage of the slowest commits.
[Each step](parallel-apply.md) decoded its frames, forked, and joined. Nothing was inserted while the apply thread decoded, and every step lasted as long as its slowest thread, also a preempted one.

**Roofline.** A ledger commit takes about 0.6 µs to decode, and 3.3 µs to insert, of which the largest memtable takes about 1 µs. With four threads that never wait, both bounds are near 1 million commits/s.
That is above the sequencer's limit of about 700,000.

## Options

| Option | Verdict |
|---|---|
| Larger steps, more tasks, more threads | [Measured earlier](io-threads.md#what-bounds-the-peak), with gains of under 15%. Decoding stays serial with the inserts |
| Stream the rows to the threads within a step, and join at its end | Not built. It needs no copy, but a preempted thread still stops all tables |
| A stage of the engine for inserts | Not built. It costs one more wake-up per step, recovery would need its own threads, and a step cannot wake helpers for a part of its own work |
| A callback from the last insert to the publish stage | Not built. The simulation could not run it |
| **Jobs in lanes, which the apply thread helps with when it has no frames** | Chosen |

The writer copies each row into a buffer of its table, which replaces two vectors of references. A step of 512 rows or more turns each buffer into two jobs: one for the memtable, and one for the row cache.
Jobs of one lane run in order, and lanes are independent. A publication counts its unfinished jobs. The apply thread prefers new frames to jobs, so the others never run dry.
With no helper thread it runs all jobs later, in a deterministic order, and so the simulation covers the delay: two thirds of its seeds queue from 4 or 16 rows on.

Everything else that changes a table, such as a range delete, the commit of an import or a checkpoint, first waits for all jobs. That keeps the row cache's order without a second mechanism.
A load with a range delete in every commit inserts inline, as before.

**Memory.** The memory of a step is known only after its inserts. Each buffered row has an upper bound instead, with the longest value of its table for an operand.
At most 3 MiB of such bounds are queued. If they would exceed the budget of a step, replay waits and uses the real figure.

**A lint that would have broken it.** Clippy proposed passing a closure by value instead of by `&mut`. The closure was `Copy` and advanced a slice, so every row would have had the bytes of the first.

## Result

A quiet 32-core VM, the own-disk layout with k = 0, three alternating runs, steal time at most 0.2%. "Before" is the parent of 45570387. Replies still waited for replay in both.

| | Before | After |
|---|---|---|
| Peak, thousand commits/s | 494, 573, 599 | **669, 646, 764** |
| Primary's CPU time there, µs per commit | 20.6, 17.0, 16.1 | 17.3, 17.3, 16.0 |
| 400,000/s for 10 s with an import: p99, ms | 12.6, 7.0, 7.1 | 8.2, 6.6, 7.9 |
| Replay in the slowest 1% of those commits, ms | 8.8, 3.3, 2.8 | 1.7, 1.0, 0.8 |
| Restart: seconds; MB of log | 0.96, 0.99, 0.90; 199, 194, 137 | 0.93, 1.01, 1.12; 184, 225, 302 |

On a busy machine, a lone primary went from 372 and 379 to 451 and 438 thousand commits/s, and its sequencer was then 98% busy. So the sequencer is the limit now.
The p99 at 400,000/s gained little, because the [I/O threads](io-thread-scaling.md) took over the tail. The restarts replayed different amounts, and show no clear gain.
