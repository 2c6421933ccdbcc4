# Compression of table files

## Problem

Flushes and merges write 72% of a cluster's bytes, and real rows are mostly text. But a lookup that misses the block cache and
hits the page cache takes about 3 µs, and must not get slower.

## Codecs

A separate program compressed 20,000 rows of 100 value bytes (4,300 for prose), each with 18 bytes that stand for its packed key and version. Times are the best of
seven passes on one core of a loaded EPYC VM. "Fixed" and "varied" are the values of `waybill bench --rows`. "Prose" is this repository's
documents and four licences, cut into rows and shuffled. "JSON" is a generated object with six fields, two of them coordinates.

| Bytes per row | Fixed | Varied | Prose | JSON | Compress, ns per row | Decompress for one lookup, ns |
|---|--:|--:|--:|--:|--:|--:|
| None | 118 | 122 | 118 | 118 | | |
| LZ4, 8 KiB blocks (`lz4_flex`) | 118 | 66 | 99 | 57 | 120 to 210 | 1,900 to 3,000 |
| Zstandard 1, 8 KiB blocks | 93 | 45 | 69 | 36 | 250 to 450 | 7,900 to 10,300 |
| **FSST, each value alone** (`fsst-rs`) | 114 | 47 | 73 | 46 | 100 to 190 | 25 to 75 |

FSST replaces substrings of up to 8 bytes with one-byte codes from a table of 255 symbols, here trained on the first 320 rows in 0.5 to 1.3 ms.

- **Zstandard** is the smallest, and the only one that shrinks random 6-bit text. But it would make a page cache hit four times as slow.
  It also needs blocks of variable size, or trial compressions to fill a page.
- **LZ4** finds few matches in 8 KiB of prose, and still doubles the cost of such a hit.
- **FSST** comes within 4 to 28% of Zstandard on text. Blocks stay compressed in both caches, a page still holds whole entries,
  and a read decodes only the values that it returns.

FSST compressed one value at a time took 190 to 500 ns per row, because each symbol's position depends on the previous one. The library's bulk interface
interleaves several values, which gave the figures in the table.

## Decision

Each file trains its own symbols on its first 32 KiB, and is compressed if that saves an eighth. [The measurements](packed-entries.md#result) show a trade-off:

| With text | Effect |
|---|---|
| Table bytes per commit of `--rows varied` | 752 to 395. Packing alone would give about 610 |
| CPU of flushes and merges | About 2.5 µs more per commit, on background threads |
| A scan of 10 events that finds its blocks in the block cache | 0.3 to 0.5 µs slower |
| Uniform reads of a table of which the block cache held a quarter before | 35 to 40% faster |

We keep it on, because the disk limits a cluster before its cores do, and the row cache serves hot rows without decoding them.

A plain decoding loop in safe Rust, in place of the library's unrolled one, did not help: ten events took 1,689 to 1,849 ns against 1,554 to 1,760.

Merges decode and encode every value again. Sharing one symbol table between the files of a table would let them copy the codes, but needs a rule for retraining
and a way through the merging iterator. That was built later, as described below.

**Surprise:** ten tests failed, because they filled rows with one repeated letter and relied on the length of the files. Even one random string for all rows
would have failed, since 255 symbols cover 2 KB. They now derive a different random text from each key.

## Shared symbols

With text, FSST was about 40% of a flush's CPU time, and a merge repeated that work. A new file is now offered the symbols of the table's newest file. It keeps them unless symbols that are
trained on its own sample save a twelfth more there, a margin that allows for their overfitting. A merge copies each value whose file has the output's symbols.

The store's example `ledger` with values cut from a file, 1.5 million commits, all four runs at once on a busy machine:

| Values | Merges, µs per commit: before | After | MB flushed and merged: before | After |
|---|--:|--:|--:|--:|
| This repository's documents | 1.38 | 0.91 | 576 | 576 |
| Generated JSON | 1.06 | 0.74 | 396 | 394 |

Merges still decode each value, at 25 to 75 ns.

**Not built:** a code of 6 bits per character, or Huffman coding after FSST. By our count either saves 12% of the default load's table bytes, but only because its text is random characters of a small alphabet. Real text
would gain little, and each uncached read would pay for it.

## A higher threshold

The 1 KiB rows of `--shape replace` shrank by just over an eighth. Their flushes took 4.2 ns per written byte with FSST and 1.1 without, in one pair of simultaneous runs. A file must now save a fifth.
