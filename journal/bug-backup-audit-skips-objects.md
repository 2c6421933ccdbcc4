# A backup exited with 0 although a needed object was damaged

An independent tester (a model) found it. A log object was overwritten 3 s after its upload, and the continuous backup still
exited with 0. A modified table object was reused after a backup of another node in between. The documents admitted a third
case: bit rot that keeps an object's time was found only by a 64 MiB sample. Each time, `restore` exited with 3.

## Cause

The audit chose what to read from three assumptions: its own uploads are intact, one stored time covers all objects, and
damage changes the time. The stored time also advanced past objects outside the current plan, which nobody had read.

## Fix

The audit before an exit reads every object that a restore needs. A running continuous backup remembers in memory what it has
read, by path and modification time, and reads each object again after a day. The sample and the stored time are gone; the
field stays in `head` as 0, so the format is unchanged.

Comparing ETags and also reading objects outside the plan was considered. It leaves bit rot, and an object of a killed backup
has no manifest to verify it against.

The cost is large: each single backup, and each stop of a continuous one, downloads a whole checkpoint and its log, and a
continuous one does so once a day. The head is written before that audit, and a second signal ends it.

That cost was later removed by [a stored list of the verified objects](backup-cost.md), which makes none of the three assumptions.

Retention at first relied on those reads of up to a day ago, and so removed the last intact checkpoint after a newer table file had
rotted. It never read the oldest kept checkpoint. Before it removes a checkpoint, it now reads the objects of the end and the table
files of the oldest kept checkpoint. It skips the files that all removed checkpoints need too: if one is damaged, they cannot be
restored either. That costs a download of the files that changed within the kept range, not of the database.

## Test

`backup::outside_changes::continuous_backup_fails_if_its_own_upload_was_modified` and
`backup_replaces_all_damaged_objects_that_keep_length_and_time`. For retention,
`retention_keeps_last_intact_checkpoint_while_newer_ones_share_damaged_table` and `retention_keeps_checkpoint_whose_successor_is_damaged`.
