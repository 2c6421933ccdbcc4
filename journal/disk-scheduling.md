# Scheduling the disk around the log

## Problem

The baseline left half of the CPU idle, yet its commit p99 was 41 to 74 ms at 40,000 commits/s and
up to 5.5 s at 150,000. The roofline had predicted a CPU limit, from 3 GB/s and 14,000 syncs/s. Five
nodes wrote only 1 GB/s.

## What the disk really is

A small C program timed a 128 KiB direct write plus `fdatasync` beside five bulk writers, for 1.5 s
per row, on two idle VMs of the same kind (ext4 without a journal, mounted with `discard`).

| Beside the log | Sync p50, µs | p99, µs | Bulk MB/s |
|---|---|---|---|
| Nothing, overwritten blocks | 156, 178 | 797, 353 | |
| Nothing, `fallocate`d blocks | 337, 336 | 1,435, 520 | |
| Direct, 256 KiB requests | 1,298, 1,144 | 3,500, 2,237 | 2,064, 2,357 |
| Direct, 1 MiB requests | 3,483, 3,521 | 6,836, 4,326 | 3,972, 4,296 |
| Direct, 4 MiB requests | 13,148, 12,295 | 23,612, 16,911 | 3,871, 4,591 |
| Direct, 1 MiB, each 128 MB file then removed | 3,713, 3,518 | 36,611, 24,209 | 2,826, 3,113 |
| Direct, 1 MiB, paced to 1 GB/s | 200, 175 | 2,712, 1,807 | 998, 1,003 |

1. The device is one first come, first served queue: about 50 µs per request plus 0.2 µs per kB. A
   commit makes four to six requests in a row, and each waits behind everything outstanding.
2. Removing a file blocks the queue for as long as writing it did.
3. A sync in unwritten extents takes twice the requests.

A longer test found a fourth fact, which no short one shows. Writing one new 30 GB file with `fio`
ran at 1.6 to 2.1 GB/s for 14 s, and then at **330 to 460 MB/s**. Overwriting 2 GB right afterwards
still ran at 1.3 to 1.6 GB/s. The 3 GB/s is evidently a host cache of about 25 GB. Five nodes write at
least 4.4 kB per commit (500 bytes of log and 370 of flush each), so on this one disk the roofline for
new data is about **90,000 commits/s sustained**, before compaction and imports. Higher rates last
only while the cache does, or while their writes overwrite cached blocks.

## Changes

| Change | Commit | Why |
|---|---|---|
| Bulk I/O in 512 KiB requests, one at a time per node, each followed by an idle time | 02d79db | Fact 1. The idle time is a multiple of the request's own duration, so nodes that share a disk back off together without talking |
| Followers sync every 10 ms | 02d79db, d68eab9 | Four followers' syncs alone can fill the queue (`log-io.md`) |
| Obsolete table files are overwritten; other space is freed 2 MiB at a time | 02d79db, 88b3cbb | Facts 2 and 4 |
| The primary zero-fills new segments | 02d79db | Fact 3. `log-io.md` rejected this for all five nodes; for one it costs a fifth |
| A follower keeps 256 MiB of log until somebody reads it | 02d79db | Fact 4: its segments are recycled within seconds, where 4 GiB on five nodes filled the cache |
| Flushes get most of the turns | 62aac0e | See the second wrong guess |
| Imports yield to commits | 9556deb | The import set the p99 of its window |

## What each change gained alone

**These are single 20 s runs, and the host is shared.** The same build at 150,000 commits/s gave a
worst-window p99 from 35 ms to 1.9 s, in step with the time that the VM waited for its host. Only the
first two rows are clearly outside that noise. `docs/performance.md` has repeated runs of the sum.

| Variant, at 150,000 commits/s with an import | Commit p99 of the two windows, ms | Other |
|---|---|---|
| Table files removed in place of overwritten | 282, 1,888 | Fell to 124,000 commits/s; 21.6 GB discarded against 17.3-17.9 |
| Idle ratio 2, flushes without priority | 280, 510; 79, 136; 219, 39 | Store pressure reached 0.86 to 1.16 |
| Idle ratio 1, merge ratio 5.5 | 10.6, 51 | Pressure 0.23 |
| Idle ratio 1, flushes first, merge ratio 5.5 | 11.1, 277 | The second window began at about 20 GB written |
| The allocator never returns memory, merge ratio 5.5 | 17, 20 | Rejected: it defeats the memory limit |

At 200,000 commits/s every variant fell behind: no pacing, no zero-filling, 15 and 20 ms between a
follower's syncs, CPU lists, and 256 MiB of retention on the primary.

## Wrong guesses

- **A slower import would fix p99** (9556deb). At 40,000 commits/s the import went from 1.3-1.6 s to 2.1-2.2 s
  and p99 from 6.2-7.8 to 4.6-6.8 ms, but the slowest commit from 27-39 to 33-61 ms, and the ledger load at
  60,000 still passes one run in three. Other commits lie between the two builds. Stalls of 30 ms and more
  have another cause, which we have not found.
- **Pacing alone would do it.** The first paced build was slower than the unpaced one at 200,000
  commits/s (146,000 and 93,000 against 199,000 and 125,000 in its two windows), and even 100,000/s
  collapsed in the second window. That led to fact 4.
- **Under pressure, turn pacing off.** All five nodes reach pressure in the same second, after an
  import, and then had 35 requests in the queue. Now the pause shrinks but the limit of one request stays.
  Also, compaction and zero-filling had five of seven turns, and starved the flush that relieves the pressure.
- **Merge less eagerly** (5a41acf, reverted in ffb6302). A ratio of 5.5 cut compaction CPU by up to 36% but
  the cluster's writes by only 5 to 7%, and it allows 26 runs in place of 17 at 2 TB.

## Not built

- **Compression** of the log. [Stream compression](stream-compression.md) has the ratios and the CPU cost.
- **Leaving values in the log** and flushing only keys would remove most of the 370 bytes per commit.
  It is the one remaining step that moves the roofline much, and it would make truncation depend on
  garbage collection.
- **The kernel's idle I/O class.** From our reading of `mq-deadline`, it dispatches idle requests only while no other
  is in flight, and a loaded primary always has one.
