# A busy node with a tenth of its data in memory

## Problem

In the first run of the peak hour, each node had a cgroup of 1,500 MiB and 15 GB of tables. The primary fell from 150,000 commits/s to 120,000 to 140,000, at 0.35 to 0.5 disk reads per commit.
With `--mix recent`, 5% of the commits go to any shipment, so 0.05 to 0.1 would be expected if the million recent shipments were cached. They take 295 MB in the row cache.

That run did not record the row cache's size. This budget of its primary is calculated from the measurements below:

| Use | MB |
|---|--:|
| Left to the page cache: 1/8 of the cgroup, the headroom, and the page reserve | 360 |
| Index of 90 million commit ids | 320 |
| Filters and indexes | 110 to 170 |
| Memtables, stagings and spare pages | 230 |
| Other live heap, with 3,000 connections | 110 |
| **Free parts of the allocator's pages** | 180 |
| Row cache | What is left: about 100 |

The second run recorded it: at 1,650 MiB, the primary's row cache fell to 151 MiB as the ids grew to 323 MiB, and the rate fell to 97,000/s.

An overload also feeds itself: queued commits take memory from the row cache, which causes more misses. A primary that was overloaded on 3,000 connections held up to 40 MB of input buffers,
25 to 60 MB in the sequencer's large vectors, and 90 MB more memtables than usual. The input buffers could be released before a cold prefetch waits; that was not built.

## The allocator

A counting allocator showed 180 MB of live heap in 380 MB of resident pages. mimalloc keeps a page of 512 KiB per thread for each size class from 10 to 64 KiB, and a busy node has 30 threads that use most classes.
One primary at 100,000 commits/s on 3,000 connections, with `--memory-limit 1312MiB`; the variants of a series ran at the same time. Figures are resident minus live heap in MB, at three moments:

| Variant | Unused | Control of its series |
|---|---|---|
| No retention of full pages; more frequent collection | 158, 143, 141; 153, 150, 138 | 162, 145, 152 |
| Sizes from 8 to 64 KiB rounded up to a power of two | 160, 145, 166 | 201, 186, 159 |
| Those sizes from glibc's allocator | 99, 97, 102 | The same |
| All sizes above 10 kB from glibc's allocator | 147, 178, 166 | The same |
| **Pages of half the size** (`MI_ARENA_SLICE_SHIFT=15`) | 107, 103, 104 and 104, 91, 96 | 187, 176, 179 and 179, 184, 176 |

CPU time was within 4% in all of them. glibc's allocator was rejected because it returns memory on whichever thread frees it, [which has stalled commits before](page-faults.md).
The smaller pages limit mimalloc's arenas to about 300 GB in all, beyond which it maps each page by itself. Memtables and cached rows are not in that heap.

## The page cache

It held 385 MB, but 110 MB/s of flushes and merges and 180 MB/s of random reads passed through it. The default limit is now 15/16 of the cgroup, which moves 82 MB to the row cache. That was not measured by itself.

## The CPU time of a cold read

A follower in a cgroup of 1,300 or 1,500 MiB, with `--mix recent`, 150,000 commits/s and 37,500 reads/s. The variants were switches that alternated every 0.5 s. Both machines were short of CPU time, so only the ratios count.

| Variant | Rounds | Disk reads per cold read | Of those, used | Ring's µs per cold read | The same on a second machine |
|---|--:|--:|--:|--:|--:|
| As before | 1.03 | 3.22 | 3.00 | 113 | 207 |
| A ring with three requests runs every 0.2 ms | 1.03 | 3.26 | 3.04 | 119 | |
| **Also 32 requests per ring in place of 4** | 1.04 | 3.34 | 3.07 | 99 | 188 |
| Every 0.4 ms | 1.04 | 3.36 | 3.09 | 100 | |
| At most two speculative runs in place of eight | 1.36 | 3.30 | 3.00 | 122 | |
| None | 2.33 | 3.21 | | 169 | |
| `RWF_DONTCACHE` | 1.04 | 3.54 | 3.24 | 108 | |
| `O_DIRECT` | 1.04 | 3.54 | 3.23 | 87 | 160 |

The last four rows include the bold one. The batches save 9 to 12%, and 40 to 60% of the rings' context switches. They add about 0.3 ms to a cold read while three or more are pending.

**32 requests per ring were a mistake.** In the second run of the hour, followers refused 4 to 7% of their reads with 3 of 8 cores idle and only 15 to 24 requests in the device's queue.
By calculation, one ring saturates at 7,000 to 10,000 cold reads/s, and 32 requests then wait for over 3 ms. That is [the limit in an overload](row-cache.md#a-shorter-queue-under-overload), so the second ring never got any.
A ring now gets 8, and has the priority of the I/O threads: a cold request delays all later ones of its connection, so it gains nothing from yielding to them.

With that, one follower in 1,300 MiB passed all 7 windows at 150,000 commits/s and 50,000 reads/s, with a read p99 of 4.8 to 6.4 ms and no refusal. It made up to 20,600 disk reads/s by the 50th second.
That run was too short to fill its cache, and its primary was on tmpfs.

**Wrong guesses:** that speculative reads waste much (they are 7% of all), and that wake-ups are most of the cost. The profile is flat, and half of it is the repeated lookup in 20 to 50 runs.

`O_DIRECT` saves another 12 to 15%. It was not kept: it needs a second descriptor per file, and a rule for when the page cache is not worth filling. The page cache does hold the patches of the newest runs.

## Five nodes on one disk

2.5 million shipments with 10 events, 1,200 MiB per node, 40,000 commits/s and 150,000 reads/s. **It still fails.** On a machine that other jobs kept busy, 16 to 28% of the reads of each window were refused in the first minute,
and commit p99 was 45 to 79 ms. That build had 32 requests per ring. With 8, at a load average of 100 to 190, 13 to 36% were refused, and commit p99 was 69 ms to 4.6 s. Neither run had imports, and no quiet machine was tried.

`fio` reached 77,000 random reads/s on that disk. With ideal caches of 550 MB, about 14% of the reads miss their events and 8% their shipment, so four followers need over 33,000 reads/s even at one block per miss.
Histories in several runs and patches double that, and the disk must also take the logs, flushes and merges of five nodes. Each doubling of the cache removes only 4.6 points of misses.

## Expiry

The row cache kept its last 64 imports, range deletes and expiries, and dropped an entry that had not been used during all of them. One expiry per second would thus drop every entry that is read less than once a minute.
A later expiry includes the earlier ones, so they now count as one. This was found by reading.
