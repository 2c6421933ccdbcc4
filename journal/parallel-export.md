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

The default is 4 because the node serves other clients. The effect on their latency was not measured.
