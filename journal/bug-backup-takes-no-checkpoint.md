# `backup --checkpoint-interval` bounded no log

An independent tester (a model) found it. With few writes, the backup stored the checkpoint at LSN 0 ten times, and
`--keep-checkpoints 1` removed nothing.

## Cause

The backup copied the node's newest checkpoint, and a node takes one only after 256 MiB of log.

## Fix

A continuous backup sends `DB.CHECKPOINT` when one is due, and keeps archiving until the reply. That costs the node one
checkpoint per interval.

## Test

`backup::continuous_backup_requests_checkpoints_of_quiet_node`.
