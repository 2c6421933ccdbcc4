# Compression of the replication stream

## Problem

A commit is about 500 bytes for each follower. On separate machines the link limits imports and catch-up,
and we did not know whether it also sets commit p99. The ledger's values are random text with six bits
per character, so only an entropy coder shrinks them, but each commit repeats its keys.

## Codecs

8 MB of log in blocks of 40 kB, one send at 40,000 commits/s; `zstd -b` and `lz4 -b` on one core of a
4-core EPYC VM, one run each. "Text" is commits of the same shape whose values are English words.

| Codec | Ledger: ratio | MB/s in, out | Text: ratio | MB/s in, out |
|---|---|---|---|---|
| LZ4 | 1.26 | 785, 5,339 | 1.81 | 330, 2,034 |
| Zstandard -1, which does not encode literals | 1.31 | 319, 1,954 | 2.06 | 137, 542 |
| **Zstandard 1** | 1.57 | 170, 691 | 2.28 | 123, 473 |
| Zstandard 3 | 1.57 | 111, 979 | 2.43 | 107, 446 |

We had computed that an entropy coder could save a quarter at most. It saves 36%, with the repeated keys.

## On and off

A primary, four followers and a generator on their own VMs, 40,000 commits/s and one 200 MB import. The
variants were a switch in one binary, alternating. The links carried 77 to 214 MB/s.

| | Off | Level 1, always | Level -1, always |
|---|---|---|---|
| Sent by the primary, MB/s | 159, 159, 160 | 107, 107, 108 | 133 |
| Cores of its sender threads | 0.18, 0.16, 0.15 | 0.98, 0.95, 0.93 | 0.75 |
| Commit p99 without the import, ms | 17, 23, 14 | 16, 15, 15 | 23 |
| Commit p99 with it | 36, 48, 58 | 42, 35, 28 | 38 |
| Import, s | 3.3, 3.4, 3.4 | 3.7, 3.3, 3.2 | 3.1 |

With one follower's link capped at 250 Mbit/s:

| | Off | On while that link is blocked |
|---|---|---|
| Import, s | 16.7, 17.1, 17.5 | 7.6, 7.4, 7.6 |
| Maximum lag, ms | 362, 354, 472 | 258, 272, 255 |

## Decision (c3053ba)

Always on, it costs six times the sender's CPU for a change in latency that is within the noise, and its
two threads would limit four followers to about 170,000 commits/s. On a slow link it more than halves an
import, because the commits' share of the link shrinks too. So each sender decides for itself.

- It compresses for two minutes after a window in which its socket was full for most of the time and
  drained below 50 MB/s.
- The first rule was 150 MB/s over 100 ms. It turned on for most of the uncapped links above at every
  import, and took 0.5 to 0.9 cores for nothing. The tables were measured with that rule.
- A follower that cannot keep up also fills the socket. It reports that, and compression ends.
- A compressed send is at most 128 KiB, so that it delays the thread's other followers by under 1 ms.

The frames keep their own checksums, which the follower verifies after decompression.

Not built: compressing a batch once for all followers, whose sends start at different frames.
`disk-scheduling.md` has a prototype that compresses the log itself.

## A link that is faster than 50 MB/s, but slower than the log

At 160,000 commits/s on separate machines, a follower had once lagged by 30 s. That did not recur: the maximum lag of three runs of 10 s was
2,521, 489 and 199 ms, and 423 in a run of 50 s. But the log grew by 78 MB/s, and four plain connections
at once carried 53, 54, 69 and 80 MB/s. The followers kept up only after a chance dip below 50 MB/s had
started compression. On a steady link in between, nothing started it, and the lag grew without bound.

A sender now also compresses below 100 MB/s if its unsent log exceeds 24 MiB and has grown during the window. Imports are
paced at 3 MiB, so they do not trigger that, and neither does a follower that is catching up. One follower
on a link capped at 60 MB/s, 150,000 commits/s for 13 s, alternating, two runs each:

| | Maximum lag, ms | Commit p99, ms |
|---|---|---|
| Before | 3,029, 3,045 | 27, 25 |
| After | 195, 304 | 28, 29 |

## Since 61fa65b

The stream carries the log's own [packed frames](frame-packing.md#zstandard-for-a-whole-group-packed-once-61fa65b), at no cost per follower. The rules above now decide only whether a sender
packs what the log has left plain.

A sender's limit of 128 KiB, and its packing for one follower alone, [let followers fall behind an overloaded primary](bug-stalled-followers.md). Both are gone.
