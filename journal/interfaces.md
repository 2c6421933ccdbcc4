# The tools and the clients

## Problem

The node had been tuned, but the programs that users call had been timed on one file of one shape.
`benchmarks/clients/features.py` times them on 12 scenarios, each on a new primary with one follower. It compares every
CSV export with the sorted input, counts the rows of scans and `tail`, and compares digests after a restore, a restart and a seed.

    target/python/bin/python benchmarks/clients/features.py old=RELEASE_BINARY new=target/release/waybill

Most runs shared a 32-core VM with a load average of 40 to 160, with the data on tmpfs. Wall times there varied by up to
7 times, so those tables give **CPU seconds, as client + nodes**. They say nothing about a slow disk. Figures marked *reserved* are wall seconds
on 16 cores that nothing else used. Even those varied by 2.5 times between series, so only alternating runs compare.

## The first table

The release (2bc7889) → main before this work (080f047), one run each. No answer was wrong.

| Input | Import CSV | The same again | Export CSV | `tail --after 0` |
|---|---|---|---|---|
| 1M rows, sorted | 0.8 + 2.5 → 0.8 + 2.1 | 0.0 + 0.0 → 2.3 + 2.8 | 1.5 + 0.7 → 1.6 + 0.5 | 2.5 + 0.7 → 2.0 + 0.6 |
| Reversed | 0.9 + 3.1 → 1.0 + 3.0 | 0.0 + 0.0 → 2.1 + 2.5 | 1.5 + 0.8 → 1.5 + 0.5 | 2.1 + 0.5 → 2.2 + 0.6 |
| UUID keys | 1.0 + 2.3 → 1.1 + 2.5 | 0.0 + 0.1 → 2.7 + 4.1 | 1.5 + 0.9 → 1.9 + 0.6 | 2.1 + 0.6 → 2.1 + 0.6 |
| 500,000 keys of 180 bytes | 0.7 + 3.6 → 0.7 + 3.2 | 0.1 + 0.1 → 1.6 + 2.5 | 1.0 + 0.8 → 0.9 + 0.3 | 1.2 + 0.4 → 1.5 + 0.6 |
| 3M tiny rows | 1.1 + 5.8 → 1.0 + 3.2 | 0.0 + 0.1 → 3.2 + 7.0 | 1.6 + 0.9 → 1.6 + 0.5 | 3.1 + 0.5 → 3.0 + 0.6 |
| 100,000 rows of 100 columns | 1.1 + 2.3 → 1.1 + 2.1 | 0.0 + 0.1 → 2.5 + 1.8 | 2.0 + 0.6 → 2.2 + 0.6 | 2.4 + 0.7 → 2.2 + 0.6 |
| The same, 80% null | 0.5 + 0.6 → 0.6 + 1.0 | 0.0 + 0.0 → 0.9 + 0.5 | 0.9 + 0.3 → 0.7 + 0.2 | 0.8 + 0.2 → 0.6 + 0.2 |
| 3,000 values of 100 kB | 0.8 + 2.2 → 0.8 + 2.9 | 0.1 + 0.2 → 0.8 + 1.4 | 0.8 + 0.7 → 0.8 + 0.9 | 0.6 + 0.8 → 0.5 + 0.7 |

The roofline of a paged read is the node's own time on one connection, about 0.4 s per million of these rows,
because each page needs the last key of the one before. The gaps, worst first:

1. A repeated import, 10 to 100 times slower than the release, which [did not check the rows](import-export.md#a-receipt-does-not-prove-that-the-rows-are-there).
2. `tail` and `export`: the client used 3 to 4 times the node's CPU time, and the two took turns.
3. Imports of JSON Lines and gzip, limited by one parsing thread.
4. The Python client on wide rows.

A run at `--memory-limit 512MiB` later added small feed pages from the disk.

## Result

1M rows with UUID keys, reserved, three alternating runs:

| Step | Release | Now |
|---|---|---|
| Import CSV | 0.79, 0.52, 0.75 | 0.55, 0.49, 0.53 |
| Export CSV | 1.57, 1.39, 1.63 | 0.54, 0.50, 0.59 |
| `tail --after 0` | 1.89, 2.05, 2.37 | 1.07, 0.98, 0.88 |
| The import again | 0.10, 0.12, 0.11 | 2.66, 1.88, 2.08 |

The release → 4b82ab5, medians of three alternating runs, in CPU seconds of all processes:

| Step | UUID keys | 100 columns | 100 kB values | After deleting 99% |
|---|---|---|---|---|
| Export CSV | 2.16 → 1.08 | 2.56 → 1.31 | 0.79 → 0.79 | 0.25 → 0.23 |
| `tail --after 0` | 2.45 → 1.92 | 2.83 → 1.74 | 1.12 → 1.60 | |
| Scan with redis-py, nodes only | 2.02 → 0.67 | 0.85 → 0.76 | 0.32 → 0.30 | 0.22 → 0.23 |
| In reverse | 1.84 → 0.81 | 0.85 → 0.76 | 0.52 → 0.29 | 0.38 → 0.25 |
| `DB.DIGEST` | 0.06 → 0.16 | 0.02 → 0.04 | 0.04 → 0.07 | 0.12 → 0.20 |
| `backup` | 0.52 → 0.28 | 0.18 → 0.26 | 1.14 → 0.38 | 0.55 → 0.27 |
| `restore` | 0.99 → 0.58 | 0.49 → 0.62 | 1.87 → 0.45 | 1.45 → 0.79 |
| `wal verify` | 0.07 → 0.14 | 0.03 → 0.10 | 0.15 → 0.21 | 0.07 → 0.15 |
| Restart after SIGKILL | 0.06 → 0.06 | 0.28 → 0.43 | 0.09 → 0.09 | 0.32 → 0.38 |
| Seed of an empty follower | 0.38 → 0.25 | 0.26 → 0.64 | 0.79 → 0.33 | 0.59 → 0.49 |

Single runs:

| Case | Release | Now |
|---|---|---|
| Live `tail` beside 60,000 commits/s at 512 MiB, reserved: delay p50 and maximum | 11 ms, 117 ms | 9 ms, 118 ms |
| Export of 1M rows beside that load | 1.33 s | 0.63 s |
| An export whose reader pauses for 8 s beside that load | Right | Right |
| Both nodes and the client on 2 shared cores at 512 MiB: import CSV, import JSON Lines | 2.0 s, 2.0 s | 2.4 s, 2.9 s |
| The same: export, `tail` | 2.0 s, 2.9 s | 0.9 s, 2.5 s |

An import or export of two rows takes 13 to 16 ms, against 11 to 12 ms. A queue of 500,000 commits costs what it did.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Decode replies from their bytes | Rust `next_page` over 1M rows, reserved | 1.17, 1.02, 1.08 | 0.79, 0.95, 0.97 |
| | 192,000 Rust `get`s, client CPU, median of 5 | 0.56 | 0.41 |
| Borrowed rows, formatted on several threads | Export, client CPU | 1.31 | 0.64 |
| Compress each page by itself | gzip against plain export, reserved, one run | | 0.56 against 0.45 |
| `tail` fetches ahead, and writes its JSON directly | Client CPU | 1.90 | 0.97 |
| Encode imports on up to 4 threads | JSON Lines, reserved | 1.37, 1.41, 1.35 | 0.85, 0.82, 0.82 |
| That, and a hash map of the columns | Sparse JSON Lines, reserved | 1.25, 1.24, 1.29 | 0.47, 0.50, 0.44 |
| That, and no hash in advance without a receipt | Sorted CSV, reserved | 0.72, 0.76, 0.75 | 0.50, 0.57, 0.63 |
| | gzip, reserved | 1.54, 1.57, 1.46 | 1.36, 1.24, 1.10 |
| Decompress on another thread | gzip, reserved | 0.91, 0.89, 0.88 | 0.57, 0.56, 0.48 |
| Compare on 4 connections | A repeated import, reserved, one run | 5.61 | 3.20 |
| Keep the frames that the feed has read | 2,000 pages of 10 changes from the disk, nodes' CPU; the release took 0.84 | 2.85 | 0.22 |
| Python: positional construction, flat loops | Decode 100 columns; 4 columns, µs | 96; 3.0 | 20; 1.7 |
| | Encode them, µs | 55; 3.0 | 17; 1.7 |

- **gzip.** Separate members would have been simpler, but a file that is cut between two is valid gzip. Blocks that end with a sync flush form one member.
- **The feed's cache** holds frames and not open cursors, which would keep deleted segments on the disk.

## What did not help

- **Parallel encoding of CSV with tiny or wide rows:** within 7%, for up to 30% more CPU time in the client. The node is the limit. For tiny rows that is
  its staging thread, and for wide ones the connection, which parses and encodes each part in turn.
- **Decoding Python's scans one row at a time** showed no gain on narrow rows: 4.5 to 6.9 s of CPU time for 500,000, against 5.8 to 6.0 s.
- **Packing commands with `bytes.join`** instead of hiredis: 74 to 101 ns per argument against 146 for long commands, but 264 against 113 for short ones. Not adopted.
- **Wrong guess:** that growing the descriptor table slows each short command. `--version` took 4.6 ms with it and 4.8 ms under a low limit.
- **A false regression.** Python's pipelined commits took 0.35 s more in three of three runs. It vanished once the benchmark excluded its own rows from garbage collection.

## Left as it is

| Case | Cause |
|---|---|
| A repeated import takes 4 times as long as the first | One `GET` per row |
| `tail` over 100 kB values costs the node twice what it did | Half of its time is Zstandard. Each page seeks from an index entry, and those are 256 KiB of *compressed* log apart |
| `wal verify` and `DB.DIGEST` take about twice the CPU time | Not profiled. Both now read compressed data |
| `tail` takes twice as long as an export | One thread decodes and prints, with a reference count per value |
| A scan with redis-py takes 3.7 µs per row in the client, and 0.7 µs in the nodes | Python's objects |

## Wrong results found on the way

| Command | Result | Now |
|---|---|---|
| `export a x.csv b ./x.csv` | One table replaced the other | Refused |
| `import --run-id r --if-exists skip`, and then without `skip` | `already imported`, and no row replaced | The receipt names the mode |
| CSV with a zeroed range | The rows in it were lost | Refused from 512 bytes on |
| `member` with the addresses of two databases | Changed either one | Refused |
| `--commit-id-retention 0s` | Accepted | Refused, like other limits of 0 |

A CSV file with only a header still imports 0 rows: it is the export of an empty table. `verify` still compares the nodes of two databases.

## The runbooks

Running the steps of the backup, failover, replication and operations pages found two defects. `waybill backup` never sent `BACKUP.REPORT`:
the only test of the backup metrics sent it itself. And `member add` directly after `member remove --lost` is refused with k = 0, because the new
node could not catch up before. The steps for packages, systemd, Docker, S3 and a full disk were not run.

## Throughput of the clients

Requests per second from one process: the range of three alternating runs of
`benchmarks/clients/run.py clients`, with a primary and one follower on an idle 32-core VM. A commit
increments one row, and a read gets one from the follower. Each measurement lasts one second.

| Client | Commits, 1 in flight | Commits, 64 | Reads, 1 | Reads, 64 |
|---|---|---|---|---|
| Rust, one thread | 1,190 to 1,350 | 52,000 to 60,000 | 7,100 to 9,100 | 198,000 to 250,000 |
| Python, one thread per request | 1,450 to 1,500 | 1,530 to 1,780 | 6,000 to 6,300 | 2,200 to 2,700 |
| node-redis 6.4, one connection | 1,090 to 1,310 | 42,000 to 49,000 | 7,100 to 9,200 | 132,000 to 163,000 |
| Redigo, one connection per request | 1,250 to 1,670 | 31,000 to 42,000 | 7,000 to 9,000 | 328,000 to 383,000 |
