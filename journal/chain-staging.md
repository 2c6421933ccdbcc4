# Staging a chain

## Problem

An import of 200 MB to several GiB arrives as thousands of frames between other commits. It must
appear atomically at its commit frame, above all earlier commits and below all later ones. Replay is
one thread, and no commit may take over 100 ms, so the commit frame can do no work that is
proportional to the import. The import may also exceed the memory of the process.

## Options

Only the last one was built. The others were rejected by estimate, from the measured cost of
inserting a 220-byte row with a scattered key into a memtable: 0.3 to 0.7 µs on a calm machine, 1.5 µs
on a busy one.

| Option | Work at the commit frame | Other cost |
|---|---|---|
| Buffer the frames, apply them at the commit | 0.3 s or more per million rows | The whole import in memory |
| Buffer the frames, sort them into a run at the commit | A sort, and an external one for large imports | A second structure for readers |
| Write into the shared memtable, tagged with the chain | Constant | Every read checks tags; flushes and checkpoints contain uncommitted rows; an abort leaves garbage |
| Private memtables, filled as frames arrive | Linking a few layers | More runs until compaction |

## Decision

A staging is a list of ordinary layers that no table lists yet. Spilling is an ordinary flush, and
the commit is an insertion into the table's list. This works because precedence is by position and
never by version: imported rows have versions below those of the rows that they replace.

- **Slots.** A spill can finish before or after the commit, or after an abort. The staging, the table
  and pending checkpoints share one `LayerSlot`, whose memtable the flush replaces with a run. The
  flush queue holds a weak reference, so an abort is a drop.
- **Compaction sees only the durable checkpoint.** A committed spill is a run on disk that is newer
  than the checkpoint. Merging it with an older run would put rows from the future into the next
  manifest. Keeping such runs in a separate list makes that impossible instead of checked.
- **Sequence numbers, not LSNs, in memtables.** A range delete must spare rows of its own commit, but
  hide an import with the same commit LSN. For linked layers, position gives that. A small staging
  is copied into the active memtable, where LSNs cannot express it; `2 * lsn + 1` could, but not an
  import that follows another write of its commit. The writer therefore counts its own sequence.
- **Spill the largest memtable of all stagings.** Spilling the one that is being written would let an
  idle import hold the budget while an active one writes tiny files.
- **Spills count as one run per 16 for back-pressure.** An import of several GiB under a small limit
  adds dozens of runs at once. Counted singly, they would stall the writer for the whole merge. A
  test commits over 100 spills and expects no pressure.

## Measurements

`examples/ledger.rs` with `--commit-count 200`, one thread, CPU time, on a busy 32-core VM. The
example flushes between batches, so its peak memory excludes a flush backlog, which the budget allows
to reach 228 MiB at the lower limit.

| Import | Limit | Stage | Flush | Compaction | Peak RSS |
|---|---|---|---|---|---|
| 1 million rows, 230 MB, 4 trials | 4 GiB | 0.64 to 1.53 µs/row | 0.41 to 0.63 µs/row | None | Not measured |
| 9 million rows, 2,075 MB, 2 trials | 700 MiB | 0.27 to 0.36 µs/row | 0.40 to 0.50 µs/row | 0.48 to 0.64 µs/row | 196 to 226 MB |

The commit and its publication stayed below the example's resolution, which is 0.5 ms for the smaller
import. The larger import ends as one run after a single merge: write amplification 2.0, and 4 to 6 s
of CPU during which a lookup probes every spill's filter.

One surprise: staging is cheaper per row under the lower limit. The likely causes are smaller trees
and the reuse of freed memory, whose first touch is slow on this VM; they were not separated.

## Not done

Spills are not merged before the commit. An import of 4 GiB or more was not run at this layer.
