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
for checkpoints, seeds and backups. It was not built. No test shows it, because a test would have to assert a speed.
