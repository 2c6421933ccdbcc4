# Writes across 4,000 tables pause commits at the smallest memory limit

**Found by** a review (by a model) of [earlier measurements](store-cliffs.md), with pauses of 0.7 to 3.3 s. It is open.

**Cause.** A checkpoint writes and syncs one file for each changed table. At 512 MiB, 4,000 tables fill the memtables with a few rows each, and the sequencer waits for the flush.

**Attempt to show a broken promise.** One connection sent commits of 200 rows of 1 kB to random tables for 45 s, and waited for each on a follower. One run each, of a development build on a busy machine:

| Memory limit | Rate, MB/s | Slowest commit, s | Highest lag, s |
|---|--:|--:|--:|
| 512 MiB | 0.5 | 0.02 | below 0.01 |
| 512 MiB | 12.8, the most that it could | 0.50 | 0.88 |
| 4 GiB | 5 | 0.02 | 0.01 |

The pauses appeared only at saturation, where they are the back-pressure that keeps memory bounded. Raising that rate needs files that several tables share, which is a new format
for checkpoints, seeds and backups. It was not built.

**Expected failure.** `checkpoints::checkpoint_of_the_same_rows_needs_similar_io_in_many_tables` in the engine: 500 rows take 13 file operations in one table, and 3,506 in 500.

**A suspected regression.** One run had a slowest commit of 2.6 s on `22bc090`, against 0.9 s on `154fe1c`. Four alternating pairs of 400 MB, on an overloaded machine, show the same work
and overlapping pauses. A longer pair before them had pauses of 2.4 s on `154fe1c` and 3.0 s on `22bc090`. No idle machine was available.

| Build | CPU time, s | Slowest commit, s |
|---|---|---|
| `154fe1c` | 93, 97, 106, 97 | 1.4, 1.6, 2.3, 1.7 |
| `22bc090` | 93, 99, 100, 94 | 1.8, 3.2, 1.6, 0.7 |

**Measurements.** `benchmarks/scale/many-tables.py` writes rows of 1 kB over one connection, which limits it to about 43 MB/s. One run each, on tmpfs:

| Tables | `--memory-limit` | MB/s | Slowest commit |
|--:|---|--:|--:|
| 400 | `512MiB` | 42 | 0.07 s |
| 4,000 | `4GiB` | 43 | 0.06 s |
| 4,000 | `512MiB` | 12 | 1.2 s |
