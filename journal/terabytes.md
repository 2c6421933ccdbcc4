# Work that grew with the store

A review projected 14 to 45 hours for a cold `verify` of 2 TB, and found other work that one thread or a fixed limit bounded.

## The digest

It read 4 KiB at a time, on one thread, into one running hash.

| Option | Result |
|---|---|
| Hash fixed key ranges, and hash those hashes | Not built. Nodes would have to agree on the ranges, and their files differ |
| **Sum the hashes of the rows** | Chosen. Each node divides a table where it likes, and `verify` searches for the keys that differ with the same sums |

A sum does not resist an attacker, and neither did XXH3. Every digest changed, so `verify` compares only nodes of one release.
A cold digest of 312 MB went from 17 s and 76,000 reads to 0.85 s and 2,500.

An export only got read-ahead: from 30 to 37 s down to 12 s. It still pages through one connection, so 2 TB would take about a day.

## Filters after an import

A file got the small filter of prefixes only if its suffixes followed its versions, and an import gives all rows one version.
Now it also suffices that the keys of most prefixes span a small part of all suffixes.
The review's script shows 0.28 pinned bytes per event before and after an export and import. It showed 0.30 and 1.96.

## Merges

| Option | Result |
|---|---|
| Independent merges of key ranges | Not built. The manifest records one position for each merge |
| **One step writes several files, each on a thread** | Chosen. The manifest and the recovery stay as they are |

The split keys come from the longest input, and the indexes of the others check them. If that fails, the step uses one thread.
A first test expected 40% fewer steps with four threads, and got 27%: in files of 64 KiB, ranges round down to whole pages, and all inputs cross into a new file at once.
It now checks the share of bytes that long steps write. The gain in time has not been measured.

## 200,000 files

At most 16,384 files stayed open, because each could take a memory mapping. The mappings now have their own limit.
Listing the files twice a second would take a third of a core, so the interval grows with their number.

## The manifest

Each checkpoint and merge step wrote it whole: 9.6 MB and 39 ms at that count, with keys of 13 bytes. That is 7% of a merge step. Worse, it was the one bulk write that reached the device at once, and so did the discard of its predecessor.

| Option | Result |
|---|---|
| Pace its write | Not built. Its lock would be held for 0.1 s or more, and the old file cannot be shrunk gradually, because it may have another link |
| Longer files in large stores | Not built. A file's filter is built in memory, and a repair copies whole files |
| A log of changes | Not built. Its torn tail would need a witness to be told from damage |
| **A delta of an earlier whole manifest, replaced atomically as before** | Chosen. 29 kB and 5.4 ms |

One base file suffices, because it is replaced only after a whole manifest is durable. That writes the list twice, in 80 ms, once per 4,000 new files.
A store below 250 GB, also one with thousands of small tables, a seed and a backup have the same manifest as before. What remains of the 5.4 ms is a pass over the files' pointers.

The store's own writer filled files with zeros, which take no space. That shows what depends on the number and the length of files.
It shows nothing of disks, filters or merges. These are single runs of the store alone, on tmpfs, on a busy machine:

| | 200 GB | 2 TB | 200,000 files, as at 20 TB |
|---|--:|--:|--:|
| Files | 2,326 | 23,330 | 200,000 of 260 kB |
| Opening, and loading the first filters | 44 ms | 0.6 s | 3.4 s |
| Whole manifest | 126 kB | 1.1 MB | 9.6 MB |
| Checkpoint of one row, with a [delta](../docs/storage.md#checkpoints) of 29 kB; the first after a start | | | 5.4 ms; 80 ms |
| First read of a row | 13 µs | 16 µs | 30 µs |
| Expiry of half of the rows | 10 µs | 6 µs | 7 µs |
| Removal of their files, in the background | 2.9 s | 13 s | 1.7 s |

## The tests at full size

### Generating 20 TB

| Option | Result |
|---|---|
| The store's writer writes every file, into a file system that skips zeros | 0.8 GB/s per core, so 7 core-hours. Three copies and a CRC of each zero; without the memtable it would gain a factor of 2 |
| Hard links of a few files | Not built. They share their keys and inodes, so they are neither one table nor 200,000 cold files |
| **The writer writes one file per run, and copies get other keys** | Chosen: 44 s. A CRC is linear, so each digit changes it by a constant. The filters admit every key |

The files now go into a real node, which verifies each block that it reads. On a quiet 32-core VM, with all caches dropped and a limit of 20,000 open files:

| | 2 TB | 20 TB |
|---|--:|--:|
| Start to the first row; after a crash | 1.1 s; 1.4 s | 6.2 s; 3.9 s |
| Checkpoint of one row, p50; the first | 3.9 ms; 35 ms | 8.8 ms; 81 ms |
| First read of a row, p50 and p99 | 0.53 and 1.2 ms | 0.89 and 1.3 ms |
| 40,000 commits/s just after the start: commit and read p99 | 2.8 and 0.7 ms | 16 and 10 ms |
| Expiry of half | 6.4 ms | 1.7 ms |
| The load during the removal of those files | 5.0 and 0.5 ms | 4.1 and 0.6 ms |
| Files removed in 15 s of that load | 957 | 1,535 |
| Resident memory | 915 MiB | 3,042 MiB |

The slow first load probably meets the loading of 200,000 filters, which precedes all merges; that was not profiled. Two cliffs appeared only with a cold disk, on a busy machine:

| Cliff | Fix | Before | After |
|---|---|--:|--:|
| A start loaded 256 MiB of filters serially, which were those of all 20,000 files | At most 1,024 files | 8.8 s | 0.8 s |
| Eight threads read the inodes and footers of 200,000 files | 64 threads | 17.0 s | 8.6 s |

### Three billion rows

An entry takes at least 10 bytes, and the disk had 20 GB. So 120 million shipments with 24 short events each went through imports into btrfs with Zstandard:
155 GB of keys and values, 48 GB of table files, 11 GB on the device. The load took an hour of a shared machine, at up to 1.6 million rows/s, which rules out 10^10.
Its log had to move off btrfs, whose syncs had held it to 0.5 million. Write amplification was about 3, and filters and indexes take 0.23 bytes per row.

In a cgroup of 3.1 GB, on that busy machine, the node started in 1.9 s with 55 runs, and peaked at 1,688 MiB. It took 40,000 commits/s of `--mix recent` (p50 11 ms, p99 481 ms) and
36,400 reads/s (7.9 and 81 ms), and refused 178,000 reads, most of them in 20 s of warm-up. Killed under that load, it served again after 2.8 s. No answer was wrong, and the counters matched the acknowledged commits.
Afterwards 100,000 random histories were compared row by row, and a digest counted 120,000,000 shipments and 2,883,320,714 events: the loaded ones and one for each of the 3,320,714 commits.
Each cold block costs a read and a decompression of 128 KiB there, so the latencies say little about a real disk.

### Export

A scan read ahead only when it crossed a boundary of 512 KiB, so each key range of a parallel export began with single reads of 4 KiB. It now reads ahead from its first block.
On 1 GB, that raised 147, 183 and 281 MB/s with 4, 8 and 16 connections to 230, 288 and 377. The queue of formatting threads had just been widened from 4 to two per connection, which was not measured by itself.

Half of a disk's 2 to 3 GB/s stayed out of reach, until [the client changed](parallel-export.md#towards-half-of-the-disks-rate). One client thread read all replies at 0.43 µs per row, which is the 490 MB/s that 32 connections reach, and
each page opens its runs one after another, which probably explains the 135 MB/s of 4 GB with four. Eight gave 262, and 466 instead of 338 on 0.4 GB, so that became the default.
