# Commits were acknowledged behind a truncated or replaced segment

**Found by:** An independent tester (a model).

## Symptom

A segment after the checkpoint was truncated under a running primary. It acknowledged 1,780 more commits with an empty `last_error`, and its restart exited with status 3.

## Cause

The periodic check only asked whether each name existed. Only the writer compared identity and length, and only for its own file.

## Fix

Both use one function. A segment keeps its file identity, and its minimum length is the distance to the next segment.

## Test

`wal::truncated_or_replaced_segment_is_reported_if_it_has_a_required_frame`, for written and for recovered segments.

## Cost

One `open` and two `statx` calls per segment, twice a second. Replacing a needed segment with an identical copy also stops the node.
