# How the log reads and writes

## Problem

At 400,000 commits/s, each node writes about 250 MB/s of log, and five nodes share one disk. `fio` gives that disk 3 GB/s and 14,000 syncs/s, which suggested about 200 µs per group and ample room. The first measurement gave 13 to 18 ms per group.

## Method

```sh
cargo run --release -p waybill-wal --example sync_strategies -- DIRECTORY [--space recycled] [--sync buffered] ...
cargo run --release -p waybill-wal --example log_throughput -- DIRECTORY
```

`sync_strategies` has been deleted; `2bc7889` has it. It uses plain system calls. Each node receives bytes at a fixed rate, writes whatever arrived during its last sync, and syncs a witness on a second thread. Latency runs from the arrival of a group's oldest byte to the end of its witness sync. The machine is a 32-core VM with ext4 (no journal) on a virtio disk with one queue and no FUA.

Tables list three alternating runs of 1 s each. **All figures are noisy:** other jobs kept the load average between 7 and 37 and used the same disk. Differences below about 30% mean nothing.

## Huge pages for the write buffer

Buffered writes were expected to lose to `O_DIRECT`, but at 5 × 250 MB/s they won clearly. The explanation that fits: the page cache submits large contiguous folios, whereas a direct write from heap memory needs one descriptor per 4 KiB page, and the queue has 256. Backing the buffer with a huge page tested that, and reversed the order. Median latency in ms:

| 5 × 250 MB/s | Allocated | Recycled |
|---|---|---|
| Direct, 4 KiB pages (commit c922111) | 11.8, 57.5, 38.9 | 3.5, 8.1, 4.9 |
| Buffered | 9.1, 9.9, 6.3 | 3.0, 2.6, 3.2 |
| **Direct, huge pages** (commit 13e95bf) | 6.0, 6.3, 5.3 | 3.6, 2.1, 2.1 |

With 4 KiB pages, two of the three allocated runs did not sustain the rate. `AlignedBuffer` now maps buffers above 1 MiB itself and asks for huge pages.

## Space and sync method

Latency in ms, with huge pages.

| Variant | 5 × 25 MB/s, p50 | 5 × 250 MB/s, p50 | 5 × 250 MB/s, p99 |
|---|---|---|---|
| **Direct, `fdatasync`, allocated** | 2.9, 2.6, 3.3 | 4.7, 5.1, 5.7 | 12, 13, 39 |
| **Direct, `fdatasync`, recycled** | 1.8, 2.5, 2.5 | 2.4, 2.8, 3.5 | 5, 15, 66 |
| Direct, `fdatasync`, zero-filled ahead | 2.6, 2.1, 3.2 | 14.3, 11.2, 34.9 | 28, 19, 65 |
| Direct, `fdatasync`, appended | 2.3, 2.6, 4.2 | 6.6, 5.8, 4.8 | 23, 19, 52 |
| Direct, `O_DSYNC`, allocated | 2.6, 2.4, 4.5 | 5.7, 5.0, 7.3 | 19, 13, 42 |
| Direct, `O_DSYNC`, recycled | 2.3, 1.8, 2.2 | 3.2, 3.5, 5.2 | 15, 11, 62 |
| Buffered, allocated | 3.4, 2.9, 3.1 | 22.4, 7.5, 243 | 344, 20, 511 |
| Buffered, recycled | 2.3, 2.2, 2.3 | 5.6, 3.4, 3.1 | 21, 14, 45 |

- **Recycled segments are best.** They halve the latency at the high rate, because a sync has no extent to convert. Truncation keeps spares up to half the retained size, so that the burst after a checkpoint is not thrown away.
- **Zero-filling is rejected.** The usual advice is to fill segments with zeros ahead of time. It gains little at the low rate, and doubles the written bytes, which at the high rate makes it the worst direct variant. Until truncation begins, segments come from `fallocate`. The disk does not support zeroing without a transfer.
- **Appending is about as fast as `fallocate`** on this file system. Allocation stays because it finds a full disk in a background step and not inside a group.
- **`O_DSYNC` gains nothing.** Without FUA the kernel sends the same write and flush. Separate calls also let a large group take one flush for several writes.
- **`io_uring` gained nothing.** `fio` with 64 KiB direct overwrites at depth 1 reached 316, 4,649 and 5,226 writes/s with `fdatasync`; 739, 2,930 and 3,963 with `O_DSYNC`; and 1,089, 535 and 1,305 with `io_uring` and `O_DSYNC`. It was not tried in the log.

## Sharing the disk

The disk behaves like one server with a fixed cost per request, so the primary's latency depends on how often followers sync. Median latency of the primary in ms, allocated segments:

| Least interval between a follower's groups | 5 × 25 MB/s | 5 × 250 MB/s |
|---|---|---|
| None | 2.9, 2.6, 3.3 | 4.7, 5.1, 5.7 |
| 2 ms | 1.9, 1.4, 3.8 | 4.0, 4.3, 3.6 |
| 10 ms | 1.1, 1.1, 2.6 | 5.3, 6.6, 2.1 |
| 2 ms, recycled segments | 1.2, 1.0, 1.4 | 3.7, 2.2, 1.7 |

Wrong guess: splitting a follower's large write should let the primary's write pass it. With a 5 ms interval at 5 × 250 MB/s (five runs each), the primary's median latency was 3.0 to 12.6 ms with writes of up to 2 MiB, 2.9 to 19 ms with 512 KiB, 3.2 to 77 ms with 256 KiB, and 21 to 174 ms with 128 KiB, which did not sustain the rate. The limit stays at 2 MiB.

The goal of 200 µs per group is not met. One writer on recycled space took 300 to 370 µs in `sync_strategies` (before the huge page change), and five writers at 250 MB/s on fresh space take 1.6 to 1.8 ms. At that rate, the log alone puts p99 above 10 ms in most runs on this loaded machine.

## Segment size

A fixed 64 MiB would make an idle node occupy 192 MiB with its two spares, and would make a 1 MiB retention meaningless. A fixed small size would rotate 1,000 times a second at full load, at three syncs each. So a new segment has an eighth of the retained size, rounded down to a power of two, between 256 KiB and 64 MiB. A new log occupies 12 KiB, or 524 KiB with its spares.

The price: with a small retention and a high rate, segments shrink after each truncation, and the large ones just removed are not recycled.

## Reading

All reads are direct. Buffered read-ahead can cache a block past the durable end while the writer overwrites it directly, and a cursor could then report the stale page as corruption. Direct reads also make the scrub check the disk and not the cache. Recent frames come from the memory tail.

A segment has no stored index. The writer and every reader add the locations that they pass to a sparse index in memory, so only the first seek into an old segment scans it.

`log_throughput`, one node, 2 GB of frames with 480-byte payloads, three runs for each group size:

| | 64 KiB groups (load 8 to 12) | 256 KiB groups (load above 20) |
|---|---|---|
| Build one frame, with its checksums | 153, 149, 135 ns | 177, 182, 173 ns |
| `write_group`, p50 | 379, 355, 326 µs | 494, 426, 532 µs |
| Building and writing on one thread | 157, 175, 184 MB/s | 411, 467, 328 MB/s |
| Create and open | 8, 4, 5 ms | 9, 8, 7 ms |
| Recover from the last frame | 23, 30, 24 ms | 17, 32, 67 ms |
| First seek into an old segment | 24, 21, 18 ms | 9, 21, 43 ms |
| Second seek | 3, 3, 3 ms | 1, 2, 4 ms |
| Verify the whole log | 1.5, 1.8, 2.0 GB/s | 1.3, 1.4, 1.3 GB/s |
| Read through a cursor | 1.4, 1.7, 1.5 GB/s | 1.4, 1.2, 1.2 GB/s |

Verification reads and hashes on one thread, in turn, which explains why it stays below the disk's 3 GB/s. At these rates a 20 GB log takes 10 to 15 s, in a 4 MiB buffer. A read-ahead thread could save a third to a half of that; it was not built, because applying the frames takes far longer.
