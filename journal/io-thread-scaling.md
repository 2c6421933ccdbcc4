# The I/O threads in the tail

## Problem

With 3,000 connections at 100,000 commits/s, commit p99 was 23 to 100 ms, against 7 with 300. And once [replay](queued-inserts.md) was out of the way, the wait for an I/O thread was the longest stage
of the slowest commits at 400,000/s: 2 to 3.8 ms for the reply alone. The trace does not see the equal wait of the request in its socket.

The [controller of the active threads](io-threads.md#controllers) had four faults:

1. It ran them at up to 85 or 90%, where a queue takes long to drain.
2. It deactivated a thread 150 ms after a saturation had activated it, so it could cycle several times per second.
3. Each change reassigned most connections, because the thread was a remainder of the active count. A move takes a new task and four system calls, which can saturate the threads again.
4. A moved connection arrives through the runtime's global queue, which a busy thread polled only every 31st time. So did every result of a cold read or a blocking thread.

## Options

| Option | Verdict |
|---|---|
| All threads, always | Not measured again. It costs a quarter more CPU time at 100,000/s, and a follower a fifth more per read |
| Move a connection while its thread has more than the others | Not built. Idle connections count but never move, so all busy ones would end on the new thread |
| A consistent hash | Not built. It spreads a follower's 16 connections unevenly |
| **A table that is balanced for each range of ids, and moves only the share of the thread that starts or stops** | Chosen |
| **Threads stop after 2 s of surplus, one per period, and run at up to 80%** | Chosen. The count then settles where saturations are rarer than one in 2 s |
| Ignore a saturation in which the thread had less than 70% of a CPU | Committed and reverted: "Activate no I/O thread because another one was preempted". A read took 23 µs in place of 28, but with 3,000 connections commit p99 was 207 ms in place of 12 (one run each). A thread that is short of CPU time needs help soonest |
| Replies before new requests | Not built. Each commit waits once for each, so it mostly moves the wait |

## Result

A busy machine with all data on tmpfs and syncs of 0.3 ms, k = 1, one run each. "After" has the table, the hold time and the limit of 80%.

| | Before | After |
|---|---|---|
| 3,000 connections at 100,000/s: p50, p99, slowest, ms | 3.9, 100, 180 | 2.7, 10.4, 21 |
| 300 connections at 250,000/s | 6.4, 19.5, 43 | 3.7, 11.3, 20 |
| The reply's stage in that run: typical, slowest 1% | 0.9, 6.6 | 0.4, 2.3 |
| Its CPU time per commit, µs | 21.6 | 23.5 |
| A follower's CPU time per read at 10,000/s, µs | 44 | 62 |

The gain costs CPU time where preemption keeps more threads active. A second series with 3,000 connections had a p99 of 18 ms, and 12 with the global queue polled every second time.

The final code (df321223) on a 32-core VM in the own-disk layout, with imports and reads, one run per row:

| Load | Steal time | Disk, MB/s | p50 | Worst p99 | Windows passed | Primary, µs per commit |
|---|--:|--:|--:|--:|---|--:|
| 3,000 connections at 100,000/s, k = 1, 20 s | 0.9% | 73 | 3.6 | 22.2 | **0 of 2** | 51 |
| The same | 1.0% | 73 | 3.3 | 20.5 | **0 of 2** | 58 |
| 300,000/s, k = 1, 180 s | 1.0% | 191 | 5.7 | 14.1 | **6 of 18** | 23 |
| 400,000/s, k = 0, 30 s | 0.1% | 214 | 3.2 | 7.1 | 3 of 3 | 20 |

**3,000 connections still fail.** The earlier controller had 23.0 ms in one such run at 0.1% steal time, so these runs show no gain in p99 for that load. In the first row, the slowest 1% spent 1.4 ms on the reply, 2.7 before the
sequencer, and 7 on the way through a voter. At 300,000/s, the largest part was the wait for the sequencer, 3.7 ms, whose cause is not known. The failing runs also had the most steal time.

## Why a commit takes no less CPU time

At 150,000 commits/s on a busy machine, an I/O thread takes 17 to 18 µs per commit: 6.3 in the kernel, 4.2 in lookups, 2.2 in the runtime, 1.7 to execute, 1.6 to parse, 1.0 in the allocator.
The kernel's part is one receive and one send, because each commit arrives alone. At the peak, where a connection has several commits per turn, the rest still takes 8.3 µs against 11.3, and lookups 3.7 against 4.2.

So one batch for all connections of a turn could save at most 3 µs of the primary's 29. It would have to be split again at each cold row, and was not built. The lookups are bound by page walks, which do not overlap further.
[Profile-guided optimization](profile-guided-build.md) gains about as much without a new mechanism.

One spare input buffer and one spare reply buffer per thread lowered the allocator's share of an I/O thread from 4.3% to 4.0%, with 3,000 connections. That is committed and reverted:
"Lend each I/O thread's input and reply buffers to one connection after another". On that overloaded machine, 3,000 connections doubled the time of every part, the kernel's too.

## A common reconnect

`benchmarks/disturb-ledger.py` closes all 3,000 TLS connections under 100,000 commits/s. They were back after 1.9 to 2.3 s, with an RSA certificate and with a P-256 one.
**Wrong guess:** a timer of the server, because the times were so equal. The generator's two threads were saturated by their side of the handshakes.
With `--commit-threads 6`, 99% were back after 1.3 s and 1.1 s, and the slowest commit took 1.4 and 1.1 s (a busy machine, one run each). The server needs about 1 ms of CPU time per RSA handshake.
