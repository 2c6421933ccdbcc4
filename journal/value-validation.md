# When a row of a table file is validated

## Problem

[The fix for forged table files](bug-forged-table-files.md) validated each block whenever it was read from its file, rows included. Reads that miss the node's
caches and hit the page cache fell to 0.57 of the rate of `154fe1c`. A block of the ledger has 20 to 80 rows, and each was decompressed and decoded to return one.

## Options

| Option | Cost for an uncached read | Verdict |
|---|---|---|
| One bit per page for "validated in this process" | The whole block at its first read | A review measured 0.94 of `154fe1c` on 1.9 GB. At 2 TB nearly every cold read is a first read |
| Validate files when they arrive, and record that in the manifest | None | Not built. Whoever forges a file in a data directory can forge the manifest too, and an upgrade would have to read all data once |
| **Validate the layout of the block, and each value where it is decoded** | One value | Chosen. It needs no state, and costs the same at the first read |
| Also validate the layout only for the searched group of eight keys | One group | Not built. The whole layout takes 3.7% of the node's samples, and a block that was only partly checked could enter the block cache |

The scrub, the verification of a received file and a repair still validate all values of a block. So an invalid row that nobody reads is found, and its whole block is replaced.

A hit in the block cache now validates its value too, which it did not before. That is one pass over the column headers of a row that is about to be encoded anyway.

## Result

8 million shipments with `--rows varied`, uniform reads in a closed loop, after a restart with `--memory-limit 512MiB`.
On two cores of a busy machine, the I/O threads took 23.5 µs per read before, and 12.6 to 16.6 µs after, in five runs. `154fe1c` took 10.1 to 12.2 µs in three.

In the closed loop on 8 cores, thousand reads/s in three alternating runs:

| Build | Quiet machine, 8 million shipments | Busy machine, 6 million |
|---|---|---|
| `154fe1c` | 769, 760, and 492 with 10% steal time | 727, 775, 749 |
| Values validated where they are decoded | 681, 708, and 350 with 9% steal time | 635, 700, 622 |
| Also page buffers that each thread reuses, and key copies of a fixed length in the validation | | 645, 719, 720 |

That is 0.89 to 0.96 of `154fe1c`, so **the target of 1.0 is missed**. The review found 0.88 with no validation at all, so the rest has other causes. Profiles of both builds
were flat, and no function but the validation of the layout differed by more than 1% of the samples.
