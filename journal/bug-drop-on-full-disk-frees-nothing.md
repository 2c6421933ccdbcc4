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

## Unflushed rows of other tables

A checkpoint must also flush the recent rows of all remaining tables. If they exceeded that half, at most 4 MiB, nothing was freed.

| Option | Verdict |
|---|---|
| A manifest without the dropped files and without a flush, with a minimum recovery LSN | Not built. That checkpoint is the state of no LSN, and seeds, backups, point-in-time restores and table repairs all start from checkpoints |
| Hold the room for the next flush in the reserve file | Chosen. The node already counted that room as its own, but only in its arithmetic |

The flush part is three to six times the unflushed log, as it doubles ahead of need, and at most `--disk-reserve`. It only grows while the disk has space, so a busy node calls `fallocate` about seven times in its life.
It costs up to `--disk-reserve` of disk, and of memory on tmpfs.
The first version kept it until the disk was low. An older reproduction script then had commits refused with 512 MiB less data than before. It is now returned as the free space falls below twice the reserve:
a disk that fills so slowly is flushed at the low level anyway. After a sudden fill it stays until nothing waits for a flush.

It does not help if the flush exceeds `--disk-reserve`, if the disk had less than twice that free before the fill, or if the other program takes the released space faster than the flush.
The test is `disk_space::drop_frees_space_although_the_unflushed_rows_of_another_table_do_not_fit`.
