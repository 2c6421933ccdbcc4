# Replay of patches to large rows took gigabytes

**Found by** two independent testers (models), each by reading how the memtable folds an operand.

**Symptom.** A follower that caught up on 8,000 `INCR`s of 40 rows of 400 KiB took 3,215 MiB at `--memory-limit 512MiB`, and again at each start.
Recovery and `waybill restore` did the same.

**Cause.** The memtable folds a patch into a new copy of its row, so 50 bytes of log cost the length of the row. A replay step was bounded by bytes of log,
and checkpoints and back-pressure act only between steps. The primary escaped, because its sequencer counts rewritten bytes.

**Fix.** A step ends at the frame at which the memtables have grown by its budget, and the unpublished steps have a limit in bytes. Rows are still inserted in batches:
the replayer bounds what the collected operands can copy by the longest value in the table's memtable, and inserts early only when that bound exceeds the budget.
One commit remains the unit, and it can read 64 MiB.

**Rejected.** Keeping a patch unfolded would change every reader of a memtable. Removing superseded patches from a step leaves one copy per row and step, with 16 steps unpublished.
Ending a step by the bound instead of the measured memory would give one commit per step in any table with one large row.

**Tests.** `memory::follower_replays_patches_of_large_rows_in_bounded_memory` (408 MB of memtables before the fix) and `memory::recovery_replays_patches_of_large_rows_in_bounded_memory`
in `crates/engine/tests`. The tester's follower peaks at 60 MiB, and at 73 MiB with rows of 4,000 KiB.

**Cost.** One lookup of the table per replayed patch. Not timed.
