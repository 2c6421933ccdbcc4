# One reservation, passed explicitly

## The problem

Memory for requests was accounted in four ways, each added for one overrun: the connections' budget, the charges against the resident memory, the permits of blocking reads, and the budget of prefetched rows.
Three had their own counter and guard type. A table file announced a large block through a thread-local callback, so no signature showed which reads were accounted. A code review asked for one reservation instead.

## Options

| Option | Verdict |
|---|---|
| One pool for all uses | Rejected without a prototype. The shares are what keeps a flood of large replies from refusing commits their rows, and each has a test of its own overrun |
| One type of budget and reservation, with a budget for each use | Chosen. The budget of the process is the same type, with a measurement of the resident memory |
| Replace the wide permits of blocking reads by a reservation too | A reservation can only be polled, so a read that needs 32 rows would starve behind narrow ones. The semaphore is fair. Its permit is now a field of the read's `ReadReservation` |
| A parameter beside `IoMode` in every function of the read path | About 60 signatures, most of whose callers would pass `None` |
| A variant of `IoMode` that carries the reservation | Chosen. The mode already reached every block, and only four structs needed its lifetime |

## What making it explicit showed

`FIND` through an index starts the disk reads of a batch with `IoMode::ReadAhead`. That mode loaded large blocks from the page cache, and dropped them again, whereas `CacheOnly` refuses them.
Only the callback of the enclosing read had accounted for that, and nothing did in a commit's prefetch. `ReadAhead` now refuses them too.

The misses of an attempt (`CacheMisses`) are still thread-local. They are an output, not a budget, and belong to the file system.

## The cost

Tracking reads in a closed loop, on a follower with 512 MiB and 1.5 million shipments, in four alternating runs of 4 s. The builds had no LTO, and the machine a load average of 80.
CPU time per read was 7.5, 7.3, 8.1 and 7.3 µs before, and 9.6, 7.1, 7.3 and 7.2 µs after. That shows no difference beyond the noise.
