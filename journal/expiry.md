# Expiry by age

## Problem

At the target rate, events fill 2 TB in 9 hours. Tracking numbers are not in time order, so the application had to
delete each shipment's range: disk use of up to 2.7 times the live rows, and a write amplification of 3.7.

## What is logged

None of the rejected options was built.

| Option | Verdict |
|---|---|
| A timestamp per row, compared with each node's clock | Nodes would differ at the same LSN, and each entry would grow |
| A compaction filter | Rows would vanish at another LSN on each node, and the feed could not report it |
| A table setting that the primary enforces on a timer | The same logged operation, with a schedule. Left to the application for now |
| **One record: delete the rows with a version below an LSN** | Entries have a version already, and runs are in version order |

Replay keeps a sample of commit times, thinned so that neighbors are at most 1/32 of their age apart. The sequencer looks the age up in it.
The time is the primaries' uptime, because one forward step of a wall clock would otherwise delete a whole table. Uptime alone would stand still
while the database is down, so the wall time between two epochs is added.

Imported rows have versions below their commit LSN. A sample therefore never exceeds the first LSN of an open import, which gives the
invariant that everything else uses: **no write after an expiry has a version below it.**

## Operands

Comparing the folded row's version with the expiry LSN is not enough. Take a row at version 5, an expiry below 10, and a merging import at 25. If the import
committed before the expiry, the row lives with all columns. Otherwise only the imported columns may exist.

**Wrong guess:** that each operand can carry the expiry LSN of its time. A staged operand does not know its commit yet. And an insert-if-absent
leaves the version unchanged if the row exists, so two operands on either side of an expiry have no combined form without their base.
So the order is in the layers: the first merging import after an expiry adds a marker run below itself. A merge across a marker looks the base up and writes a
whole row. Tables without both expiry and merging imports have no markers.

The first version of that lookup ignored the range tombstones among the merge's inputs, and revived deleted columns. The store's model test caught it.

An expired run can also hold the base of a live patch. Files count their operands; if a newer run has any, the expired runs are
filtered against it instead of being removed unread.

## Disk use

The oldest run is removed only once its newest row has expired, so the table holds up to one run of expired rows. With runs of up to a third of the table that is
1.5 times the live rows, before the 13% that the file format adds to these rows and the spare files.

`retention.py age --value-bytes 900 --rate 40000` for 60 s at `--memory-limit 512MiB`, one run each. The sizes are the peaks of the last 20 to 30 s, over the live keys and values.

| Largest run | Live, MB | Table files | The directory, with spares and merges | Write amplification |
|---|--:|--:|--:|--:|
| A third | 302 | 1.65 | 1.71 | 2.0 |
| A fifth | 302 | 1.19 | 1.41 | 1.1 |
| A fifth | 550 | 1.37 | 1.44 | 1.9 |
| **A sixth, and a ratio of 2.5 near that size** | 302 | 1.40 | 1.44 | 2.0 |
| **The same** | 550 | 1.37 | 1.39 | 2.0 |

A lower limit alone leaves runs unmerged where the regular ratio would exceed it: up to 54 in the policy's simulation of 9 GB. With the lower ratio there are at most 27,
for a write amplification of 3.1 in place of 2.9.

**A false alarm.** The script's first run reported a missing row. It had expired `BEFORE` the LSN of the oldest live commit, whose rows are in earlier frames and so have lower versions.
