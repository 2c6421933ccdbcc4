# A backup gave up its end before the new history had replaced it

An independent tester (a model) found it. After a promotion had discarded archived commits, `--keep-checkpoints 1` removed
the only checkpoint of the new history, while the backup kept reporting success. In a second case, a backup that was stopped
soon after such a promotion exited with 0 at LSN 2,896, although an earlier one had reached 10,003. `restore` then omitted
7,100 commits, and with `--keep-checkpoints 1` they were deleted.

## Cause

The promoted node's checkpoint can be older than the archived end. The backup copies the log again from there, and took each
new object as the end: it wrote it as `head`, audited it and removed what it did not need. If the checkpoint needed no table
file, the audit ran before any new frame was stored, chose the discarded history as the longer path, and ranked the new
checkpoint as old.

## Fix

`Archive::begin_gap` writes the head and records it in `lost_position`, which already protected an end whose objects were
lost. Until the new copy has passed that LSN, no head is written, no audit or removal starts, and an exit has status 1. The
audit of the new checkpoint follows once it has passed. Skipping that audit, as first suggested, would have postponed
retention by a checkpoint interval.

The cost: a backup that is stopped in that phase starts the copy again, and until it ends a plain `restore` includes the
discarded commits.

## Test

`backup::promotions::retention_keeps_only_checkpoint_of_new_history` and
`interrupted_backup_of_new_history_keeps_earlier_end`.
