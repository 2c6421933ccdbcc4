# A truncated table file went unnoticed until the scrub

**Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it in the engine.

## Symptom

A table file was truncated under a running node. The node reported nothing until a read or the scrub reached that file, which can take a day in a large store. A restart halts at such a file.

## Cause

The periodic file check only asked whether each name existed.

## Fix

It also compares the lengths of 32 files with the manifest, in rotation. Checking all of them twice a second would delay the measurement of free space, which runs on the same thread.

## Test

`scrub::file_check_reports_a_truncated_table_file` in the engine.

## Cost

Up to 64 `open` and `statx` calls per second.
