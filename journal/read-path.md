# The warm read path

## Problem

A tracking read (a shipment and its 10 newest events) should cost about 10 µs of CPU through the whole
server, and as little as possible while commits arrive. The primary also reads: its prefetch makes two
hits and two misses per commit, in about 5 µs. Neither profile has a hot spot. Both consist of dependent
memory accesses of about 210 ns each, in filters, memtable nodes, index blocks and the block cache.

## How it was measured

The 32-core VM had a load average of 30 to 60. Timing one process after another ranked the variants
differently each time, and so did running them side by side. Two methods gave repeatable results:

- **In one process.** Copies of the crates, one per variant, were linked into a temporary program that
  alternated them every 2,000 to 3,000 operations on one ledger of 2 million shipments and 2.4 million
  commits. Figures are thread CPU time, as the medians of three runs. No writer was running.
- **As followers of one primary,** each with 2 I/O threads and an equal share of the reads of
  `waybill bench`, on 500,000 shipments. Figures are the I/O threads' CPU time per read, as the median
  and range of six one-second windows: two runs, in opposite orders.

## The store, in one process

Each row is one change against its predecessor, in µs.

| Variant | Prefetch, 1 commit | Per commit of 4 | Per commit of 16 | Tracking read | Lookup alone |
|---|---|---|---|---|---|
| Before | 6.6, 9.1, 6.9 | 5.9, 5.8, 6.4 | 6.0, 7.3, 6.3 | 7.2, 6.6, 7.4 | 2.8, 2.9, 3.1 |
| Set-associative block cache (b4aa49a) | 6.2, 7.7, 6.3 | 5.8, 5.5, 5.9 | 5.7, 5.7, 5.8 | 6.7, 6.7, 6.8 | 2.7, 2.3, 2.7 |
| Interleaved lookups (9d9ea37) | 5.8, 5.2, 5.7 | 4.0, 3.8, 4.4 | 4.7, 4.6, 4.6 | 6.6, 6.6, 6.6 | 2.6, 2.5, 2.6 |

On two live primaries at 100,000 commits/s, all changes together saved 0.4 to 0.8 µs of the I/O threads'
6 to 12 µs per commit in five of six windows, and lost 0.4 in one. Batches there have few commits.

### The block cache

`quick_cache` was the largest item of both profiles, at 6 to 7%. A hit read a shard lock, a control byte,
a bucket, a slab entry and a reference count, one after another, and none could be prefetched. Now a key
hashes to a 256-byte set with its lock and five entries. A clock hand over the whole table enforces the
byte limit. It needs no unsafe code, which `table-format.md` had expected. The price is a simpler
replacement policy, whose hit rate on data larger than the cache was not compared.

Mistake: the first hand moved one set per eviction and aged all its entries. It circled too fast, and a
test kept only 60% of a hot set among blocks that were used once. It now moves one entry at a time.

### Interleaved lookups

- **A prefetch pass before the real lookups** was not built. It repeats the choice of candidate files,
  which is much of the cost of a miss, and half of a commit's lookups are misses.
- **A hand-written state machine** through filters, trees and blocks would be a second copy of the lookup.
- **Chosen: the lookup is an `async fn`** that yields after each prefetch. A ten-line loop polls up to 16 of
  them without a waker. A single lookup runs the same code, and is no slower.

We had expected half of the prefetch to disappear, and got 17 to 32% with the new cache. The likely reason is that
the four lookups of a commit are unequal: the shipment's chain is longer than the other three together,
and its copy from the page cache cannot overlap with anything.

## The server, as followers

| Load per follower | After the above | Interleaved queries (d52ada0) | With the cache of results (99b9f7a) |
|---|---|---|---|
| 100,000 commits/s, 25,000 reads/s | 20.0 (17.0 to 22.2) | 19.3 (16.5 to 20.3) | 18.8 (17.2 to 20.3) |
| 40,000 commits/s, 37,500 reads/s | 18.3 (16.9 to 20.2) | 17.0 (15.8 to 17.5) | 17.0 (15.3 to 18.3) |
| No commits, closed loop | 8.6 (8.3 to 9.5) | 8.6 (7.9 to 9.0) | 5.9 (5.3 to 6.5) |
| Apply thread per commit, at 100,000/s | 2.5 | 2.5 | 2.7 |

"Interleaved queries" runs the `GET`s of a `READ` together with the memtable descents of its scans, and
prefetches whole rows in a memtable scan. These parts were not measured apart. A `READ` of 100 `GET`s went
from 1.7 to 1.1 µs per row with all changes, and one of a single `GET` from 2.6 to 2.9 µs (one run each).

**The closed loop meets the target. The open loop costs twice as much**, because each request then has its
own wake-up, `recv` and `send`, and the writer keeps changing the lines that readers need. Of the I/O
threads' time before these changes, 39% was in the kernel: 11% wake-ups, 11% sending, and 7% first touches
of the growing block cache. Memtable searches had 18%. Sleeping for 200 µs instead of waiting in
`epoll_wait` would share a wake-up among several requests. It was not built: it could save a tenth, and
would multiply the latency of a client with one request in flight.

## A cache of hot rows and prefixes

Built in 99b9f7a and removed in a882408. It held the encoded result of a `GET` or a prefix scan, in 65,536
slots that all I/O threads shared. The writer stamped a hashed stripe per key prefix with its sequence
number, and a result was valid while its stripe had no newer stamp. A hit was one copy.

Without commits it saved 30%. With commits, its effect was within the noise. Shipments that are read often
are also written often: at the ledger's skews and 100,000 commits/s, an estimated half or more of the reads of even
a hot shipment follow a write. And the reads that do hit were the cheap ones already. It also cost up to
256 MiB and about 0.2 µs per commit on the apply thread, which bounds the commit rate of every
node. The ledger always has commits, and the closed loop meets its target without it, so it was removed.
It would pay on a follower whose data rarely changes.

A cache that writes do not invalidate [gained nothing either](cold-reads.md#a-cache-of-hot-rows-and-prefixes-second-attempt).

## TLB misses

A closed-loop read cost 10.7 to 11.5 µs in the peer comparison, and the target was well under 10. **It
is missed.** The test here is one 8-core VM, 4 I/O threads, 2 million shipments after 3.4 million commits,
7 runs and 180 MB of memtables, restored for each run. Figures are the I/O threads' CPU per read in µs, as the
median of three 3 s windows after a warm-up, for each alternating run.

| Variant | CPU per read |
|---|---|
| Switches in one binary (22058fa): none | 11.3, 10.8, 12.2 |
| A scan's filters are prefetched beside the `GET` (kept, b9ea522) | 10.3, 10.8, 11.5 |
| Also the index descents of its first three runs | 12.3, 11.4, 12.3 |
| Separate binaries: before all of this (dedc4ab) | 11.5, 10.7, 10.9 |
| With that prefetch, but a heap without huge pages (0216470) | 11.8, 12.8, 12.1 |
| **Cached blocks in a pool of huge pages** (c9d58da) | 11.1, 11.7, 12.1 |

**Wrong guess:** that overlapping more cache misses would pay. In the annotated profile the samples
sit on the first prefetch instruction of each new block. That points to a TLB miss, which in a VM is a
nested page walk and stalls the prefetch itself. The kernel has 28%, and no function has more than 8%.

The heap lost its huge pages to keep their faults off the commit path, which cost reads about 10%. The pool
wins back about half of that, and in the first window, while the cache fills, 11.4 to 13.8 µs against 14.1 to 15.4.
What is left on small pages is the cache's table, the reference counts and the memtables' filters. Fewer
runs, or one block per shipment for all its events, would touch fewer pages; neither was built.
