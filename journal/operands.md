# Operands

## Problem

An update of four integers logged, shipped, flushed and merged a 161-byte text column again. An import could only replace whole
rows, so it erased concurrent updates. Replay may not read the old row, and a read must not pay for each update.

## Options

| Option | Assessment |
|---|---|
| Column groups | Only a stand-in was timed, in which the generator used two tables: 337 bytes of log, and 0 to 25% more CPU per read. Something must choose the groups, and they cannot express insert-if-absent |
| A plain patch per update | Not built. A cold read would visit every run that holds an update of the row |
| Blind operands for imports | In use. Memtables fold them on insert, and reads and merges in layer order |
| **A patch that is cumulative against a base row** (c2c0204) | A lookup reads the newest patch and the base, and skips the runs between them by their lowest version |

A patch must save 64 bytes and half of the row. A hash of the row's version makes some updates log the whole row anyway, so that the base of a hot
row is in the memtable. Those add half of the patches' bytes.

## Measurements

A primary and a follower on a machine with a load average of about 100, one 10 s run each, over 200,000 rows. Bytes repeat; CPU times vary by a fifth.

| Load | Follower's log per commit, before | After | Primary's CPU per commit, µs | Follower's CPU per read, µs |
|---|--:|--:|---|---|
| Ledger, 40,000/s | 488 | 338 | 30.5, then 33.8 | |
| Ledger, `--rows varied` | 490 | 350 | 38.5, then 41.8 | |
| `--shape hot-column`, 20,000/s | 1,169 | 117 | 74, then 53 | 39, then 31 |
| `--shape any-column` | 1,168 | 358 | 60, then 53 | 34, then 33 |
| `--shape replace` | 1,171 | 1,160 | 44, then 43 | 30, then 30 |

The estimate for the ledger was 325. It had neither the base version nor the renewals. The primary's CPU time rose by 3 µs in both ledger
pairs, of which the sequencer had 0.3; the runs are too few to attribute the rest. With a different column each time, a patch grows until it is half of the row, and the next update logs a new base.

## Failures and wrong guesses

- Patches were written in 903cdcd and removed in 88782a9, because one seed of the simulation no longer converged. Shorter frames had only changed the schedule:
  the wait for a destroyed clone occurred without them, too.
- An operand may not precede a range delete of its own commit: the memtable has already folded it into the deleted row. The store's
  model test found this. The engine logs range deletes first.
- The lowest version of a run must count overwritten entries. Otherwise a lookup skips the run in which the base was folded.
- A stored row ends in a trailer that lists its patched columns. One path logged a row with it, which broke the feed (ad170da).

## Other shapes and a merging import (d21dc62)

A primary, a follower and the generator on one VM with 8 cores: 20,000 commits/s and 30,000 reads/s over 200,000 rows of 1 KiB, three alternating runs of 20 s. The follower's time includes its replay.
The disk's speed varied, and a faster disk means smaller groups and more CPU time.

| Shape | Primary, µs per commit: 2bc7889 | Now | Follower, µs per read: 2bc7889 | Now | Follower's log per commit, from 1,170 bytes |
|---|---|---|---|---|--:|
| `hot-column` | 64, 96, 79 | 76, 93, 78 | 25, 30, 27 | 28, 30, 28 | 47 |
| `any-column` | 91, 52, 96 | 75, 83, 94 | 29, 23, 30 | 28, 30, 32 | 247 |
| `replace` | 75, 78, 68 | 87, 95, 68 | 28, 28, 26 | 31, 34, 29 | 785 |

`replace` took about 13% more CPU time. A profile showed FSST first, which led to [a higher threshold](table-compression.md#a-higher-threshold), and then the packing of the log, which remains.

A merging import of 200 MB beside 40,000 commits/s and 150,000 reads/s, with five nodes on one VM of 32 cores, took 2.1 s. Commit p99 was 6.6 ms, read p99 1.9 ms, the slowest commit 12 ms and the lag 16 ms, in one run.
That run was cut off before its final audit. The same load on 16 cores and a shared disk passed the audit, with a commit p99 of 12.8 ms during the import.
One with a single follower on a busy VM also passed it, at 165 ms.
