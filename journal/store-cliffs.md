# Cliffs of the store

## Problem

A review found inputs within the stated limits that made a node 10 to 100 times slower. The figures are single runs on tmpfs and a busy machine.

| Input | Cause | Change | Before | After |
|---|---|---|---|---|
| Rows of 1 kB over 400 tables, 512 MiB limit | Each flush replaced the view and decoded the catalog, and each merge wrote the manifest. All take time for every table | Up to 256 small flushes or merges share a step | 26 MB/s, stalls of 3.6 s | 69 MB/s, 0.2 s |
| 4,000 tables, 4 GiB | The same, and the scrub searched all files for each next one | It lists them once | 29 MB/s | 67 MB/s |
| 4,000 tables, 512 MiB | The same | The same | 1.9 MB/s | 5.6 MB/s, stalls of 2.5 s |
| 50 imports of one row into each of 4,000 tables | Each spill searched all memtables for the largest. Each tiny memtable became a layer and a file | One search frees an eighth of the budget. A memtable of up to 4 KiB is copied | Commits wait over 30 s; restart 48 s | 1.2 s; 1.6 s |
| 5 imports into 4,000 tables; 512 into 250 | The same | The same | 1.4 s; 5.5 s (the review's) | 45 ms; 11 ms |
| `DELETERANGE` of a prefix and 100 new rows, repeated; `SCAN LIMIT 1` | One new row marked its whole range tombstone, so that scans passed the deleted rows one by one | A new row splits the tombstone | 7.4 ms and growing (the review's) | 0.13 ms |

The "before" of the first and third rows is from the old memory plan, whose memtables at that limit had 19 MB in place of 16.

## What remains

4,000 tables in 16 MB of memtables make files of one or two rows. Batching removed the quadratic part, but only files that several tables share would remove the rest.

Beyond about 140,000 pairs of an open import and a table, empty memtables fill the staging budget, and each spill writes a file with one row. A plain list for the first rows
of a table would avoid that, but is a third kind of layer for the sequencer to read. It was not built.

## Options for the replaced prefix

| Option | Verdict |
|---|---|
| Keep the lowest and highest new key in the tombstone | Helps only if new keys do not interleave with the deleted ones |
| Seal the memtable when scans pass many deleted rows | A file and soon a checkpoint for every few thousand rows |
| **Split the tombstone around each new row** | Works for any keys. It stops at 1 MiB of tombstones, so that a bulk load into a deleted range pays for only 3,000 rows |

**Wrong guess:** that the scans' own reports of deleted spans covered this. They do, but the next `DELETERANGE` replaces those tombstones.
