# The checkpoint store: our own files or RocksDB

## Problem

The log is the source of truth, but the state is 2 TB, so recovery must start from a checkpoint on
disk. The initial design put memtables in front of RocksDB, with RocksDB's log off and checkpoints
written by sorted ingestion. We wrote our own store instead. It was chosen for the reasons in the
next two sections and measured against RocksDB afterwards.

## What the prototype had settled

These are the prototype's figures (5 million shipments, one run per cell, about ±15%).

| Option | Apply, one thread | Stall of a 200 MB commit | Bit flips in the manifest |
|---|---|---|---|
| RocksDB with write batches | 122,000 commits/s | 3,330 ms | of 3,392: 45 opened an older state, 11 hung |
| `lsm-tree` | 132,000 commits/s | 782 ms | of 3,352: 74 wrong answers, 19 crashes |
| Own memtables over RocksDB | 383,000 commits/s | 0.05 ms | as RocksDB |

Copy-on-write B-trees (LMDB, redb) were rejected without a benchmark, because each scrambled key
rewrites a page.

So the memtables, snapshots, staged imports, merged reads and a checksummed manifest were ours in any
case. RocksDB would have supplied the file format, the block cache and compaction.

## Reasons for our own store

- **Fault injection.** Power loss, torn writes and bit flips are injected through one file system
  trait. RocksDB does its own I/O on its own threads, and replacing its file layer needs C++. The
  checkpoint, half of recovery, would have been outside those tests.
- **Imports.** A staged import that spills is already a run, and its commit adds it to a list.
- **One manifest.** RocksDB's can silently open an older state, so it needed a second one around it.
- **Reads that must not block.** A lookup can return `WouldBlock` and move off the network thread.
  RocksDB's cache-only read tier offers this too, so it decided nothing.
- **Build time.** A clean release build took 37 CPU-minutes for RocksDB (245 s with 10 jobs) and 67
  CPU-seconds for the store with its dependencies (21 s).

The price is about 5,500 lines of new storage code, without RocksDB's years in production.

## Measurement

Commit `b8a62bf` adds `benchmarks/store-comparison`, and `d6ce44e` removes it. Both stores get the
same 2 million shipments and 4 million scan commits (Zipf 0.8, incompressible values) through the same
memtables. Every 200,000 commits they flush, then compact until idle. Reads run on one thread after
three of those checkpoints, with empty memtables and the files in the page cache. **All runs returned
the same digest of all answers.**

RocksDB 11.12 has one column family per table, 10-bit Bloom filters, a prefix filter on events, the
hyper clock cache, pinned gets and mimalloc. It reads each file back before ingestion, because
`SstFileWriter` evicts it. Universal compaction starts at 8 runs. Neither side is built for the
native CPU. "Partitioned" keeps indexes and filters in the block cache, which 2 TB would require.

Process CPU in µs, median (worst) of 3 rounds. Two variants ran at a time on a 32-vCPU VM that was
**heavily oversubscribed** (load average 32 to 163), so trust the ratios more than the values. The
store is at `70b0960`.

| 2 GiB block cache | Waybill | RocksDB leveled | RocksDB universal | Leveled, partitioned, LZ4 |
|---|---|---|---|---|
| Flush and compaction per commit | **2.7** (2.8) | 6.3 (6.6) | 3.8 (3.9) | 7.8 (9.2) |
| Bytes written per commit | 940 | 993 | **680** | 947 |
| Final size, MiB | 1,791 | 1,605 | 1,653 | **1,554** |
| Shipment lookup, hit | **4.7** (5.3) | 8.0 (8.0) | 9.1 (9.2) | 12 (15) |
| Event lookup, miss | **0.76** (0.78) | 2.0 (2.2) | 3.2 (3.8) | 5.6 (6.3) |
| Commit id lookup, miss | **1.2** (1.3) | 1.4 (1.6) | 3.2 (3.7) | 2.6 (4.3) |
| Tracking read, Zipf 0.99 | **12** (13) | 34 (36) | 47 (48) | 35 (52) |
| Tracking read, uniform | **12** (13) | 24 (24) | 28 (29) | 28 (38) |
| Open and first read, elapsed ms | **4** (6) | 38 (55) | 42 (47) | 33 (33) |

| 128 MiB block cache | Waybill | RocksDB leveled, partitioned |
|---|---|---|
| Flush and compaction per commit | 3.0 (3.1) | 6.2 (7.0) |
| Shipment hit | 4.0 (4.5) | 9.2 (11) |
| Event miss / commit id miss | 1.1 (1.2) / 1.9 (2.1) | 3.6 (5.5) / 2.6 (3.4) |
| Tracking read, Zipf / uniform | 12 (15) / 9.7 (12) | 45 (47) / 37 (44) |

A tracking read is one get and a reverse prefix scan of 10 rows. Reverse iteration is RocksDB's slow
direction: the prototype read 15 to 60% faster with inverted ids and forward scans. The database lets
clients choose their keys, so it cannot rely on that.

### Where RocksDB wins

- **Bytes written.** Universal compaction wrote 28% less, while keeping up to 7 runs per table against
  our 5. Our tiered policy wrote barely less than leveled compaction at this size.
- **Space.** RocksDB's files were 8 to 13% smaller. With 6 million commits, leveled compaction had just
  merged and needed 1,807 MiB against our 2,400, but had written 1,420 bytes per commit against 1,006
  (one run, store at `9dcb666`). Compressible values would widen RocksDB's lead.
- **Commit id misses, at first.** That longer run took 2.1 µs against 1.6. We had 6 to 9 runs and probed
  their filters one after another, at one memory access of over 200 ns each.

### After the fixes

The store then began to prefetch all filters of a lookup and to skip runs by their greatest key suffix
(`89db01d`), and made its file search cheaper (`81407ad`, `e3cc396`). These were measured together. Three
more rounds at `f372f05`, each beside a RocksDB run:

| Round, load average | Flush and compaction | Hit | Event miss | Id miss | Tracking, Zipf | Tracking, uniform |
|---|---|---|---|---|---|---|
| Waybill 1, 180 | 3.5 | 12.5 | 0.10 | 1.09 | 21 | 258 |
| RocksDB leveled 1 | 6.3 | 18.9 | 2.17 | 1.91 | 46 | 33 |
| Waybill 2, 97 | 2.3 | 2.4 | 0.06 | 0.28 | 6.9 | 7.6 |
| RocksDB leveled 2 | 5.1 | 5.9 | 1.27 | 0.92 | 28 | 15 |
| Waybill 3, 96 | 2.5 | 2.8 | 0.11 | 0.49 | 6.3 | 6.7 |
| RocksDB leveled 3 | 5.6 | 6.8 | 2.22 | 1.45 | 32 | 19 |

The 258 µs in round 1 is unexplained. The other rounds perform exactly the same reads, so it came from
the machine, perhaps from page faults as the block cache grew. It was not profiled. The event miss
benefits from ascending event ids, which exceed every run's greatest suffix.

## Decision

Keep our own store. Against leveled RocksDB it takes less than half the CPU per commit for
checkpoints, and a half to a quarter for tracking reads. Against universal compaction the checkpoint
saving is only about 30%, and RocksDB writes less.

The comparison says nothing about data that exceeds memory, write amplification at 2 TB, many
concurrent readers, or latency during compaction. RocksDB has many more tuning options than these.

## Costs of the store by itself

CPU time on one thread of a 32-core AMD EPYC VM that was running other jobs, as the range of three
runs. The load is 1 million imported shipments and 3.5 million commits of four rows, with one checked
tracking read per ten commits.

```sh
cargo run --release -p waybill-store --example ledger -- --directory DIR --commit-count 3500000
```

| Operation | CPU |
|---|---|
| Write and publish, per commit | 1.6 to 1.7 µs |
| Flush, per commit | 0.6 µs |
| Compaction, per commit (write amplification 1.6) | 0.5 µs |
| Lookup of a shipment to update | 1.4 to 1.5 µs |
| Tracking read: lookup, and scan of 10 events | 4.6 to 4.7 µs |

For 2 TB of scattered inserts in flushes of 70 to 200 MB, a simulation of the size rule gives a write amplification of 3.0 to 3.8, with
30 to 32 runs on average and 63 at most. A pause after every flush raises it to 7.1, and cold scans can raise it further: `cargo test -p waybill-store --lib tiering -- --nocapture`.
The example `scale` times 8,850 files and 500,000 range tombstones.
