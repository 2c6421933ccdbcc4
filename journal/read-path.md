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
[The third attempt](#the-result-cache) was kept.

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

## The regression after a write peak

Reads that follow a write peak had become slower than at the tag `baseline`. The test below is a primary
and two followers of 4 cores each, with 2 million shipments: 5 s of commits at peak, then 6 s of closed-loop
tracking reads. The binaries alternated on an otherwise idle VM. CPU is the followers', in µs per read.

| Build | Runs of events | All threads | I/O threads | Thousand reads/s on two followers |
|---|---|---|---|---|
| `baseline` | 4 to 5 | 8.3, 9.3, 10.7 | 7.7, 8.8, 10.0 | 784, 763, 561 |
| Regressed | 15 to 17 | 11.5, 12.2, 11.6, 11.5, 11.3 | 9.1, 9.8, 9.6, 9.3, 9.2 | 671, 635, 648, 616, 650 |
| At 4753d1a | 16 to 17 | 10.8, 10.5 | 8.6, 8.2 | 684, 702 |
| **At e9dea19** | 15 to 17 | 8.6, 8.4, 10.6 | 6.8, 6.8, 8.4 | 725, 832, 608 |

**The regression is undone, but the aim of 5 to 6 µs is missed.** The host's speed changes by a third from
minute to minute: the last figures of the first and the last row are adjacent runs. The step between the
last two rows is mostly that, too. The causes were:

- **Three times as many runs,** because the peak is higher and defers merges. Each run cost a lookup
  about 45 ns of pointer chasing and `memcmp`, and a scan sorted all runs by insertion before it probed any filter.
- **Background threads, 2 µs per read in place of 0.5.** The deferred merges take 0.7. Faulting in the block
  cache's pool takes 0.9, once per process. Both remain, and the I/O threads wait for a core for 20% of the time.

### Roofline

The VM has no hardware counters, so these are timings of loops over 1 GiB, in ns per access.

| Access | Small pages | Huge pages |
|---|---|---|
| Dependent loads | 414 | 249 |
| Prefetched 16 accesses ahead, with 300 instructions between accesses | 202 | 46 |
| The same work, with the 16 prefetches issued together | 23 | 7 |

A prefetch seems to hold up retirement until its page walk ends, so only adjacent prefetches overlap. A burst has a
limit too: ranges of 20 lines cost 93 ns each in bursts of 8, and 222 ns in bursts of 32.

Reads of 20 shipments, which stay in the CPU cache, take 2.6 µs through the whole server in the host's fast
minutes. A read of the ledger touches an estimated 50 to 60 scattered lines in filters, indexes, blocks and
memtables, or 1 to 2 µs in bursts. That makes a limit of 4 to 5 µs, against 5.7 to 6.2 measured in the same minutes.

### What each change gained

Alternating whole runs, or even seconds, could not resolve 10%. Switching a temporary flag in one process every
20 to 30 ms resolves 1 to 2%, and switching the load between two processes about 5%. The store had 17 runs and
its compaction was stopped. Pipelines were 16 deep. The rejected variants were such flags, and were not committed.

| Change | CPU per tracking read | Kept |
|---|---|---|
| Interleaving, first attempt: nested joins of boxed futures, with the thread's record of misses swapped at each poll | +2 to +12% with skewed keys, −5 to −13% with uniform ones | No |
| One flat join on the stack; runs hold the heads of their bounds; one pass over the filters; sort after filtering (ae32e28) | −10 to −27% skewed, −23 to −32% uniform | Yes |
| Of that: batches of 16 pipelined reads, against 1 | −20% | Yes |
| Of that: prefetches in bursts, against each at once | −3 to −13% | Yes |
| Bursts of at most 96 lines (4753d1a) | 0 to −2%; −8% for scans that open all runs | Yes |
| Prefetch a block's header before taking its reference count, and four lines of an entry (4753d1a) | −2 to −5%, and −2 to −3% | Yes |
| Cheaper encoding, heads in the merge, the next block's cache entry (4ea36af, d17771d, 4753d1a), not measured apart | Within the noise; −12% for long scans | Yes |
| A frame of 16 KiB in place of 128 for up to four lookups (e9dea19) | −1 to −3% without pipelining, −4 to −10% with it (two processes) | Yes |
| Batches of 8, 32 or 64 reads | +6%, +1%, +9% | No |
| 12 or 16 lookups in progress, in place of 32 | +1 to +6% | No |
| Open the next one or three deferred runs together with the due one | +1%, +12% | No |
| Prefetch the reference count in a step of its own, which needs the layout of `Bytes` | −2 to −4%, about what the header prefetch above gains | No |
| Prefetch the previous memtable leaf; yield at one level more or less; prefetch half as much for a scan | Within 2% | No |
| One code generation unit | 0 to +7% | No |

**Wrong guess:** the roofline loops promised a factor of several from bursts. But the profile is flat. A resumed
lookup passes one unpredictable jump per nested future, and the longest scans of a batch end alone.

### Other loads

CPU per request at e9dea19, in µs and relative to the regressed build, for two pairs of processes in opposite order.

| Request | In flight per connection | CPU | Relative |
|---|---|---|---|
| Tracking read, skewed | 16 | 9.7, 7.5 | 0.84, 0.87 |
| Tracking read, uniform | 16 | 8.6, 7.3 | 0.78, 0.75 |
| `GET`, skewed | 16 | 2.9, 2.6 | 0.80, 0.83 |
| `GET`, uniform | 16 | 4.1, 3.4 | 0.79, 0.75 |
| The 10 oldest rows of a prefix | 16 | 12.0, 11.5 | 0.91, 0.92 |
| 20 rows in reverse, without a prefix | 16 | 20.3, 20.5 | 0.93, 0.90 |
| 1,000 rows | 1 | 253, 253 | 0.88, 0.87 |
| Tracking read, skewed | 1 | 33.8, 24.5 | 1.03, 1.01 |
| `GET`, skewed | 1 | 22.7, 20.7 | 0.98, 1.00 |

**A client without pipelining gains nothing,** since its cost is mostly the kernel's. Beside 20,000 commits/s on the same
node, the I/O threads took 10.3 to 12.3 µs per read, against 11.9 to 14.3. At peak commits, flushing took 1.9 to 2.1 ns per byte against
2.1 to 2.4, and applying 0.80 to 0.88 µs per commit against 0.89 to 1.01 (three runs each; three earlier pairs were equal in applying, and had 10% more
flush time per commit).

Not built: a prefix filter for memtables, which would cost the apply thread; a decoded index; and lending the memtables'
spare huge pages to the block cache, which would move their faults to the next write peak.

## The result cache

Four followers gave 1.44 to 1.63 million tracking reads/s, and the target is 1.64. **Both ends were at their limit.** A read cost a
follower 7.5 to 9.1 µs, so 16 cores give about 1.8 million. It cost the generator 1.85 µs, and the generator used three
of its six CPUs, which give 1.6 million. The comparison now gives a closed loop of reads all six, for every system.

The followers' profile was still flat: the kernel 25%, of which 7% wakes the generator, and no function above 8%. So the
remaining large step was to skip the lookup. The cache (9bf9fe5, 89105d9, db0d7d1) differs from [the first one](#a-cache-of-hot-rows-and-prefixes) in these points:

| First attempt | Now |
|---|---|
| A probe missed the CPU cache alone | It is a step of the interleaved lookup |
| Up to 256 MiB beyond the limit, direct-mapped | 1/32 of the store's limit, taken from the block cache, in sets of eight |
| Every written row was hashed | Only the rows of tables that have had a result admitted, so a primary without reads pays nothing |
| A range delete or import invalidated all tables | Its own table, or only its prefix |
| A 128-bit hash identified the query | Its bytes do |
| Entries were useless to older views | A snapshot uses any entry whose prefix is unchanged |

### In one process

A temporary flag switched the cache every 25 ms on one follower with 2 million shipments. Figures are µs per read for lookups and encoding, without
parsing and system calls, in three windows of 3 s, before the bypass below. The cache saw only half of the reads, and its memory was taken in both modes.

| Reads | Commits/s | Without | With | Hits |
|---|---|---|---|---|
| Skewed, closed loop | 0 | 6.2, 5.3, 4.9 | 3.7, 3.3, 2.9 | 65% |
| Skewed, closed loop | 80,000 | 5.5, 7.5, 7.5 | 3.7, 5.7, 5.9 | 52% |
| Skewed, 75,000/s | 80,000 | 11.4, 12.8, 12.5 | 11.8, 12.5, 12.4 | 34% |
| Uniform, closed loop | 0 | 6.1, 5.7, 5.1 | 6.1, 5.9, 5.4 | 3% |
| Uniform, closed loop | 80,000 | 5.9, 8.3, 8.9 | 6.3, 8.7, 9.4 | 1% |

At first, each hit and each refresh allocated. That made 37,500 reads/s beside the commits slower: 12.6, 15.9 and 16.5 µs against 10.8,
14.9 and 15.3, at 21% hits. Hits are now copied to one buffer per batch, and a refresh of equal length reuses its entry.
The later run had a higher read rate, so it does not show what that gained alone.

### Two followers of one primary

One had no cache and a larger block cache. They were read in turn, and swapped their CPUs after two runs. Figures are the I/O threads' CPU per
read in µs. The host's speed changed by a third during the second series.

| | Without | With | Without, second series | With the bypass |
|---|---|---|---|---|
| Skewed, closed loop | 7.1, 6.0, 6.9, 6.7 | 4.4, 4.3, 5.6, 4.1 | 6.7, 4.2, 6.4, 7.0 | 3.8, 2.7, 5.2, 4.2 |
| Uniform, closed loop | 5.2, 6.0, 5.8, 5.3 | 6.1, 6.1, 5.9, 5.7 | 5.3, 3.6, 5.3, 6.2 | 4.0, 4.4, 5.6, 5.0 |
| Skewed, 37,500/s beside 80,000 commits/s | 24.9, 25.6, 24.8, 25.0 | 24.4, 25.6, 24.6, 24.9 | 21.0, 23.6, 22.8, 23.2 | 21.9, 24.2, 24.6, 25.4 |
| Applying a commit in those runs | 3.0, 3.0, 3.1, 2.9 | 3.1, 3.1, 3.2, 3.0 | 2.4, 2.6, 3.0, 2.7 | 2.6, 2.8, 3.1, 3.0 |

Uniform reads lost about 7%, so a thread now bypasses the cache while under a tenth of its probes hit. The second series is too noisy
to confirm that this removes the loss. Its ledger runs followed the uniform ones, so they probably began in the bypass.

**It is kept.** A follower that is busy with skewed reads needs 19 to 44% less CPU, and that is when capacity matters. **It does nothing for the ledger load,**
where most of a read is its own wake-up and two thirds of the probes miss; there it cost between −2 and +9%, and 0.1 to 0.3 µs per applied commit.

Half of the comparison, two followers and three generator CPUs, then gave these rates in the 5 s after a write peak. The builds alternated, except
that the last run came minutes later. The new one also has other changes.

| Build | Thousand reads/s | I/O threads' CPU per read, µs |
|---|---|---|
| 4ea703d | 609, 839, 758 | 10.2, 8.0, 8.6 |
| db0d7d1 | 1,197, 1,053, 1,435 | 5.6, 5.6, 4.9 |

The store's model test checks every hit in current, old and concurrent views. It failed for each of three planted bugs: no stamp for an import,
none for a range delete within a prefix, and no comparison with the reader's own sequence number.

### What did not help all reads

The aim was 15% for every read, and **it is missed**.

| Change | Effect | Kept |
|---|---|---|
| `PREFETCHW` for the sets of both caches, whose locks move between cores (a temporary flag) | Within 2% | No |
| Prefetch the address of a pinned filter or index page in a step of its own; that load had 3.8% of the samples (d188271, removed in eae964e) | Within 2% | No |
| No allocation for a queued `READ`, and keywords built in a register (3201b02) | Not resolved; by the profile about 1% | Yes |

**Wrong guess:** that the samples on a load are what a prefetch of it saves. The extra step of the interleaved lookup cost as much.
Of a uniform read, a third is the kernel's: the socket, and a 4 KiB copy from the page cache for each block that the block cache lacks.

## A tick for the I/O threads

The target is 12 µs per read at 37,500 reads/s on 16 connections. One follower on 4 cores of a quiet machine, beside 40,000 commits/s, took 17.8 µs in its I/O threads, 44% of it in the kernel.
A temporary switch let a thread sleep until a fixed time after its last wake-up before it polled its sockets again. It alternated every 0.4 s, six times.

| Tick, plus 50 µs of timer slack | µs per read | Context switches per second |
|---|--:|--:|
| None | 17.8 | 4,900 |
| 0.1 ms | 17.2 | 3,600 |
| 0.25 ms | 15.5 | 2,600 |
| 0.5 ms | 13.0 | 1,900 |

**Not kept, and the target is missed.** Without a tick, one wake-up already serves eight reads. The last row gains because two reads of a connection begin to share their system calls.
It would add a quarter of a millisecond to every request, and limit a client with one request in flight to under 2,000 per second, to save time on a thread that is a third idle. A busier thread makes such batches by itself.

A quarter of the lookups missed the row cache in that run. Some are first reads. Others find an entry that replay has updated for a view that is not yet published, which on an asynchronous follower takes up to 20 ms.
Keeping the earlier version of each such entry would cost replay a copy per write, and was not built.
