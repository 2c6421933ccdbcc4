# Admission of commits in an overload

## Problem

After a failover in [the peak hour](peak-hour.md), the new primary stayed at 126,000 commits/s, although the former one had held 150,000 with two idle cores. With a backlog, 3,000 connections send 16 commits each, and the primary took all 48,000 at once.

| Per commit, from that run's counters | Keeping up | Overloaded |
|---|--:|--:|
| I/O threads, µs | 11.3 | 16 to 20 |
| Sequencer; inserts, µs | 2.3; 2.4 | 2.4 to 3.0; 2.6 to 3.1 |
| Disk reads | 0.075 to 0.1 | 0.18 to 0.37 |
| Row cache, MiB | 290 to 400 | 195 to 290 |

A lone primary in a closed loop showed where they wait. It held 96 MB of connection buffers, and a typical commit spent 200 ms between its prefetch and the sequencer, which a merge backlog had slowed.
Such a commit holds its rows and its effects. The sequencer retains all later writes for it, and repeats its operations. A cold one may fill the row cache only if nothing has written to the row's set since its view.

## Options

| Option | Verdict |
|---|---|
| A window on the commits without an outcome | Not built. It must cover the round trip to the quorum, which is 12,000 commits at 80 ms, so it would need a controller |
| A queue whose head waits for room, as [users have](fair-sharing.md) | Not built. Each hand-over is a wake-up on another thread, and 20,000 per second do not fit in series |
| Waiting before the socket is read | Not built. A TLS stream cannot tell that it is readable without reading. The buffer shrinks to its contents instead |
| Pausing imports | Not built. By estimate an import per minute takes 0.1 cores, and holds its staging memory for longer when it is slowed |
| A higher priority for late merges | Not built. Probing 60 runs took 5% of the CPU time, so half of the runs would save about 2% |
| Reading only a row's patch, or logging `INCR` as an operand | Not built. `UPDATE` must know that the row exists and how long it is, and the choice between a patch and a whole row needs all of it. A warm primary reads only 1 to 1.3 blocks per miss |
| **A permit per batch, held while it waits for the disk or for a sequencer that is behind** | Chosen. A primary that keeps up takes one only for a cold batch |

The sequencer counts as behind from 1,024 queued batches until its queue is next empty. Without that hysteresis the queue would settle at 1,024 batches of 16 commits.

## Result

A lone primary on 6 cores of a busy machine: 14 million shipments, 7 to 8 GB, a cgroup of 1,250 MiB, `--mix recent`, and a closed loop of 3,000 connections with 16 commits each. Each run starts with empty caches. One run each, and the host's load varied.

| Build | Thousand commits/s in each 10 s | Row cache after 40 s, MiB | Memory without caches, filters, memtables and ids, MiB |
|---|---|--:|--:|
| Before | 138, 155, 144, 193 | 244 | 436 |
| [Filters of ids](commit-id-filters.md), 24 generations, and 128 permits | 79, 84, 92, 111 | 237 | 323 |
| The same with 512 permits | 114, 138, 159, 156 | 289 | 378 |
| The same without a limit | 110, 113, 113, 172 | 219 | 438 |

**128 permits were too few.** They left a third of the cores idle, because a permit is also held while its threads wait for a core. With 512 the gain is about 60 MiB. The rates differ by no more than the host did.

With all changes, the same primary started cold under an open loop of 150,000 commits/s. Its backlog peaked at 5.7 s after 20 s, it worked that off at 175,000 to 185,000/s, and it kept up from the 50th second on.
Row cache misses fell from 30,000/s to 8,200, of which 7,500 are the commits that go to any shipment.

`benchmarks/peak-hour/start-cold.sh` runs that load.

## On separate machines

In the next run of [the peak hour](peak-hour.md), the primary had 407 to 580 MiB of row cache and 7,500 to 8,700 misses per second, which is near the 7,500 that no cache can avoid.

**Single commits took 19 to 69 s** during one backlog, and we suspected this queue. But no connection was queued in any sample of those minutes but the first, the primary used 4.3 to 4.8 of its 8 cores while the rate was lowest,
and its slowest traced commit took 0.3 s. The generator's tunnel had dropped 119,000 packets, and the generator had sent 582,000 segments again. So we take those commits for TCP's exponential backoff. The counters were not timed to the event.
On one machine, pauses of the primary gave no commit above 1.2 s. Dropping a quarter of the large packets gave a p99 of 0.7 s and single commits of 7 and 13 s, which are sums of doubled timeouts.

## Reads on the new primary

That run held 150,000 commits/s for 20 minutes. After the failover it reached only 83,000 to 109,000, because the new primary still answered 31,000 tracking reads/s. Its I/O and ring threads took 3.4 cores, where its predecessor's had taken 1.8.
Any driver that keeps its connection to a promoted follower does that, so the server must protect its commits itself.

| Option | Verdict |
|---|---|
| Refuse only cold reads | Not built. A scan knows that it is cold only after it has probed its runs, which by estimate is a third of its cost |
| Let reads queue with the commits | Not built. They would keep their share of the cores, and the client would learn nothing |
| Close the readers' connections at the promotion | Not built. It harms a primary with idle cores for nothing |
| **While commits queue, refuse reads beyond 2,000/s that a follower can answer** | Chosen. Connections that commit are exempt, because their reads may decide their writes |

The refusals were not measured under that load. When its readers were stopped instead, the same primary, on the slowest host, reached 140,000 to 164,000 commits/s, so a backlog of 55 s hardly shrank.
**An overload therefore still costs more per commit than keeping up:** its row cache had 235 to 320 MiB where its predecessor's had had 430, and it missed 12,500 rows per second in place of 7,700.
Its memtables reach 200 MiB, and its connections hold 39 MB. A smaller share for either was not tried.

## Shared permits made every I/O thread as slow as the slowest

The [third series](peak-hour.md#the-third-series) profiled an overloaded primary on 8 cores. Its rings held only about 30 requests, although all 512 permits were taken, and a typical reply waited 19 ms for its I/O thread.
All eight I/O threads had the same CPU time to within 0.04 cores. So most permits belonged to tasks in a run queue: a permit is granted before its connection is polled, and a cold one is released only at the next poll.
With one queue for all threads, the permits collect on the thread that gets the least CPU time, and the others stop. A host that withholds one core then slows all eight.

The variants were switches in one profile-guided binary (`5991ff74`, reverted in `ec4ce563`), on a primary with a backlog of 30 to 60 s, 20 GB of tables and 1,750 MiB. Each ran four times, in turn with the others of its series.

| Series | Variant | Thousand commits/s | Mean | Idle cores | Row cache's capacity, MiB |
|---|---|---|--:|--:|--:|
| 8 s each | 512 shared permits, as before | 147, 175, 203, 158 | 171 | 1.3 | 357 |
| | **64 permits per I/O thread** | 169, 171, 207, 188 | 184 | 0.8 | 314 |
| | That, and the sequencer pauses while 4,096 frames wait for replay | 142, 156, 187, 157 | 161 | 1.4 | 362 |
| | The pause, 32 per thread, and 32 requests per ring in place of 8 | 163, 179, 176, 171 | 172 | 1.5 | 396 |
| 5 s each | 512 shared permits | 124, 159, 157, 147 | 147 | 1.2 | 284 |
| | **64 per thread** | 153, 160, 183, 185 | 170 | 1.4 | 283 |
| | 32 per thread | 154, 171, 175, 188 | 172 | 1.0 | 300 |
| | 64 per thread, and 32 requests per ring | 149, 219, 171, 194 | 183 | 0.9 | 263 |
| | 32 per thread, and 32 requests per ring | 151, 161, 166, 190 | 167 | 1.2 | 253 |

**Permits per thread gained 8% and 16%,** and were faster in all eight pairs. They cost memory: more commits pass the admission, and wait for replay or for their reply.
A thread gets at least 64, because the scaler activates the next thread only once one is busy.

| Rejected | Why |
|---|---|
| The pause for replay (`500408bb`, reverted in `31d0f53f`) | Replay was up to 140 ms behind, which took about 50 MiB from the row cache. The pause returned that, but left the cores idle whenever replay had been descheduled: 12% fewer commits |
| 32 requests per ring | 2% more on average, which is within the noise, and a cold commit would wait longer on a primary that keeps up |
| Nice −10 for the pipeline's threads; nice +5 for all others | 153,000 and 152,000 commits/s against 163,000, with an error of 7,000. **We had guessed that the sequencer binds,** because it was runnable for 90% of the time |
| One I/O thread pinned to each core | 169,000 against 163,000, and −5,000 ± 5,000 in a second series. Nodes that share a machine would collide |
| Flushes and merges at nice 0 | No immediate gain in 145 random intervals. After a minute the primary had 25 runs in place of 45, but no larger row cache |
| Returning the free heap every 60 s in place of every second | +2,000 ± 5,000 |

The last two were measured with `9e9a7140`, which `e3b8f30f` reverts. Intervals of a second or less had an error as large as the effects, because flushes and imports change the rate by a third.
