# `wal verify` and `wal dump` did not reach the verdict of recovery

**Found by:** An independent tester (a model), as two bugs.

## Symptom

`wal verify` exited with 3 on a healthy follower whose seed did not end in a commit. Both tools exited with 0 if the first segment of an import that spanned the checkpoint was missing, although recovery halted.

## Cause

`wal verify` had its own comparison, with the last commit of the checkpoint and without checksums. Recovery needs the log from the oldest open import through the last frame of the checkpoint. `wal dump` read no checkpoint.

## Fix

The first phase of recovery is `LogScanner::open_after`, which both tools call.

## Test

`process::seed_whose_last_frame_is_no_commit_is_not_corrupt`, `process::missing_segment_of_an_import_that_spans_the_checkpoint_is_corruption`.

## Cost

The tools read that part of the log twice.
