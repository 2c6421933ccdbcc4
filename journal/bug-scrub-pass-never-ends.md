# Under steady writes, a scrub pass never ended

**Found by:** An independent tester (a model), in a long run.

## Symptom

With 30 written tables, a flipped bit in an old file was unreported after 60 s, although all files totalled 0.3 MB.

## Cause

A pass added all newer files whenever its list was empty. The scrub also read at most 4 files per second, whatever their size: each step set a pause, and its thread then slept for 250 ms.

## Fix

A pass has the files that exist at its start. The pause counts from the planned time of the step, at most 500 ms back, so the scrub reaches its 16 MB/s.

## Test

`store::scrub_pass_ends_although_files_keep_arriving`, `engine::scrub_reads_many_small_files_between_two_ticks_of_the_clock`.

## Cost

The log is scrubbed at the documented 16 MB/s instead of 8.
