# The scheduler in the tail

## Problem

On a quiet 32-core VM, 300,000 commits/s with k = 1 passed 8 of 18 windows, and the other ten had a p99 of 10.0 to 15.4 ms. The slowest 1% of the worst window spent 5.7 ms in the stage `network`, on loopback.
With 3,000 connections at 100,000/s, one of two windows failed. Its slowest commits ran beside the import, with 3.9 ms in that stage and 3.0 in a voter's sync of 0.3 ms.

**Wrong guess:** TCP's pacing, because the kernel uses BBR. `ss -ti` showed pacing rates of 25 to 333 Gbit/s.

## Where the threads wait

`perf record -a -e sched:sched_switch -e sched:sched_waking -e cpu-clock` ran for 3 s. A script listed each wait for a CPU above 1.5 ms with the threads that ran there, and each run above 2 ms with its samples.

| Load | CPUs busy: primary, followers | Waiting thread | Waits; their sum, ms | Mostly behind |
|---|---|---|---|---|
| 300,000/s, during merges | 58%, 84% | The voters' receivers | 90; 211 | I/O threads, inserts, merges |
| | | Their log writers | 113; 269 | Inserts, I/O threads, flushes |
| | | The primary's senders | 37; 86 | Inserts, flushes |
| 3,000 connections, during an import | 49%, 41% | The voters' log writers | 27; 66 | The import |
| | | The primary's senders | 17; 34 | I/O threads, the import |
| 80,000/s on one disk | 39%, 46% | The primary's witness | 32; 71 | I/O threads |

In the last two loads, these waits end within the timer tick of 4 ms, and half of the CPUs are idle. The kernel puts a woken thread on a busy CPU. A short time slice lets it preempt only if it has not exceeded its share, and the next check is at the tick.

## Variants

A script changed the attributes of the running threads after each window of 0.5 s, in random order, so all variants of a load saw the same host. "Serial threads" are the sequencer, the log writers, the witness, the senders and the receiver.
Each figure is the median over 21 to 34 windows, in ms.

| Variant | 300,000/s: p50, p99; windows above 10 ms | 3,000 connections: p50, p99 | 80,000/s on one disk: p50, p99 |
|---|---|---|---|
| Unchanged | 5.12, 10.0; 17 of 33 | 3.13, 6.6 | 3.65, 7.7 |
| Serial threads at nice −8 | 4.57, 9.2; 10 | | |
| Serial threads under `SCHED_FIFO` | 4.29, 26.3; 33 | 2.77, 44.2 | 3.20, 9.3 |
| Background threads under `SCHED_IDLE` | 4.86, 10.3; 19 | 3.19, 6.5 | 3.61, 8.3 |
| Their slices at 0.5 ms in place of 5 | 4.99, 9.9; 17 | | |
| Replay under `SCHED_BATCH` | 4.82, 10.3; 20 | 3.12, 6.4 | 3.50, 7.6 |
| Slices of 0.7 ms for serial threads and 1.5 for I/O threads | 5.04, 11.0; 22 | 3.20, 6.8 | 3.83, 7.8 |
| Slices of 3 ms for both | 5.24, 11.5; 27 | 3.26, 7.2 | |

No variant changed the primary's CPU time by more than 7%. **Wrong guess:** that the short slices cost CPU time, because `finish_task_switch` has 9% of a profile.
`SCHED_FIFO` bounds the gain in the median at 12 to 16%. We did not trace its pauses of about 50 ms; that is the time which the kernel reserves for ordinary threads in each second.

## Nice −8, built and reverted

We built it on the strength of that row: 33574531, "Raise the priority of the threads of the commit path where that is permitted". The same method on a second host, which withheld up to 28% of the CPU time in neighbouring runs, then gave:

| Load | Windows each | Unchanged: p50, p99 | Nice −8 |
|---|--:|---|---|
| 3,000 connections at 100,000/s | 24 | 14.8, 33.5 | 12.7, 27.5. With −15: 13.4, 31.2 |
| 80,000/s on one disk | 29 | 3.41, 5.6 | 3.35, 6.0 |
| **40,000/s, a primary with 2 CPUs** | 15 | 6.0, 17.7 | **7.4, 30.2** |
| **The peak, a primary with 4 CPUs** | 15 | 189,000 commits/s | **180,000** |

An overloaded primary on an 8-core VM gave 153,000 commits/s against 163,000, with replay at the higher priority too and an error of about 7,000.
So the priority gains up to a sixth where CPUs are idle, and loses where they are short, which is when it matters. It also needs `CAP_SYS_NICE` or `RLIMIT_NICE`, which a default container lacks.
**The priorities stay as they were;** 655c4e41 reverts it. A threshold on the number of CPUs was not built, because the load decides whether they are short.

## The allocator's first purge

The trace also showed a sender that ran for 7.6 ms in TLB shootdowns. The allocator schedules a purge before `main` raises [its delay](page-faults.md#the-allocators-purge), and the first thread that exits runs it.
That was an idle blocking thread, 10 s after the start, which made 460 to 720 calls of `madvise` on each node. The node now purges once at its start, which leaves 2 calls on those threads.
It happened once per process, so it mattered to short runs only, and its effect on their p99 was not measured alone.

## Not built

At 300,000/s, the two receivers spent 103 ms of 3 s in runs above 2 ms that cleared new pages: their buffers take the heap's growth. A reserve of faulted-in free heap might remove an eighth of the waits above.
