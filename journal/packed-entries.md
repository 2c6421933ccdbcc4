# Packed table entries

## Problem

An entry of format version 1 had 16 bytes of slot and header, and its whole key. An event with a 102-byte value took 161 bytes, and each node
writes it about four times. [The first design](table-format.md#keys-are-stored-whole) rejected sharing one prefix per block, which saves 4%.
It overlooked that neighbors share much more than a block does: the events of one shipment differ only in their last digits.

## Options

| Option | Verdict |
|---|---|
| Each key against the previous one, restarts every 8 entries, records apart from values | **Chosen.** A search reads the restarts and about three cache lines of records |
| An offset and a 4-byte head per entry, each key against an anchor | Not built. It has random access, but takes 5 more bytes per entry |
| No restarts, and a Patricia search over an array of shared lengths | Not built. It is linear in the entries of a block, of which an index block has 600 |
| A second read path for version 1 | Not built. Its blocks are converted after their checksum is verified, in 40 lines |

## Varints were too slow

The first record had four varints, with the length in the low bits of the first byte. A scan of ten events decodes about 30 records in three blocks,
and each varint's position depends on the one before. The chosen header is one 32-bit word with all lengths, and has a long form for keys above 255 bytes and values above 1,023.

`sstable_benchmark DIRECTORY hot`, 100 rows in the CPU cache, ns, three alternating runs on a loaded machine. The two pairs were minutes apart.

| | Lookup | Scan of 10 events | Bytes per event |
|---|---|---|--:|
| Version 1 | 441, 487, 502 | 720, 906, 1077 | 160.9 |
| Varints | 540, 555, 592 | 1411, 1449, 1612 | 126.7 |
| Version 1 | 527, 539, 552 | 916, 921, 1028 | 160.9 |
| **One header word** | 503, 532, 627 | 1105, 1218, 1290 | 126.9 |

**Wrong guess:** that a branch-free varint costs about a nanosecond. Decoding a record took about 100 instructions with the bounds checks.
