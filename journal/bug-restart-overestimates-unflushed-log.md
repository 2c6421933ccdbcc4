# After a restart, a disk with enough space counted as full

**Found by:** An independent tester (a model).

## Symptom

After a crash during an import, a primary refused commits for lack of space until its next checkpoint, with twice the reserve free.

## Cause

A node keeps room for flushing the log after its checkpoint. After recovery it knew only the total of all verified frames, which starts at the oldest open import.

## Fix

Recovery records the length of the frames after each batch that it replays.

## Test

`engine::log_before_the_checkpoint_does_not_count_as_unflushed_after_a_restart`.

## Cost

None.
