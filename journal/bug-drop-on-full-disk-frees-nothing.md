# On a disk without any free byte, a drop freed no space

**Found by:** an independent tester (a model), following the runbook for a nearly full disk.

## Symptom

Another program filled the disk completely. `TABLE.DROP` and `TABLE.EXPIRE` were acknowledged, but writes stayed refused until a restart.

## Cause

Files are removed only after a checkpoint, whose manifest needs space. The node released `wal/reserve` at a start, but not for a checkpoint.
Checkpoints from before the drop also kept waiting for the flush of the dropped table, ahead of all later flushes.

## Fix

A step that lacks space is repeated with half of the reserve file, if it belongs to compaction or to a checkpoint with a deletion.
The file takes the free space back directly afterwards,
because a program that is still writing would otherwise get it. The other half stays for a start.
A failed flush cancels the checkpoints that wait for a dropped table.

The first attempt gave that half to every checkpoint. On ext4, a program that kept writing had taken it before the drop arrived.
On tmpfs, `TABLE.EXPIRE` was then still refused: the shrinking log had removed its spare segments as too long, and had no space for shorter ones. It now shortens the last one
(`disk_space::expiry_is_accepted_after_a_full_disk_has_taken_the_retained_log`).

## Tests

`disk_space::deletions_free_space_on_a_disk_without_any_free_byte` and `disk_space::drop_frees_space_although_the_unflushed_rows_of_its_table_do_not_fit` in the engine.
The first replaces an expected failure that no fix could have passed: its table was smaller than the reserve.

## What remains

A checkpoint must still flush the recent rows of all remaining tables. If they exceed that half, at most 4 MiB, and the retained log has gone to the other program too,
nothing is freed until the operator makes room for them. Removing the dropped files first would break the durable checkpoint, from which recovery, seeds and backups start.
The expected failure is `disk_space::drop_frees_space_although_the_unflushed_rows_of_another_table_do_not_fit`.
