# An open import pins more disk space than `--import-log-limit`

**Found by:** An independent tester (a model).

## Symptom

With `--import-log-limit 2MiB`, an import was still open after 20,000 single small commits, and the log took 79 to 86 MiB. Nothing is lost, and `--import-timeout` still aborts an idle import.

## Cause

`OpenImports::abort_expired` counts the bytes of frames, but each group is padded to 4 KiB.

## Fix

The sequencer also compares the disk space of the log after the import's first frame with the limit, as the checkpoint interval does. It allows 512 KiB more, because that measure errs high.

The first answer was to document what the limit counts. That left the default able to pin over a terabyte.

## Test

`process::import_log_limit_counts_padding`.

## Cost

A slow import beside 5,000 small groups per second reaches the default of 32 GiB in under half an hour, whatever its own size, and is then aborted. It needs a higher limit.
