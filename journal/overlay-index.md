# The memtable's index

## Problem

One thread applies every commit on every node. At 400,000 commits/s with 5 rows each, it has 500 ns
per row for everything, so the target for the index was 150 ns. Readers on other threads must never
wait for it. They read at a pinned LSN, most of their lookups miss (commit ids, `INSERT` checks), and
a depot counter collects hundreds of thousands of versions between checkpoints.

The prototype used 64 `RwLock<BTreeMap>` shards. Its readers can wait for the writer, and a scan
outside one key prefix must merge all shards.

All figures are from a 32-vCPU AMD EPYC VM **shared with compilers and other benchmarks** (load
average 7 to 70). The same binary varied by up to 1.6 times between runs, so only compare figures
within one table.

## The roofline was lower than assumed

The target assumed an 80 ns memory access and a useful L3 cache. A pointer-chasing program measured:

| | Huge pages | 4 KiB pages |
|---|---|---|
| Dependent load, 2 MB working set | 22 ns | 23 ns |
| Dependent load, 8 MB / 128 MB | 193 / 232 ns | 208 / 399 ns |
| Per load with 16 in flight, 128 MB | 18 ns | 21 ns |
| First touch | 0.1 ns/byte, or 2.4 to 3.3 for larger ranges | 0.8 ns/byte |

An insert touches about 10 uncached lines: 4 of the leaf, up to 4 of its parent, the filter word, and
the new record. Even perfectly overlapped, that is 180 ns. The VM has free page reporting enabled,
which is the likely reason for the two first-touch costs: pages that stay free go back to the host.
Faulting in one such huge page takes about 6 ms.

## Options

Commit `b7ce5a5` has all three behind one benchmark, and `72a76e1` removes the two that lost.

- **Skip list:** `crossbeam-skiplist`, one node per key with a locked version list.
- **Sharded map:** the prototype's design, without its Bloom filter. Its `scan 10` reads one shard,
  which is its best case.
- **Memtable:** a B+tree with 15 write-once slots and a permutation word per node, as in Masstree.
  Unlike Masstree it has no version counters and no retries: a full node is copied, never changed,
  and a reader that still holds it is correct because its LSN was pinned earlier.

Both alternatives store keys inline. 500,000 rows in batches of 100; CPU ns, median of 3 alternating
rounds, with the worst round for inserts. `scan 10` is a reverse seek and 10 rows; `scan all` is per key.

| Keys | Index | Insert | Hit | Miss | Scan 10 | Scan all | Free | Bytes/row |
|---|---|---|---|---|---|---|---|---|
| Tracking numbers, skewed | memtable | 295 (375) | 995 | 16 | 1,844 | 69 | 0 | 291 |
| | skip list | 2,539 (3,860) | 3,245 | 2,825 | 11,311 | 359 | 196 | 290 |
| | sharded map | 952 (1,577) | 1,375 | 875 | 2,939 | 537 | 186 | 300 |
| `tracking/event id` | memtable | 474 (475) | 1,444 | 69 | 2,700 | 68 | 0 | 240 |
| | skip list | 2,528 (3,023) | 3,144 | 2,858 | 11,756 | 326 | 260 | 228 |
| | sharded map | 1,168 (1,350) | 1,817 | 1,251 | 3,174 | 509 | 227 | 251 |
| `depot/tracking` | memtable | 377 (414) | 1,093 | 28 | 1,897 | 60 | 0 | 148 |
| | skip list | 2,254 (2,773) | 3,114 | 2,588 | 9,613 | 253 | 208 | 148 |
| | sharded map | 1,142 (1,181) | 1,243 | 775 | **1,772** | 332 | 190 | 163 |
| 300 depots | memtable | 171 (191) | 109 | 9 | 210 | 14 | 0 | 67 |
| | skip list | 260 (281) | 147 | 137 | 1,173 | 65 | 12 | 53 |
| | sharded map | **145** (148) | **50** | 53 | **84** | 338 | 14 | 53 |
| 16 random bytes | memtable | 239 (254) | 916 | 31 | 1,748 | 47 | 0 | 115 |
| | skip list | 2,349 (3,010) | 2,862 | 3,133 | 9,268 | 266 | 240 | 128 |
| | sharded map | 1,284 (1,540) | 1,312 | 1,166 | 2,017 | 321 | 142 | 145 |
| Ascending, long prefix | memtable | 155 (198) | 1,082 | 36 | 1,528 | 34 | 0 | 228 |
| | skip list | 323 (445) | 2,963 | 2,398 | 9,119 | 84 | 56 | 228 |
| | sharded map | 515 (517) | 1,783 | 1,289 | 2,864 | 93 | 142 | 281 |

The five ledger rows sum to **1.6 µs per commit** in the memtable, 4.7 µs in the sharded map and
9.9 µs in the skip list. Only the memtable fits the 2.5 µs of a serial thread, so it was chosen.
**The 150 ns target was missed**: it takes 240 to 470 ns per row on large tables.

The miss column measures the filter, which either alternative could also have. It is also a best
case, with the filter in the reader's cache and no concurrent writer. The sharded map wins on a
table that fits in the cache.

### Parallel apply

Threads own separate tables and meet at a barrier after each group of 100 commits. Elapsed ns per
commit, median (worst), at a load average of 40:

| Threads | Memtable | Sharded map | Skip list |
|---|---|---|---|
| 1 | 2,393 (2,655) | 7,656 (9,375) | 17,446 (18,721) |
| 2 | 1,834 (1,932) | 7,136 (7,714) | 10,132 (10,694) |
| 4 | 2,369 (2,564) | 7,336 (8,381) | 15,282 (16,391) |

A second memtable run gave 2,081, 1,856 and 2,375. A group is only 200 µs of work, and waking threads
on a busy machine costs as much as they save. Apply stays serial. An idle machine was not measured
and would favor threads more, as [a later round](parallel-apply.md) found. One thread is slower here than the sum above; the five tables now
share its cache, and this is elapsed time.

## What each part gains

Whole-process comparisons were useless: the noise exceeded every effect, and they ranked variants
differently each time. These figures come from copies of the crate, each with one change, linked into
one binary and alternated every 20,000 rows. That evicts more cache, so they run high. The figure is
the insert time of the five ledger rows unless stated.

| Part | Without | With | Kept |
|---|---|---|---|
| 32 keys descend together, with prefetching | 3,337 | 1,715 | yes |
| Groups of 16 / 64 instead of 32 | 1,746 | 1,749 / 1,735 | no |
| Pool of huge pages instead of unmapping | 2,593 | 1,715 | yes |
| Huge pages | 1,961 | 1,715 | yes |
| A split keeps its prefix until two heads are equal | 1,840 | 1,735 | yes |
| Prefetching the arena 1 KiB ahead | 1,735 | 1,668 | yes |
| Prefetching the middle records of a full leaf | 1,735 | 1,706 | no: 2% |
| Node search with fewer instructions (padded permutation) | 1,735 | 1,706 | no: 2%, obscure |
| Ascending keys go directly to the last leaf: ascending row | 439 | 224 | yes |
| The same: five ledger rows | 1,662 | 1,715 | costs 3% |
| Checked prefix in edge nodes: row with a 22-byte table-wide prefix | 422 | 335 | yes |
| Bloom filter: miss | 639 | 51 | yes |
| The same: five ledger rows | 1,540 | 1,735 | costs 13% |

The filter costs the apply thread 200 ns per commit. It saves the primary about 600 ns on each of two
misses per commit in each of two or three memtables. It grows fourfold at a time, and each insert
moves 16 keys to the next generation, so no insert pays for a whole rebuild.

## Wrong guesses

- **Aligned chunks from mimalloc, plus `madvise`, would be huge pages.** The first version (`cb06f99`)
  took 400 to 600 ns per row, and 50 ns per row just to free. `/proc/vmstat` showed 820 huge page
  faults for about 6,000 chunks. The allocator probably writes to a block before returning it. Mapping
  directly was no better at first (666 ns for random keys, against 401 with a pool), because fresh
  huge pages are the slowest memory on this VM. `91d7747` added the pool and `prepare_spare_page`.
- **Fences alone would give good prefixes.** The first and last node of each level have only one, so
  they take a prefix from their keys and compare it on each visit. This was meant for ascending keys.
  It gains nothing there once they skip the descent, and was nearly removed. It does pay for random
  keys after a table-wide prefix, a shape that the benchmark lacked.
- **A split could replace the left child pointer in place**, which would halve a branch's use of
  slots. A reader that loaded the permutation before the split and the pointer after it would miss
  the right half. So a split writes two slots and publishes both with one store.

## Not built

- A hash index beside the tree would cut a cold hit from four or five dependent misses to two. Its
  8 bytes per slot would make misses, the common case, uncached.
- Key prefixes in the filter would save about 2 µs per memtable on scans that find nothing. They
  would cost an estimated 100 ns per commit on the serial thread of every node.

## Versions

Record `n` of a key links to `n - 1` and `n & (n - 1)`. Appending follows one link on average, a read
at the newest LSN none, and any other read O(log² n). A test reads a key with 500,000 versions at
every LSN.

## Checking the memory orderings

x86 hides a missing release store, so the concurrent tests also run under Miri. They pass. Weakening
the release store of the permutation, of a record pointer or of the root to `Relaxed` made Miri
report undefined behavior in each of the three cases. Miri does not cover the huge page code.
