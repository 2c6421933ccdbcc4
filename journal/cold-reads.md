# Cold reads

## Problem

The ledger is far larger than memory, so cache misses must neither waste the disk nor delay the
requests that hit. An I/O thread tries each read with `RWF_NOWAIT`, and hands a miss to one of its 32
blocking threads.

All figures are from one 8-core VM that also ran the generator: 56 million shipments (12 to 16 GB) in a
cgroup of 1,300 MiB, with `--memory-limit 1GiB`. The variants were switches in one binary.

The first run gave 122,000 cold reads/s at 1.0 disk reads each. But 20,000 cached reads/s beside them
had a p99 of 303 ms, against 1 ms alone. The I/O threads, which should have done almost nothing, used 4.0
cores and the blocking threads 2.6. Their profile was mostly spin locks in the kernel.

**Wrong belief:** that `RWF_NOWAIT` only looks. On a miss it allocates the page and submits the read,
and only then returns `EAGAIN`. So every cold read was submitted by an I/O thread.

## Options (32b0bf8)

| Variant | Cached p99 beside saturating cold reads, ms | Beside 50,000 cold reads/s | Cold reads/s |
|---|---|---|---|
| As it was | 781, 112 | 7.0, 5.7 | 115,000, 120,000 |
| Ask `cachestat` before reading | 30, 38 | 5.5, 3.9 | 121,000, 125,000 |
| Blocking threads at nice 10 | 32, 28 | 5.5, 3.0 | 120,000, 130,000 |
| **Both** | 16, 17 | 4.1, 2.2 | 117,000, 130,000 |

Two alternating rounds, not three. `cachestat` is a second system call for every hit in the page cache,
so a file uses it only until it has had 256 hits in a row. Kernels before 6.5 behave as before.

"Cold reads do not delay hot ones" is still **missed**: they share eight saturated cores. Not built:
`io_uring`, which would remove two thread switches per miss; and `O_DIRECT` with our own cache only,
which would remove the kernel's reclaim but lose the page cache across restarts.

## Overlapping the reads of a batch

A connection's cold commits were prefetched one row after another. Now the blocking thread first looks
up every row in a mode that starts a missing read and does not wait.

| Cold commits/s | Serial | With read-ahead |
|---|---|---|
| 1 connection, depth 256 | 6,100, 7,100, 10,500 | 18,100, 13,800, 17,600 |
| 300 connections, depth 16 | 90,000, 75,000, 115,000 | 84,000, 108,000, 112,000 |
| The same, p99 in ms | 106, 129, 79 | 159, 137, 124 |

It doubles one connection's rate, where we expected ten times. It does nothing for many connections,
which keep the disk busy anyway, and lengthens their tail. Under the open-loop ledger load a batch has
one or two commits, and the primary's profile was led by filter lookups on the blocking threads, now made
twice. So batches under 16 lookups skip the pass. That threshold was not measured by itself.

## Opening many files (3d9a384)

With 4,200 files and an empty page cache, a restart took 874, 815, 988, 1,110, 987 and 691 ms. Starting
the reads of all footers first gave 782, 721 and 637 ms, on the same VM with the data loaded again. We
expected several times, not 20%; the rest was not profiled. At 15,000 files that projects to 2.5 s,
above the target of 2 s. Opening files on first use would remove the cost, but a missing or swapped
file would then no longer stop the start.

## Unexplained

The last build (86384d2) reached only 86,000 to 90,000 cold reads/s on the same VM, against 117,000 to
130,000 above. In between, the block cache lost 25 MB of 198, huge pages were turned off at this limit
(see [scaling](scaling.md)), the cache's table was replaced, the data was loaded again, and 25 minutes
passed on a shared host. Nothing separates these causes. Against `fio`'s 167,000 reads/s, the earlier
figure meets the target of 70% and the later one misses it.

The five-node run with `--mix recent` did not improve: commit p99 was 49 and 81 ms before, and 35 and 96
after. Reads went from followers that kept up (p99 of 4 to 7 ms) to two or three that did not. They had 4 cores, shared
with their generator. The data had aged from 8 runs to 14 and from 14,000 disk reads/s to 20,000. That mix
is much colder than its "5%": its million recent shipments are scattered over 12 GB by their keys, one
per block, so until they are rewritten they need 4 GB of cache, and 38 to 53% of the reads were matched
by a disk read. A cache of rows would hold them in 250 MB. That is the next thing to try.
