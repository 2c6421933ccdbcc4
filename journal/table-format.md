# Table file format and block cache

## Problem

The store keeps its rows in immutable sorted files (`crates/sstable`). Four costs decide the design:

- A commit makes about 25 filter probes that miss, and a few lookups that hit.
- A tracking read is a lookup plus a reverse scan of 10 rows, so reverse must be as cheap as forward.
- Each row is written 2 to 4 times on each of 5 nodes, so the builder's CPU time counts.
- At 2 TB (10^10 rows, over 10,000 files) no per-row structure fits in memory. At the other extreme,
  small files are replaced every second.

## How it was measured

    cargo run --release --example sstable_benchmark -- DIRECTORY [build|probe|read]

| Shape | Rows | Key bytes | Value bytes | File bytes per row | Read operation |
|---|---|---|---|---|---|
| Commit ids | 2,000,000 | 16 | 0 | 34.1 | lookup of an absent key |
| Shipments | 1,000,000 | 18 | 200 | 244.0 | lookup |
| Events | 1,000,000 | 27 | 80 | 127.2 | prefix probe, seek, 10 reverse steps |

Times are thread CPU time in ns per operation, including the kernel and key generation, as
minimum/median/maximum of three alternated runs. Every answer is checked. "Skewed" approximates
Zipf with exponent 1. Files were in the page cache; reads from the device were not measured.

**All timings are noisy.** The 32-core EPYC VM was compiling and testing other crates (load average
7 to 31, and up to 148 during the final read table). Differences under 15% mean little.

The alternatives marked * were built behind switches in `0569e75` and removed in `80e7a47`. Those
called "not built" were rejected on reasoning alone.

## The format

    data blocks | index blocks, level by level | filter pages | footer

Everything before the footer is an *extent*: whole 4 KiB pages under one checksum. The module
comments of `extent.rs`, `block.rs`, `filter.rs` and `footer.rs` give the byte layouts.

### Blocks are page-aligned

An unaligned 4 KiB block straddles two pages, which doubles the device traffic and the page cache
footprint of a cold lookup. Computed from the entry sizes, alignment pads commit ids by 0.3%,
events by 0.4% and shipments by 2.4%. A strict one-page rule would waste 49% on 2,100-byte rows, so
a block grows by more pages whenever closing it would leave over 1/8 as padding. A test bounds the
total overhead at 16% for values of 200 to 33,000 bytes. The cost is a minimum file size of 8 KiB.

Each extent header holds its own page count and its predecessor's. A cursor therefore needs no index
stack in either direction, and a compaction reads index blocks only to seek. Moving forward into an
uncached block of several pages takes two reads.

### Keys are stored whole

Storing each block's common prefix once would save this much (computed on the benchmark's keys):

| Shape | Mean common prefix | Saving |
|---|---|---|
| Commit ids | 1.0 bytes | 3.0% |
| Shipments | 4.9 bytes | 1.9% |
| Events | 4.9 bytes | 3.8% |

That does not pay for reassembling every key in every scan and merge, so it was not built. The
prefix *length* is kept, because it makes the heads below selective.

### Four-byte heads, in data and index blocks

One block format serves both. It starts with the four bytes of each key after the common prefix,
and a search prefetches that array. This costs 4 bytes per entry (12% of a commit id, 1.6% of a
shipment). With everything in the block cache, one thread:

| Search | Lookup, 100 hot rows | Lookup, skewed | Lookup, uniform | Scan, uniform |
|---|---|---|---|---|
| Offsets only, no prefetch * | 472/481/492 | 1411/1707/1789 | 2093/2933/3115 | 4373/4592/4620 |
| Heads, prefetched | 317/366/421 | 962/1255/1356 | 1956/2056/2157 | 2793/2827/2933 |
| Also prefetch on a cache hit and after a seek (chosen) | 370/371/455 | 994/1176/1188 | 1603/1854/2088 | 2165/2541/2846 |

Heads save 25 to 40%. The further prefetches save about 10% on cold memory. That is near the noise,
but it recurred with 16 threads (uniform lookup 1808 to 1598, scan 2749 to 2272). Only the prefetch
on a hit affects lookups; the one after a seek was not measured alone.

The index is a B-tree of these blocks over shortest separators, not a fixed two-level index (not
built): with 4,096-byte keys, the top level of two would itself take tens of MB. A 256 MB ledger
file has three levels.

### Checksum

One page in the CPU cache, compiled for baseline x86-64 (wall time; `checksum_benchmark` in `0569e75`):

| Algorithm | ns per page |
|---|---|
| XXH3-64, SSE2 * | 279/282/286 |
| CRC-64/NVME, `crc-fast` (chosen) | 242/254/256 |
| CRC-32C, `crc-fast` * | 133/138/139 |

Wrong guess: with AVX-512 the CRC-64 was expected near 70 ns. The profile puts about half of its
time outside the main folding loop, which a 4 KiB input does not amortize. CRC-32C would save 7 ns
per shipment written and 4% of a page cache read, but passes one in 2^32 randomly damaged pages.
CRC-64 also guarantees to detect short bursts, which XXH3 does not.

The checksum is XORed with a hash of the page number and a per-file salt. The first draft derived
the salt from the path alone. A re-seed or a retry after a crash can put a different file at the
same path, whose pages would then verify through a reopened descriptor. So the salt also covers the
first block, and every reopening checks the footer against the manifest.

## Filters

One Bloom filter holds keys and prefixes, at 13 bits each, 8 bits set within one cache line. The
measured false positive rate is 0.274%. Sharing the filter makes "a prefix scan must find the key
that equals the prefix" hold without a special case. The hash selects the page, so a probe needs no
index. The price is that the builder keeps all hashes until it knows their number: 8 bytes per key.

25 probes of absent keys in 25 filters of 3.3 MB, with hashing:

| Pinned layout | One by one | `prefetch_filter` first |
|---|---|---|
| One lazily loaded slot per page (chosen) | 3894/3916/4254 | 948/1113/1148 |
| One contiguous allocation * | 2332/2819/2936 | 1098/1151/1175 |

Prefetching gains 3.5x and erases the advantage of the contiguous layout, which would have to load
megabytes before its first probe. Wrong guess: the branch after a probe is predictable, so
out-of-order execution was expected to overlap the probes by itself.

## Memory

A file reserves memory for its whole filter or index, and the evicting cache (`quick_cache`) shrinks
by as much. Reservations may total 3/4 of the capacity, and each may take 1/8 of what is left of
that. First come, first served would let old large files shut out the small new ones that every
lookup probes. A refused file reads the same pages through the evicting cache and asks again.

### Admission

Shipment lookups; the file has 244 MB. "New file" is the first 50,000 skewed lookups.

| Admit a missed block | New file, 2 GiB cache | Memory then | Skewed, 48 MiB cache | Same, 16 threads | Uniform, 48 MiB |
|---|---|---|---|---|---|
| Always * | 2858/3794/5998 | 62 MiB | 1264/1897/1969 | 2304/2395/2445 | 3498/3978/4336 |
| On its second request (chosen) | 1679/1907/1933 | 19 MiB | 1615/1795/1991 | 2115/2434/2710 | 3460/3575/3685 |
| Same, but one miss in 8 * | 1819/1899/2021 | 7 MiB | 1581/1794/1922 | 2325/2476/2564 | 3260/3358/3399 |
| Never * | 2117/2415/2709 | 2 MiB | 2270/2478/2642 | 4485/4913/5229 | 2862/2994/3166 |

Admitting everything took three times the memory on a new file, and twice the time in the first
phase of each process, when that memory was touched for the first time. In later phases the times
were close (events: 2372 against 2265). Sampling is no faster and would repeat device reads. The
page cache alone is twice as slow on skewed keys with 16 threads.

"Second request" is one bit per page and file. The same bitmap lists the blocks to remove when the
file is dropped, so a replaced file frees its memory at once.

### Descriptors

At first all descriptors lived in an evicting cache. Since `80e7a47`, the first 2,048 files keep
theirs, and 2,048 more are cached. With 16 threads missing the block cache on one file, a lookup
went from 6430/6498/6667 to 5157/5185/5396. One thread gains nothing.

### Missed target: a cache hit under 100 ns

A hit and its release alone, on 65,536 cached blocks (a temporary test, not committed):

| Keys | Threads | ns |
|---|---|---|
| 63 hot blocks | 1 | 50/50/57 |
| Skewed | 1 | 200/255/308 |
| Skewed | 16 | 402/436/451 |

A hit walks the shard lock, the hash table, the entry and the reference count, and writes to two of
them. A set-associative table with epoch reclamation would remove both writes and about two
dependent misses. It was not built: it needs its own eviction and unsafe code, for at most a third
of a lookup. Reconsider it if `quick_cache` is prominent in a profile of the whole server. It was, and
[read-path.md](read-path.md) describes the table that replaced it.

## Builder

Wrong guess: 38% of the first profile was the kernel zeroing pages, which looked like an unavoidable
cost of the page cache. The call graph showed anonymous huge page faults instead, from growing
vectors in the benchmark and in the builder. The page cache had 1%. `70b0960` made two changes:

| Variant | Commit ids, whole build (six runs) | Setting filter bits, per entry (profile) |
|---|---|---|
| One doubling vector of hashes | 66 to 139, median 87 | 14/21/33 |
| Chunks of 4,096 hashes | 40 to 123, median 59 | 26/33/40 |
| Chunks, and prefetch 16 insertions ahead | 47 to 86, median 67 | 8/9/11 |

The profile shows the gain of the prefetch; the totals are too noisy to. Averaged over the three
shapes (110 bytes per entry), user time without `memcpy` is about 60 ns per entry on the loaded
machine, against a target of 40: `add` 24, checksum 15, filter bits 9, hash 7, heads 3, delimiter 3.

Writes are 256 KiB, with a write-back after each MiB. Neither size was varied.

## Result (`70b0960`)

| Operation | Commit ids | Shipments | Events |
|---|---|---|---|
| Build and sync, per entry | 61/62/86 | 176/182/186 | 90/113/148 |
| Sequential scan, per entry | 10/17/17 | 48/53/59 | 27/29/34 |
| 25 absent keys, prefetched | 1162/1167/1181 | | |
| Read, 100 hot rows | | 338/357/428 | 430/521/588 |
| Read, skewed, all cached | | 969/984/1083 | 1438/1704/2045 |
| Same, 16 threads | | 1310/1350/1361 | 1745/1746/1909 |
| Read, uniform, all cached | | 1801/1848/1923 | 2703/2710/2857 |
| Read, uniform, 48 MiB cache | | 3630/3956/4134 | 4792/4964/5988 |

## Limits

- Outside the budget, each open file keeps its request bitmap (8 KiB per 256 MB), its path and its
  first and last key. The hashes of a builder and the current block of a cursor are outside it too.
- A pinned section stays pinned until its file is dropped, even if it is cold.
- Only `scan_sequentially` reads ahead. A long ordinary scan of cold data reads a block at a time.
- A block that does not fit in one of the cache's shards (up to 256) is never cached.
