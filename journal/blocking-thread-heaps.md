# Why a promoted node with cold caches exceeded its memory limit

A tester (a model) switched two nodes over under load at `--memory-limit 512MiB`, after evicting their page cache. The new primary peaked at 584 to 632 MiB, while its row cache was already at its minimum.

A follower's commits read nothing, so its first cold reads come with the promotion. Those that a ring cannot finish go to the pool of blocking threads, which grew to 28 to 48. Whatever `INFO` accounts for
stayed at 50 to 150 MiB, and the rest rose from about 190 to 350 to 440 MiB within 12 s. The allocator keeps partly used pages per thread and size class, and these threads allocate blocks and rows that outlive
their request and are freed elsewhere. The governor can only shrink the caches, and its collection does not reach the pages of other threads.

Three switchovers at 50,000 commits/s and 20,000 reads/s, with a debug build on a busy machine. Each run gives the peaks of its two nodes.

| Limit on the threads | Peak resident MiB | LSN at the end, in millions |
|--:|---|--:|
| 64, as before | 506, 484 and 517, 479 | 4.33, 4.34 |
| 8 | 404, 388 | 4.18 |
| 2 | 367, 354 | 4.28 |

So a thread costs 3 to 6 MiB, and the pool now gets one per 32 MiB of the limit beyond the first 256 MiB: 8 at 512 MiB, 120 at 4 GiB. These runs show no change of the rate beyond their noise.
Where `io_uring` is unavailable and the disk is slow, the pool is also the depth of the disk's queue, which is then 6 reads at the smallest limit instead of 8.

That the memory lies in the allocator's pages is inferred from its growth with the threads; the heap was not inspected. Collecting a thread's heap after each task was not tried, as it would cost every cold read.

The test `memory::smallest_limit_allows_only_eight_blocking_threads` checks the cause, because the effect takes minutes of load.
