# Panics on input from outside

A panic aborts the process. After [one request had aborted any node](bug-duration-overflow.md), a developer (a model) looked for more.

| Input | Examined by | Result |
|---|---|---|
| Requests and their arguments | Reading the parsers and the session; the fuzz targets `resp_requests` and `commands`, which gained `AFTER`, `MERGE`, `PUTIFABSENT`, `CHECKCOLUMNS` and `TABLE.SETLOG` | None |
| Durations | The new target `durations`; a primary and a follower with each of eight options at `1ns` and `1000y`, with overflow checks | None |
| A feed cursor that points into a value which the client wrote | The new target `feed_cursors` | None |
| Sizes and counts in settings | The same nodes, with each option at its maximum | Three, below |
| Peers' messages, frames, segments, manifests | Their fuzz targets, which recompute checksums where contents are parsed | None |
| Table files with recomputed checksums | Reading | [Open](bug-forged-table-files.md) |

All ten targets ran for 240 s each, from 21,000 inputs (`table_files`) to 7.4 million (`resp_requests`). No fuzz target covers
the object names of a backup repository, or the files of `waybill import`.

**Symptoms.** `--io-threads 18446744073709551615` and `--disk-reserve 18446744073709551615B` overflowed, which a release build does silently.
With that `--memory-limit`, the node was still recovering an empty database after a second.

**Fix.** The descriptor plan saturates, a memory limit above 1 PiB is refused, and other sizes count as at most 1 EiB.

**Test.** `settings::largest_counts_and_sizes_overflow_nothing`.
