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
  have other causes: `page-faults.md`, and the host (below).
- **Pacing alone would do it.** The first paced build was slower than the unpaced one at 200,000
  commits/s (146,000 and 93,000 against 199,000 and 125,000 in its two windows), and even 100,000/s
  collapsed in the second window. That led to fact 4.
- **Under pressure, turn pacing off.** All five nodes reach pressure in the same second, after an
  import, and then had 35 requests in the queue. Now the pause shrinks but the limit of one request stays.
  Also, compaction and zero-filling had five of seven turns, and starved the flush that relieves the pressure.
- **Merge less eagerly** (5a41acf, reverted in ffb6302). A ratio of 5.5 cut compaction CPU by up to 36% but
  the cluster's writes by only 5 to 7%, and it allows 26 runs in place of 17 at 2 TB.

## The profile at 100,000 commits/s

A trace of every block request over 18 s, before the changes of the next section. The device was busy
87% of the time. The shares are a least-squares fit of its busy periods.

| Requests | Per second | MB/s | µs each | Share of the time |
|---|---|---|---|---|
| Cache flushes | 3,490 | | 45 | 16% |
| The primary's log and witness | 2,940 | 71 | 51-62 | 17% |
| Inode blocks, for modification times and extents | 1,370 | 6 | 30-58 | 7% |
| The followers' logs and witnesses | 800 | 237 | 302, 42 | 14% |
| Flushes of memtables | 510 | 267 | 250 | 13% |
| Compactions | 380 | 200 | 265 | 10% |
| Zero-filling and discards | 180 | 160 | 293, 481 | 6% |

A commit waits for about six requests in a row: the rest of the previous group, its own write and
flush, the witness's write and flush, and every 4 ms an inode block, which ext4 without a journal
writes even for `fdatasync`. At 60,000 commits/s the medians were 318 µs of waiting, 534 for the group,
133 of waiting, 417 for the witness, 60 of waiting and 228 for the apply step. Each request queues behind
up to nine large ones. With 300 connections and one commit in flight, that latency is the rate: 143,000
commits/s would need a mean of 2.1 ms, and we reach 2.6 to 3.

## Two limits outside the process

**The host stalls every writer.** `benchmarks/probe-disk.py` has the method: one thread, direct 1 MiB
writes, nothing else on the VM.

| Writer | Writes above 5 ms, per second | Slowest, ms |
|---|---|---|
| Overwrites 6 GB at 1,000 MB/s for 60 s | 0 | 4 |
| Appends at 250 MB/s, up to 11.5 GB | 0 | 4 |
| The same, from there to 20 GB | 2 to 6 | 9 to 33 |

Five nodes pass 11 GB after about 15 s at 100,000 commits/s. From 15 to 20 GB on, single syncs took 60 to
250 ms and the cluster fell seconds behind, in 10 of 12 runs of 20 to 40 s at 125,000 commits/s or more. One exception kept
256 MiB of log on the primary and few spare files, and the other had 9 GB memtables. Another host wrote 40 GB at 1.4 GB/s with no drop.

**The host withholds the CPUs.** Every request and every hand-over wakes an idle virtual CPU. Over 18 runs
at 100,000 commits/s, in which the settings hardly mattered, the median commit followed the steal time:

| Steal time per run, s | 2 | 14-23 | 40-56 | 63-110 |
|---|---|---|---|---|
| Commit p50, ms | 2.8 | 4.4-5.2 | 6.7-9.1 | 8.7-13.4 |

## Fewer and smaller requests

| Change | Commit | What it gained alone |
|---|---|---|
| A follower writes its log in 512 KiB requests | 1ff6bd6 | At 125,000 commits/s, p99 145, 21, 25 ms became 21, 19, 15 |
| It syncs every 20 ms on a busy disk | 1ff6bd6 | On top of that: 16, 16, 13 ms, with less steal time in all three runs. At 100,000 commits/s, both together gained nothing above the noise. Lag rises by about 15 ms |
| Eight flushed runs per merge under heavy load | 2c44258, df625da | 15.8, 16.1, 16.6 GB written in place of 17.0, 17.0, 17.7. Applied to long runs too, it would cost uncached scans a disk read per run |
| Idle ratio 3 in place of 1, shrinking with the log that a restart would replay | 2c44258 | **Nothing proven.** At equal steal time p99 was 15.1 against 15.2 ms. The first pairs had favoured it: 15.8 against 18.1 |
| An import's flush does not count as pressure | 2c44258 | One run each at 150,000 commits/s with an import: the pressure reached 0.5 in place of 0.87, at which commits had waited 50 ms |
| Spare files are chosen by distinct keys; short segments are recycled | 2c44258, f7ab518 | Not measured apart. By the old estimate, a memtable of a few hot counters could take a large spare and discard nearly all of it |

Tried without a gain, one run each at 150,000 commits/s: 256 KiB bulk requests (the flush fell behind), a
fixed bulk rate of 170 MB/s, and memtables of 400 MiB. `log-io.md` had rejected smaller follower writes;
that was at three times this log rate, where the extra requests cost more than the shorter queue gains.

## Larger checkpoints on followers

Four of the five nodes need no quick restart. Since 5631606 their memtables are up to 2.5 times as large, so they
flush fewer versions of a row and merge less. Runs of 20 s at 125,000 commits/s, on one host:

| Variant | Commit p99 of the whole run, ms | GB written |
|---|---|---|
| 512 KiB bulk requests, idle ratio 3 | 17.1 (35 s of steal time), 11.3, 11.8 | 23.0-23.9 |
| 256 KiB, ratio 1 | 18.6, 661, 13.6 | 22.4-24.2 |
| **The same, with follower memtables of 600 MiB** | 9.9, 8.6, 9.0 | 21.8-22.2 |
| The same, at ratio 2 | 9.6, 9.3, 16.6 (70 s of steal time) | 20.2-20.8 |

On the next host, whose disk stalled far earlier, p99 was 34 ms to 4.4 s with small memtables and 38 ms to 1.8 s with large
ones. Giving each follower a slightly different size, so that they do not flush together, has **no proven gain**:
38, 126 and 1,770 ms with it, and 20, 734 and 839 without.

With one commit in flight, ratio 1 gave 105, 121 and 117 thousand commits/s against 99 and 107 at ratio 3. Part of that may only be
the preload's merges ending sooner. Requests of 256 KiB gave 121, 117 and 107, and of 128 KiB at ratio 0.5 gave 119, 130 and 117.

**What broke.** At peak load, followers then lagged by 1.2 to 4 s. Sealing one large memtable took the pressure from 0 to 1 at once,
which stopped replay until a whole table was flushed. We first blamed the small log writes, but lag was 659 and 726 ms with larger ones and
761 without. Letting the flush queue use the empty part of the memtable gave 67 and 91 ms (687c270).

## Compressing the log

14b7e59 is a prototype that compresses each group with Zstandard 1; 00f856b removes it. It only writes, so it shows the best case.
The host's disk was stalling during this series.

| | Plain | Compressed |
|---|---|---|
| All nodes, 1 in flight: thousand commits/s | 94, 101, 98 | 114, 110, 124 |
| Their commit p99, ms | 11.3, 8.0, 10.6 | 4.7, 5.3, 4.7 |
| CPU of the machine, s | 93, 91, 86 | 125, 122, 116 |
| Followers only, 150,000 commits/s: commit p99, ms | 1,308, 3,383, 2,781 | 1,740, 1,177, 30 |

That looked like the most promising step left, so we repeated it on a host whose disk did not stall. Only followers compress
here, because 3 µs per commit would add 0.3 ms to each group of the primary. Two bounds ran beside it: followers that
write a fiftieth of their log, and followers that keep all their files in memory.

| Thousand commits/s, alternating | 1 in flight | 16 in flight | Highest lag at 16, ms |
|---|---|---|---|
| Plain | 103, 97, 107, 111 | 337, 288 | 58, 65 |
| Zstandard 1 | 114, 127, 96, 113 | 328, 300 | 463, 108 |
| Bound: almost no follower log | 131, 124 | 373, 341 | 80, 38 |
| Bound: no follower on the disk | 160, 162 | | |

**We did not adopt it.** The mean gain is 8% with one commit in flight, less than the spread, and nothing at peak, where it raises the lag. It nearly
doubles a follower's CPU time per commit, which buys nothing once each node has its own disk. It would also need a block format under the frames,
through recovery, salvage and every reported offset. Even a free and perfect codec would miss 143,000 commits/s: the followers'
table files cost as much as their logs.

Wrong guess: after the first two pairs we thought that compression helped by spreading a follower's writes. Pausing 2 ms between
them gave 99 and 106, groups every 40 ms gave 104 and 100, and those in one request 103 and 104.

Slowing an import threefold at 125,000 commits/s, and doubling the followers' memtables again, changed nothing visible. In seven runs,
p99 followed the steal time: 13 ms at 16 s, and 21 ms at 73 s. The larger memtables wrote 6% less.

## Where a long run's writes go

An earlier run of 300 s at 100,000 commits/s had fallen 2.2 s behind for an unknown reason. We repeated it for 280 s, logging every step above 4 ms and the device's counters
for each second. The backlog did not recur: the slowest commit took 37 ms. But the disk was busy 95% of the time, and took 8 kB per commit, twice the figure of a short run.
The slowest seconds were those in which the nodes wrote 1 GB/s or discarded several hundred MB.

A backlog did occur in one of six later runs of 40 s at 110,000. There, log writes took up to 148 ms and witness writes 132, while sequencing and applying stayed under 8 ms and the
pressure at 0.31, which throttles nothing. The host withheld 43 s of CPU time in that run, against 1 s in the other five. So that backlog came from the device; we infer the same for the first.

In 100 s at 157,000 commits/s with imports, a follower wrote 9.0 GB of log, 7.4 of flushes and 8.1 of merges. Our attempts on the merges failed, and were not committed:

| Variant | Result |
|---|---|
| Under heavy load, merge eight runs at once up to 512 MiB in place of 64 | 8 to 9% fewer merged bytes, which is 3% of all writes, and 20 to 22 runs in place of 8 to 15. One run of 100 s |
| Also tolerate two thirds of garbage | No further gain |
| Spread bulk I/O: an idle ratio of 3 | Commit p99 8.5 and 8.5 ms, against 8.2 and 8.3 |
| A ratio of 2, and three times that for merges | 8.3 ms, and the run with the backlog |

## Not built

- **Leaving values in the log** and flushing only keys would remove most of the 370 bytes per commit.
  It is the one remaining step that moves the roofline much, and it would make truncation depend on
  garbage collection.
- **The kernel's idle I/O class.** From our reading of `mq-deadline`, it dispatches idle requests only while no other
  is in flight, and a loaded primary always has one.
