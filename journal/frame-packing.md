# Packed frames

## Problem

With [patches](operands.md), a scan commit is 338 bytes of log on each of five nodes: a 24-byte header, a 44-byte id with its fingerprint,
and a tracking number three times. The target was 300, also for an id that repeats no key. Each frame had to keep its LSN stamp and its checksum, so that a halt names the
damaged frame.

## Where to compact

The first plan was a denser payload: time deltas, and keys that refer to earlier keys. By our count that gives about 280 bytes. It also puts work on both serial stages,
and ties a record's bytes to its neighbours, while records are now encoded on the I/O threads. So the log packs frames on their way into a segment, and knows nothing about
payloads. Memory, the replication stream and backups keep plain frames. A log of version 1 is then a log without packed frames, and needs neither a second reader nor a rewrite.
Packing is local to a node, so a later release can change it one node at a time.

## Codecs

200,000 payloads of real logs, rewritten as patches. Each cell has the bytes per payload without a header, and the best of three times in µs, on a busy machine.

| Codec | Default load | With a random id | `--rows varied` |
|---|---|---|---|
| None | 303 | 300 | 308 |
| LZ4, each frame alone | 246; 0.6 | 274; 0.4 | 266; 0.7 |
| `lz4_flex`, the previous frame as the dictionary | 215; 1.0 | 245; 1.0 | 219; 1.2 |
| LZ4 stream, restarted every 16 frames | 218; 0.5 | 244; 0.5 | 190; 0.6 |
| **Every 64 frames** (a window of 32 KiB is about 100) | 215; 0.5 | 242; 0.3 | 176; 0.7 |
| Every 1,000 frames | 214; 0.4 | 241; 0.5 | 171; 0.8 |
| Zstandard 1, each frame with a trained dictionary of 2 kB | 209; 1.4 | 223; 2.4 | 153; 2.1 |
| Zstandard 1, blocks of 20 frames | 176; 1.1 | 195; 1.1 | 137; 1.6 |
| Blocks of 200 frames | 168; 0.9 | 187; 0.9 | 120; 1.1 |

Zstandard blocks would save 40 to 55 bytes more, at twice the CPU time. But damage could then be located only to a block, and
[an earlier prototype](disk-scheduling.md#compressing-the-log) had gained no throughput from them. An ideal order-0 entropy coder after the LZ4 stream would save 34 to 41 bytes; it was not built.
The default load's id repeats its event key, which is worth 27 bytes here. The other two columns do not have that gain.

## Result (66f1864)

A primary and a follower at 40,000 commits/s, one 10 s run each. The primary's figure includes the padding of its small groups.

| Bytes of log per commit | Primary | Follower | Primary, `--rows varied` | Follower |
|---|--:|--:|--:|--:|
| Whole rows | 514 | 488 | 533 | 490 |
| Patches | 367 | 337 | 392 | 349 |
| And packing | 262 | 234 | 264 | 194 |

The follower's write thread took about 0.8 µs more per commit, and the primary's 1.5 to 2.3 µs, under a load average of 100. Import chunks stay plain: at these speeds, compressing
one admitted slice would delay the next group by most of a millisecond.

On a fast disk that time limited a lone primary's peak rate. Since cd86cf1, a group that replies wait for packs only its start, so a primary's log approaches 340 bytes per commit at peak.

## What it cost

- **A check of the payload alone is not enough.** A flipped offset can point at equal bytes in another frame, and then decodes to the right payload. The damage would stay unreported, so the check covers the stored bytes too.
- **A packed frame stores 32 bits of its checksum.** The reader recomputes all 64, and the next plain frame, segment header or witness compares them.
- **Damage hides the rest of its window from a repair**, unless the damaged frame comes from another node. The salvager therefore takes the fetched frames as its dictionary. If the damage lies just before the checkpoint
  and no other node is left, up to 32 KiB of commits after the checkpoint are unreadable where plain frames would have been intact.
- **File offsets no longer measure replay.** The flush pacing and the disk reserve had used them, and would have underestimated a compressible log. They now use a count of plain bytes.
- In a recycled segment, a torn write whose first block is lost and which has no plain frame looks like a clean end. It is erased all the same, but not reported.

## Zstandard for a whole group, packed once (61fa65b)

The design above had three costs. LZ4 was the largest single item of a follower's profile, at 14%, and five nodes compressed the same frames. The
stream stayed plain. And a primary at peak logged 300 to 340 bytes per commit.

**Wrong guess:** that Zstandard blocks take twice the CPU time. That held for level 1 on short blocks. A negative level turns off Huffman coding, but a separate parameter turns it on again.
60,000 payloads of real logs, of 314 and 320 bytes. Each cell has the bytes per frame, and the best of five times to compress and to decompress, in ns on a busy machine:

| Codec | Default load | `--rows varied` |
|---|---|---|
| LZ4 for each frame, with its header | 233; 622 | 187; 828 |
| The same with acceleration 5 | 235; 399 | 208; 495 |
| Zstandard 1, 48 frames | 179; 780, 287 | 130; 1,102, 330 |
| Level -1 without Huffman coding, 48 frames | 212; 427, 99 | 163; 914, 267 |
| **Level -2 with it,** 12 frames | 192; 958, 441 | 161; 1,297, 461 |
| 48 frames | 182; 571, 270 | 139; 789, 343 |
| 192 frames | 179; 450, 206 | 131; 904, 294 |

A batch now carries its packed frames beside the plain ones. The sender ships them, from memory or from disk, and a follower's writer packs only what is still plain.
Import chunks are packed too. That removed the LZ4 binding with its `unsafe`, the windows, the salvager's dictionary and the stream's own compressed message.

Five nodes on one disk and 16 cores, 150,000 commits/s for 5 s, alternating, two runs each:

| Per commit | LZ4 | Zstandard |
|---|---|---|
| Bytes of log: primary; follower | 270, 270; 233, 232 | 206, 195; 179, 180 |
| A follower's write and receiver threads, µs | 1.56, 1.48 | 1.20, 1.17 |
| The primary's write and sender threads, µs | 2.34, 2.42 | 2.45, 2.67 |
| A lone primary at peak: thousand commits/s; bytes of log | 370, 382; 300, 302 | 357, 354; 219, 225 |

The last row packed up to 256 KiB of each group, which is serial with its sync. We then lowered that to 128 KiB. The limit also keeps packing from bounding the rate.

**The cost:** a flipped bit belongs to no single frame. A halt names the packed frame's offset and its first LSN, which is exactly the first unreadable one, and a repair needs all of its frames.
Before, the frames of a window that preceded the damage stayed readable.
