# With single commits, the log exceeded `--checkpoint-interval` 80 times

**Found by:** An independent tester (a model).

## Symptom

20,000 small commits, one at a time, left 79 MiB of log and no checkpoint, at an interval of 1 MiB.

## Cause

The interval counted frames, but each group is padded to 4 KiB.

## Fix

A checkpoint is also due once the replayed frames take the interval on disk. The offsets of the log are exact only to 256 KiB, so this rule waits for 512 KiB more; otherwise a tiny interval would take a checkpoint at every step.

## Test

`engine::padding_of_small_groups_counts_towards_the_checkpoint_interval`.

## Cost

A node with small groups takes checkpoints more often: one per 65,536 groups at the default.
