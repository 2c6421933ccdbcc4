# Request shapes

## Problem

Everything had been tuned on the ledger load. `crates/bench/examples/shapes` times about 60 other
shapes against a real server, checks the answers, and meanwhile sends small reads and commits on other
connections:

    cargo build --release && cargo run --release --example shapes [GROUP ...]

All figures are the server's CPU time, from a 32-core VM with a load average of 20 to 60. The same
binary varied by up to 2 times between runs, so only the large effects below are established. Most have
two runs before and two after, not three; the second pair ran side by side. Each change affects its own
shapes only, so the rows also say what it gained alone.

## What the first table showed (073c932)

The expected cost is that of the nearest ordinary shape: 1 to 4 µs per written row, about 8 µs for a
scan of 10 rows, and 2 µs per pipelined `GET`.

| Shape | Before, µs | After, µs | Change |
|---|---|---|---|
| Scan past 100,000 `DELETE`s in the memtable | 11,005, 10,108 | 33, 20 | Gaps |
| The same, in files | 11,585, 7,354 | 17, 9 | Gaps |
| Scan past a `DELETERANGE` of 100,000 rows of its own memtable | 5,288, 5,214 | 14, 6 | Seek in the same layer |
| Queue with `DELETE`, per row, in its first second | 24, and growing | 8 | Gaps |
| Queue with `DELETERANGE`, likewise | 26, and growing | 8 | Seek in the same layer |
| 3,000 `DELETERANGE`s in a commit, per range | 32, 23 | 9, 8 | Sort the commit's rows |
| `PUT` of 1,000 shuffled columns | 2,535, 1,798 | 442, 451 | Hash and sort the columns |
| `INCR` of the last of 1,000 columns | 86, 79 | 38, 69 | Copy unchanged columns |
| 32 clients that read no replies, in all | 3,540,000, 3,050,000 | 384,000 | Defer their requests |
| `GET` beside those clients | 7.7, 7.8 | 1.8 | The same |
| Scan of 3,000 rows, per row | 0.62, 0.50 | 0.35 | Leave the I/O thread early |
| Slowest read beside commits of 3,000 `UPDATE`s | 11 ms | 3 ms | Prefetch on a blocking thread |

Keys (binary, sequential, 1 kB of common prefix), one hot row, conflicts, resent ids, imports that
overwrite or have tiny rows, `MINLSN`, snapshots and bursts after idleness were as expected.

## Deleted rows (156ca32)

A scan stepped over every tombstone, at about 100 ns each, and the next scan did it again. A queue was
therefore quadratic until a checkpoint and a merge removed its tombstones. Options:

- **Flush and merge when scans skip much.** Not built. It trades skipped entries for checkpoints, and a
  queue still pays for all deletions since the last one.
- **Let the writer join adjacent deletions.** Impossible: it performs no I/O, so it cannot know that no
  older layer has a row between two deleted keys.
- **Cache empty ranges for readers.** Not built. Every write would have to invalidate them, and a write
  can race with the scan that found the range.
- **Chosen: the scan reports the gap, and the writer inserts a range tombstone.** That changes no row, so
  it needs no log record, and each node does it independently. It needs no invalidation, as later writes
  are above it. It survives flushes and restarts.

The race is closed by the writer. It accepts a report only if all writes since the scan's view are in
the active layer, and if that layer has no row in the range. The check passes each tombstone once more,
in steps of at most 4,096. A report needs 48 deleted entries and omits the first 12, so that scattered
deletions copy no key. These thresholds were not varied.

A range tombstone alone did not help in its own memtable, which can have newer rows in the range: the
scan had to visit every hidden entry. Now each fragment has a flag that the writer sets at the first
such row. Splitting the fragment around the row would keep the seek, but reloading a cleared table would
then create two fragments per row. A flagged fragment that slows scans is repaired by their gap reports.
The flag costs one search of the fragments per written row, only in memtables that have any.

The first scans still pay in full, for up to 250 ms on a node without commits. That is why the memtable
row above is twice the row for files, which ran second.

## Quadratic loops (d281928)

- Each `DELETERANGE` compared its range with every row of the commit, so 3,000 of them held the
  sequencer for 75 to 100 ms. The first one now sorts the rows.
- A column out of order was found by a linear search and placed by an insertion sort. Tables of over 16
  columns now have a hash map.
- An update decoded and encoded every column. It now copies the bytes between the changed ones.

## Clients that stop reading (9904545)

A connection may have 32 MiB of unsent replies, because some clients send a whole pipeline before they
read. Sixteen stalled clients thus exhausted the connection budget, which limits every other connection
to one request at a time. A lower limit would deadlock those pipelines. So a connection with a full
socket now buffers up to 256 KiB of requests first, which are far smaller than their replies, and only
then executes more. A client that sends more than that can still reach the old limit.

## Heavy requests on the I/O thread

An I/O thread shares its time among many connections, and three cases used too much of it:

| Case | Before | Now |
|---|---|---|
| Commit with thousands of lookups | Prefetched inline, up to 20,000 arguments | Blocking thread from 1,025 lookups |
| Long scan | 256 KiB encoded, discarded and encoded again | Abandoned after 128 rows if its `LIMIT` predicts that |
| Large row in the page cache | Copied and verified inline, up to 4 MiB | Blocking thread above 128 KiB |

## The second pass

Three shapes with hundreds of new connections delayed the probes by 14 to 98 ms. **Wrong guess:** that they had three causes, such as waking every `MINLSN`
waiter at each commit. They had one. The kernel doubles a process's descriptor table on demand, and waits for an RCU grace period each time if the process has
threads. The probes connected last, and waited behind those `accept`s. The server now grows the table before it starts a thread.

Alternating runs on an idle VM; the time ran out before the third run of the new build.

| Shape | Figure | Before | After | Change |
|---|---|---|---|---|
| Commits on 3,000 connections | Slowest probe read, ms | 98, 69, 56 | 1.1, 1.8 | Descriptor table (f95b180) |
| 256 `GET`s that wait for their `MINLSN` | The same | 17, 30, 14 | 1.2, 0.9 | The same |
| 256 imports at once | The same | 30, 16, 16 | 1.9, 1.7 | The same |
| The same | Thousand parts/s | 53, 56, 65 | 81, 68 | Sum the stagings only when a bound exceeds the budget (9bf9fe5); includes the above |
| One small `DELETERANGE` per commit | Thousand/s | 192, 164, 164 | 221, 223 | Heads in the tree, and one reference count per fragment (ef7c3d9) |
| 3,000 per commit | Thousand/s | 137, 114, 117 | 168, 136 | The same |

Inserting an overlapping range with one search in place of seven (e7b6f73) then gave 179,000 ranges/s in commits of 3,000, and 218,000 alone (one run).
That run also gave only 55,000 parts/s for the 256 imports, so their gain is not established; the apply thread's share of them fell from 25 to 11% in every run.

A first version of the heads derived the order of the tree's elements from all fields. The model test failed at once: the tree keeps removed elements as separators.

Repeated queries now hit the [result cache](read-path.md#the-result-cache), so the scans past deleted rows give each request its own upper bound.

## Left as it is

| Shape | Cost | Cause |
|---|---|---|
| Checkpoint after writes to 4,000 tables | 4 to 8 s, in the background | One file and one sync per table |
| `TABLE.CREATE` among 4,000 tables | 1 ms, against 0.3 ms for a lone commit | The catalog is copied |
| Scattered `DELETERANGE`s | About 4 µs each on the apply thread, and 16 ms for a commit of 3,000 | Searches and path copies in the persistent tree |
| `GET`s on 3,000 connections | 15 to 26 ms, also for the probes | A closed loop of 750 connections per thread, at 20 µs each; a probe waits its turn |
| `READ` with `MINLSN`, `MAXLAG` or `SNAPSHOT` | About 1 µs more | It is not batched, because a stalled client would pin the batch's view |
| Any request with 1 in flight | 11 to 22 µs per `GET` | Two system calls and a wake-up |
| Idle node, with or without 3,000 connections | 9 to 11 ms per second | Timers: the supervisor wakes 56 times a second, the main thread 27 times, most workers 4 times |
