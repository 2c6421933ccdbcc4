# Restarting at peak load

## Problem

A primary that was killed at peak load committed again after 3.4 to 4.0 s, against 0.6 to 0.8 s for the
baseline and a target of 2 s. Paced flushes leave 300 to 375 MB of log to replay. Verifying it took 0.5 to
0.7 s on one host and 1.6 to 1.8 s on another, and replaying it 2.4 to 3.3 ms per MB.

## Steps

Each row includes the ones above. The hosts differ, so compare only within a column.

| Change | Commit | One host, s | Three other hosts, s |
|---|---|---|---|
| None | | 1.62, 1.76 | 3.6, 3.4, 4.0 |
| Verify on up to 8 threads; remove old table files and fault pages in beside the replay; 4 MiB batches | 9a70a64 | 1.26, 1.44 | |
| Map address space for 64 huge pages at once | 13e56ec | 1.29, 1.42 | 1.51, 3.09, 3.77 |
| A follower paces its bulk I/O also while its log stands still | 5631606 | | 1.23, 1.35, 1.22 |

The last step mattered most. When the primary died, four followers saw an idle log and flushed and merged
without pacing, on the disk from which the primary had to read. 5631606 also changes their checkpoint size,
which we did not time apart.

## Wrong guesses

- **Threads that fault pages in do not help** (`page-faults.md`). Faults were a third of the profile, and a
  test program faulted 512 MiB in 1.9 s on one thread, 0.5 s on four and 0.3 s on eight. But our five threads
  together used one core. Adjacent mappings merge, and we believe that each new 2 MiB mapping waited for the
  faults in the merged one. With bulk mappings they use 2.7 cores. The restart itself gained nothing measurable
  from that step: decoding, and the inserts into the largest table, are the next limit at 2 to 2.5 ms per MB.
- **The scheduler packs those threads onto one core.** A profile by CPU showed them on all ten.

## Not built

Replaying during the verification would save one read of the log, about 0.3 s. No file may change before the
verification ends, so the removal of old table files would no longer overlap the replay.
