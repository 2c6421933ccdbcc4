# Packed table entries

## Problem

An entry of format version 1 had 16 bytes of slot and header, and its whole key. An event with a 102-byte value took 161 bytes, and each node
writes it about four times. [The first design](table-format.md#keys-are-stored-whole) rejected sharing one prefix per block, which saves 4%.
It overlooked that neighbors share much more than a block does: the events of one shipment differ only in their last digits.

## Options

| Option | Verdict |
|---|---|
| Each key against the previous one, restarts every 8 entries, records apart from values | **Chosen.** A search reads the restarts and about three cache lines of records |
| An offset and a 4-byte head per entry, each key against an anchor | Not built. It has random access, but takes 5 more bytes per entry |
| No restarts, and a Patricia search over an array of shared lengths | Not built. It is linear in the entries of a block, of which an index block has 600 |
| A second read path for version 1 | Not built. Its blocks are converted after their checksum is verified, in 40 lines and 0.95 µs per block of 25 events |

## Varints were too slow

The first record had four varints, with the length in the low bits of the first byte. A scan of ten events decodes about 30 records in three blocks,
and each varint's position depends on the one before. The chosen header is one 32-bit word with all lengths, and has a long form for keys above 255 bytes and values above 1,023.

`sstable_benchmark DIRECTORY hot`, 100 rows in the CPU cache, ns, three alternating runs on a loaded machine. The two pairs were minutes apart.

| | Lookup | Scan of 10 events | Bytes per event |
|---|---|---|--:|
| Version 1 | 441, 487, 502 | 720, 906, 1077 | 160.9 |
| Varints | 540, 555, 592 | 1411, 1449, 1612 | 126.7 |
| Version 1 | 527, 539, 552 | 916, 921, 1028 | 160.9 |
| **One header word** | 503, 532, 627 | 1105, 1218, 1290 | 126.9 |

**Wrong guess:** that a branch-free varint costs about a nanosecond. Decoding a record took about 100 instructions with the bounds checks.

## Result

`sstable_benchmark DIRECTORY hot|read [text]` on a quiet 32-core EPYC VM: the median of three alternating runs, in ns on one thread. The new figures include the
changes to filters and indexes below. Version 1 does not depend on the values.

| | Version 1 | Packed, random values | Packed, compressed text |
|---|--:|--:|--:|
| Bytes per shipment; per event | 218.5; 160.9 | 206.8; 124.8 | 68.1; 49.6 |
| Build, per shipment; per event | 177; 129 | 226; 144 | 313; 259 |
| Lookup: 100 rows; skewed; uniform | 468; 735; 1,136 | 470; 731; 1,007 | 522; 844; 1,185 |
| The same with a cache of 48 MiB: skewed; uniform | 1,169; 2,720 | 1,114; 2,522 | 930; 1,742 |
| Scan of 10 events: 100 rows; skewed; uniform | 863; 1,259; 1,830 | 968; 1,275; 1,655 | 1,411; 1,778; 2,118 |
| The same with a cache of 48 MiB: skewed; uniform | 1,842; 3,493 | 1,780; 3,477 | 1,748; 2,030 |

Runs differ by up to 25%. Without compression, only a scan within the CPU cache is slower, by 0.1 µs. In the store's example `ledger`, a tracking scan
took 2.6, 2.8 and 3.1 µs before, and 2.8, 2.8 and 2.9 after.

A primary alone, 55 s at 50,000 commits/s with `--memory-limit 1GiB`. Both builds ran at once on a loaded machine, one run each:

| Per commit | Fixed rows, before | After | Varied rows, before | After |
|---|--:|--:|--:|--:|
| Flushed bytes | 304 | 250 | 315 | 166 |
| Merged bytes | 520 | 419 | 437 | 229 |
| CPU of the whole node, µs | 27.4 | 28.0 | 30.1 | 32.4 |

Fixed rows are not compressed, so packing alone saves 19% of the table bytes.

## Filters and indexes

Version 1 projects to 30 GB for 10^10 rows, about half of it filter entries of events.

**Filters.** A filter entry of a key saves a read only when absent keys are looked up, which for events means the check of an `INSERT`.

| Option | Verdict |
|---|---|
| Only prefixes, in every table | Not built. An insert with a random suffix, or with a sequence number per prefix, would read a block in each run that has the prefix |
| Only prefixes, by a table setting | Not built. The application should declare nothing |
| Only prefixes if a file's suffixes follow its versions, relying on the run's greatest suffix | Not built. One event from a wrong clock would raise that suffix for good, and a lookup of an old event would read every newer run |
| **The same, but only for a range of suffixes that excludes the extremes of each sample** | Chosen. Keys outside the range keep their entries, and the decision needs no second pass |
| A binary fuse filter | Not built. It would save about 30% of what remains, but a probe reads three cache lines |

**Wrong guess:** that prefix coding would shrink the index by itself. It did for shipments, to 8 bytes per block. But a block of events nearly always ends inside a
history, where the shortest separator is the whole tracking number and most of the event id.

| Bytes of index and filter per event, in histories of 16 | Random values | Text |
|---|--:|--:|
| Prefix filter, exact bounds | 1.06 | 0.53 |
| **Prefix filter, bounds that overlap the previous block** | 0.45 | 0.31 |

An overlapping bound is only the start of the tracking number. A prefix scan needs both blocks anyway. A lookup of one event in the earlier block
reads two, which we estimate at a sixth of the lookups, so only files with a prefix filter use such bounds.

The projection: a shipment with 10 events takes 1,460 bytes of files, and 7.7 of memory. That is 2.1 for the shipment, 2.7 of index and 2.9 of filter
for the events, if they lie in 1.5 runs. So 10^10 rows need 7 GB, and 2 TB of packed, incompressible files need 10.5 GB. Each further run per history
adds 1.5 GB per 10^10 rows. **That misses 8 GB** for long-lived shipments, and for 2 TB of compressed files, which hold 2.5 times as many rows.

## Cold scans

The store's example `cold_reads` evicts all data before each tracking read. Each cell is disk reads, and then rounds, as the mean of 500 reads.

| Shipments created during the life of one | Before, reverse | Before, forward | After, forward |
|---|---|---|---|
| 1,000 | 2.38, 1.35 | 2.36, 1.36 | 2.04, 1.01 |
| 40,000 | 2.72, 1.35 | 2.74, 1.73 | 2.39, 1.01 |
| 400,000 | 3.40, 1.36 | 3.36, 2.35 | 3.25, 1.01 |

Reverse scans then took 2.03, 2.23 and 3.24 reads. A third of all histories crossed a block boundary, and a forward scan stopped at its first miss.

| Option | Verdict |
|---|---|
| End blocks only between prefixes | Not built. It pads half a history per block, 15% of every write |
| Blocks of 8 KiB | Not built. It only halves the crossings, and doubles the copy and checksum of each page cache hit |
| **After a miss, ask the index for the range's other end, and widen the request** | Chosen. A cached scan does no further work |
| Shipments and events in one tree | Not built. It would save one more read, but needs a declared relation between tables |

What remains is one read per run, which only merges remove.

### A whole node

A node in a cgroup of 520 MB, with `waybill bench --shipments 1500000 --history-events 10 --read-skew 0 --commit-rate 0`, at 5,000 reads/s for 15 s. That preload spreads each history
over the whole load. `perf stat -e block:block_bio_queue` counted the node's read requests. One run each, beside other jobs:

| Build | Table files | Most runs of a table | Disk reads per tracking read |
|---|--:|--:|--:|
| `2bc7889` | 2.74 GB | 4 | 3.34 |
| These changes (`ee515b5`) | 2.25 GB | 4 | 3.34 |
| Also the merge policy of `7a40ef7`, after a minute of cold reads | 2.23 GB | 2 | 2.17 |

The second row gains nothing. Histories that are split over four runs rarely cross a block boundary, and the builds divide their memory differently, which we did not separate.
**The target of 2 is missed:** even with one run, false positives of the filters bring the count to 2.03.
