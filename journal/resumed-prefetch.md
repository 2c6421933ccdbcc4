# A cold prefetch that resumes

## Problem

In the first run of the peak hour, the primary's ring threads took 2.2 cores, and their profile was that of lookups. Each round of disk reads repeated the whole prefetch of a batch: all its rows, and the CPU prefetches of all its ids.
A batch is whatever a connection has sent since its last one. So under overload it grows to 16 commits, nearly each batch is cold, and each commit costs a multiple just when CPU time is short.

## Options

| Option | Verdict |
|---|---|
| Repeat only the missed lookups until they succeed, and then all once more | Not built. It needs no old view, but looks each row up twice, and the second miss admits every row to the row cache |
| Submit the commits before the first cold one | Not built. It saves half of one pass at best |
| **Keep the view and the rows that were found** | Chosen |

The kept view makes the sequencer retain all later writes. So a prefetch starts over once its view is older than one frame per 4 KiB of that budget, and releases its rows before it queues for a permit or a blocking thread.
That would cost two passes in exactly the overload that matters. So while the 512 permits are taken, a batch of four commits or more waits for one before its first pass. Smaller batches still try the caches first.

## Result

A lone primary on 8 cores of a busy machine, 5 million shipments in a cgroup of 640 MiB, `--mix recent`, and a closed loop of 3,000 connections with 6 commits each. Runs of 6 to 8 s.
The disk reads per commit varied by 70% between runs of one binary, and the rate followed them, so the runs are sorted by that.

| Build | Bytes read per commit | Thousand commits/s | Ring threads, µs | I/O threads, µs |
|---|--:|--:|--:|--:|
| Before | 876; 1,070; 1,257 | 222, 217, 186 | 6.5, 6.7, 10.3 | 18.6, 17.2, 20.1 |
| Resumed | 901; 1,545 | 228, 177 | 5.7, 9.4 | 18.0, 21.1 |
| **Also the permit first** | 1,088; 1,439; 1,462 | 191, 194, 201 | 7.5, 6.8, 7.8 | 22.1, 19.9, 20.4 |

**A gain in throughput is not shown.** Per byte read, the ring threads take about a quarter less. This load needs few rounds, because its indexes are pinned, and it is bound by the disk at about 60,000 reads/s.

**Wrong guesses.** That the single pass had raised the disk reads, by no longer admitting each row to the cache: admitting every miss gave 1,133 and 1,432 bytes per commit.
And that a further prefetch stage for the filters of many runs would help, because 41% of `find_candidates` is one load: a lookup in the store's ledger example took 2.9 and 3.0 µs with it, against 2.8 and 2.7.

## Connections that starved

In the second run of the hour, the slowest commit took up to 88 s while the p99 was 2 to 8 s. The queue for permits is fair. But the load above showed the same, with 16 commits per connection, also before this change, and only while the load thread was busy.

With 48,000 commits in flight, some prefetches outlive the recent writes. Their batches then enter the backlog of large commits, which has one turn per replay of the previous turn. All later batches of that client queue there too,
so a busy client never left. Now a turn of under 64 KiB does not wait for replay, and a client gets one turn for each of its queued batches in a row. The limit on the age of a resumed view was halved with that.

| Two alternating runs of 10 s | p50, ms | p99, s | Slowest, s | Thousand commits/s |
|---|---|---|---|---|
| Before | 161, 166 | 5.0, 4.6 | 14.7, 15.0 | 182, 181 |
| After | 205, 198 | 0.7, 1.3 | 1.4, 5.0 | 194, 182 |

The turns are still serial, and their disk reads block. Returning an outdated batch to its connection for a parallel prefetch would remove the rest, and is not built. The hour was not run again with this.
