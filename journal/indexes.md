# Secondary indexes

## The problem

In a trial as a carrier's ledger, six questions needed six derived tables, and every writer had to maintain them. An import, a backfill or an expiry broke them silently.
An index must know the old row to delete its entry. But imports, range deletes and expiry are fast because they read no row, and replay must read none.

## Layout

An index is a hidden table of the store. Its key is the order-preserving values, then the row's key. The primary logs entries as records of the commit, so followers,
seeds, repairs and backups need no new logic. A table without an index takes none of these paths.

## Who deletes an old entry?

| Policy | Commits | Imports, range deletes, expiry | Reads |
|---|---|---|---|
| Eager | Read the old row | Read every old row | Trust entries |
| Validated | Only add | Only add | Compare each entry with its row |
| Hybrid, chosen | Read the old row | Only add | Compare |

Both alternatives are in f81c053, "Try purely validated and purely eager index entries", with their script; a4be6eb reverts it.
The table has two indexes. Each cell is the range of three runs on a busy machine, so only large ratios mean something.

| 1,000,000 `PUT`s on 20,000 rows | Hybrid | Validated |
|---|--:|--:|
| Server CPU time for the writes, s | 7.5 to 8.2 | 5.2 to 6.6 |
| Count of one status, ms | 3.5 to 9.4 | 16 to 33 |
| The 10 oldest rows, ms | 11 to 13 | 198 to 380 |
| Sweep afterwards, s | None | 15 to 23 |

| An import that replaces 500,000 rows | Hybrid | Eager |
|---|--:|--:|
| Server CPU time for the import, s | 1.9 to 2.5 | 3.3 to 4.0 |
| Count of one status, ms | 104 to 278 | 67 to 144 |
| The 10 oldest rows before the sweep, ms | 260 to 476 | 0.6 to 2.4 |
| Count after the sweep, ms | 18 to 37 | 9 to 12 |

Validated writes are about 30% cheaper, but on hot rows the index grows with the writes, and a queue-like read is 20 times slower. Eager imports cost 75% more with all rows
in memory, which is their best case. They are also not exact: a commit between a part and the import's commit changes the old row. The hybrid pays with slow reads
at the head of a replaced range until the sweep has passed it, about 10 s here.

Even the hybrid needs 11 ms for the oldest rows of a hot index. The likely cause is the tombstones before them, which only a merge removes. I did not profile it.

## A logged sweep instead of a compaction filter

The first design dropped stale entries in merges. I did not build it, because:

- Nodes merge independently, so their indexes would differ, and no node could know that none is stale. A sweep's result is logged, and a `COUNT` on an exact index reads no row.
- Each test is a random read inside a merge, which delays merges, and in the end commits.
- The store would have to know rows, and the row cache assumes that merges change nothing.

The price is log volume and LSNs for the deletes. To spare the disk after a large expiry, the sweep samples one in 32 cold rows, and the index then stays inexact.

**The sweep's position was first kept in memory.** A simulated cluster with an election every 3 s never finished one. With the position in the log it was still too slow,
because one step was pending at a time. Now up to 8 indexes are maintained at once. Builds use the same logged steps, which is why they survive crashes and failovers.

## Against PostgreSQL

`benchmarks/peers/indexes.py` runs both with four indexes and a sync for each commit. This is one round on a machine with two to three runnable threads per core, with a
load generator that limited Waybill, and before the order index became unique. The answers were equal.

| | Waybill | PostgreSQL 18 |
|---|--:|--:|
| Parcel scans per second | 51,235 | 13,072 |
| The same from 16 Python threads | 1,655 | 1,786 |
| Manifest import beside scans, s | 11.3 | 19.9 |
| Building the indexes, s | 8.9 | 3.1 |
| One order, ms | 0.29, then 0.26 | 0.18 |
| A small customer, ms | 4.1, then 0.93 | 2.2 |
| A customer with 47,560 rows, ms | 1,081, then 507 | 292 |
| A depot and status, ms | 5.6, then 2.8 | 1.25 |
| Count of stuck parcels, ms | 7.5, then 4.5 | 2.8 |
| Counts of all depots, ms | 141, then 81 to 107 | 72 |

The second figures are from a later run of Waybill alone, with [`TUPLES`](queries.md#large-answers-are-bound-by-the-client) and a tighter loop for counts.
Most questions are still slower. The ratio of the writes needs a quiet machine: PostgreSQL reached 20,627 scans per second in a short run on 20,000 rows.

## Unique indexes

The key is the values alone, and the entry holds the row's key. The sequencer looks up the owner and validates it against its row, so a stale entry never causes a conflict.
The prefetch loads both beforehand. The simulation found that it read the outdated effects of an earlier speculative execution.

| Imports into a table with a unique index | Verdict |
|---|---|
| Refuse them | Built first. It excludes the manifest, which is where duplicates come from |
| Check all entries at the commit | Stalls every commit for seconds |
| Look each part up as it arrives, and guard its values until the commit | Chosen, on the guards of [imported inserts](conditional-imports.md#fail) |

A guard holds two hashes for an entry: of its values, and of its values with its row. If only the first matches, another row has the values. So a repeated import of the same
rows passes, and no key is stored. The check is conservative: an import cannot move a value from one row to another, and its size is limited by the memory for hashes.

## The questions beside PostgreSQL, again

One round of `benchmarks/peers/indexes.py` on a machine with two runnable threads per core, in ms. "Received" ends when the bytes have arrived, before the client decodes them.

| Question | Waybill | PostgreSQL | Waybill, received | PostgreSQL, received |
|---|--:|--:|--:|--:|
| One order | 0.15 | 0.13 | 0.07 | 0.18 to 0.52 |
| A small customer | 0.97 | 1.43 | 0.18 | 1.02 |
| A depot and status | 1.44 | 1.95 to 6.18 | 0.31 | 1.12 to 2.31 |
| A customer with 47,560 rows | **511** | 179 | 49 | 119 |
| Count of stuck parcels | 4.5 | 7.5 | | |
| Counts of all depots | **156** | 115 | | |

So the node answers each question for rows faster. **The large answer stays slower from Python,** which builds a dataclass and a `Row` for each row where psycopg returns tuples from C. Decoding it took 292 ms in isolation,
of which 63 were `hiredis` and 121 the garbage collector. Pausing the collector inside a library was rejected.

A count decoded and merged every key, at about 120 ns each. While one run supplies the rows, it now reads only the record headers of a block, up to the next key of another layer. Two nodes with a million rows, in two rounds each:

| | Before | After |
|---|---|---|
| Stuck parcels, after a checkpoint and 7 s without writes | 7.2, 5.4 | 0.57, 0.96 |
| All depots, the same | 130, 117 | 24, 19 |
| Stuck parcels, directly after the index builds | 5.5, 4.6 | 5.7, 6.9 |
| All depots, the same | 122, 114 | 128, 118 |

Entries in memtables, or spread evenly over several runs, gain nothing. The comparison asks directly after the builds, while PostgreSQL gets a `VACUUM` first, so its counts of all depots are still slower there.

## Three rounds on a dedicated machine

Since then, a count skips through memtables too, and Python decodes `PACKED` replies. A build starts at once and takes larger steps while no commit arrives, and the clients poll for its end more often.
These are medians of three rounds of `benchmarks/peers/indexes.py` at d8f7b8b0, on 32 cores. In the third round both systems were up to twice as slow. Questions are in ms, from Python with dataclasses on both sides.

| | Waybill | PostgreSQL | Rounds in which Waybill was slower |
|---|--:|--:|--:|
| Building the indexes, s | 1.95 | 2.33 | 0 |
| One order | **0.15** | 0.13 | 2 |
| A small customer | 0.80 | 1.25 | 0 |
| A depot and status | **1.67** | 1.22 | 1 |
| A customer with 47,560 rows | 236 | 251 | 2 |
| The same as plain values | 151 | 188 | 1 |
| The same, received | 43 | 70 | 0 |
| The same through `redis-cli` and `psql` | **371** | 173 | 3 |
| Count of stuck parcels | 2.22 | 2.65 | 0 |
| Counts of all depots | 47 | 60 | 1 |

The other three questions for rows were faster through `redis-cli` in each round. Only the first round had writes: 127,590 scans/s against 16,630, and an import of 3.05 s against 16.27.
After them, one order (0.15 against 0.14), the small customer (1.83 against 1.36) and the large one (531 against 469) were slower, and the other three questions faster.

**The ledger load with two indexes misses its pass mark.** With `DISTURBANCE=index-build`, five nodes on one disk and 40,000 commits/s for 20 s, no window of three runs passed, and the third index was not built by the end.

| Steal | p50, ms | p99, ms | Primary's CPU time per commit, µs | Rows built |
|--:|--:|--:|--:|--:|
| 0.1% | 4.5 | 15.1 | 100 | 736,256 |
| 4.9% | 6.1 | 22.0 | 94 | 680,960 |
| 23.9% | 19.0 | 58.3 | 86 | 110,592 |

No run without the build or without indexes was made on that host, so the cause is not isolated.

Later runs of 30 s, with the worst window's p99 in ms, the steal time, and the time of the third build:

| Layout | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A primary with its own disk, d837e66c | **12.9** (0.2%); 11.4 s | 7.3 (0%); 6.6 s | 7.7 (0%); 7.6 s |
| Five nodes on one disk, 7614a671 | **29.0** (15%); unfinished | **21.2** (4%); unfinished | **37.2** (1%); 26.4 s |

On one disk the nodes wrote 5.3 to 6.0 kB per commit, import included. In the quietest run the slowest 1% spent 59 of 77 ms in the primary's syncs, beside flushes of all voters. The primary's profile is flat: no function of ours has over 2.1%.
