# Export by key range

**Problem.** An export asked for each page after the last key of the previous one, so one thread of the node did all the reading.

**Decision.** `SNAPSHOT.SPLIT` samples each run's files every 2 MiB. The export scans consecutive ranges through four connections,
and writes them in order. The ranges are short so that the later ones fit in memory while the first is written. The keys are only
hints: any ascending keys give the same file.

**Alternatives.** A few long ranges need a temporary file each, which rules out a pipe. Keys interpolated by the client fail
on composite keys.

**Measured.** 3 million rows, 642 MB of CSV to tmpfs, three alternating runs of a build without LTO, on a 32-core VM
with a load average of 60. All files had the same hash.

| `--connections` | Files cached, s | Files evicted from the page cache, s |
|---|---|---|
| 1 | 8.1 to 8.5 | 7.8 to 8.6 |
| 4 | 2.7 to 3.1 | 5.2 to 5.7 |
| 8 | 2.1 to 2.2 | 3.7 to 3.9 |

The default was 4, because the node serves other clients.

## Towards half of the disk's rate

A cold export reached 9 to 22% of the disk's rate. A row of 200 bytes cost the node 0.7 µs and the client 1.7 µs, so half of 2.5 GB/s needed 15 cores. Three things bound it:

| Limit | Change | Gain by itself |
|---|---|---|
| One thread of the client received and split all replies | The ranges run on all cores | Not measured. Before it, 32 connections were barely faster than 8 |
| A connection was idle until its range had been written | It starts the next range at once, up to two per connection | Not measured |
| Formatting allocated for each cell with a semicolon or quotes, and compared each row with the header in Unicode | Vectorized tests first | The client's user time for 4 million rows fell from 6.7 to 3.8 s (one run). The file had the same hash |

Together, in MB/s of table files, from `benchmarks/scale/cold-rates.py --shipments 6000000` (1.3 GB) in three alternating runs on a 32-core VM. The disk read 2,185 to 2,908 MB/s.

| Connections | 247cb26c | 7614a671 | Share of the disk's rate |
|--:|---|---|---|
| 8 | 513, 482, 461 | 818, 672, 765 | 33, 31, 32% |
| 16 | 528, 555, 475 | 1,227, 952, 1,184 | 50, 44, 49% |
| 32 | 608, 541, 493 | 1,184, 1,116, 1,252 | 48, 51, 52% |

So the default is 16. Three more runs with it, at d837e66c, gave 1,191, 1,268 and 1,122 MB/s: 46, 38 and 48%. **The target of half is still missed narrowly,** and larger databases were not measured again.
The client's peak memory rose from 90 MB to about 250, and for Parquet from 350 to about 700.

**Rejected: ranges of 4 MiB** (4f54decd, reverted in f5c6622c). They halve the waits for a range's first read, and gave 1,319 to 1,340 MB/s. But 4 million compressible rows in memory took 3.5 to 3.7 s instead of 0.8 to 1.5.
The likely cause is that such a range exceeds its queue of eight pages, so that later ranges wait. Those runs also had Parquet row groups of 8 MiB, whose effect this hid.

**Directly after their import,** the same rows took 5.9 to 6.3 s. We did not find the cause. `SNAPSHOT.SPLIT` samples only files, so rows in memtables may form one range.
