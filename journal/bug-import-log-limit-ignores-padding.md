# An open import pins more disk space than `--import-log-limit`

**Found by:** An independent tester (a model). **Open.**

## Symptom

With `--import-log-limit 2MiB`, an import was still open after 20,000 single small commits, and the log took 79 to 86 MiB. Nothing is lost, and `--import-timeout` still aborts an idle import.

## Cause

`OpenImports::abort_expired` counts the bytes of frames, but each group is padded to 4 KiB.

## Fix

None was attempted. Comparing `Log::get_bytes_after` with the limit would abort imports that succeed today: a slow import beside 5,000 small groups per second would reach the default of 32 GiB in under half an hour, whatever its own size. The manual now states what the limit counts.

## Test

The expected failure is `process::import_log_limit_counts_padding`.
