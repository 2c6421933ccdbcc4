# Commits were acknowledged behind a truncated or replaced segment

**Found by:** An independent tester (a model).

## Symptom

A segment after the checkpoint was truncated under a running primary. It acknowledged 1,780 more commits with an empty `last_error`, and its restart exited with status 3.

## Cause

The periodic check only asked whether each name existed. Only the writer compared identity and length, and only for its own file.

## Fix

Both use one function. A segment keeps its file identity, and its minimum length is the distance to the next segment.

The first version stopped the node at any change of identity. Another tester (a model) showed that a `chmod` on overlayfs causes one. A closed segment with a new identity is therefore read, and accepted if it has all its frames.

## Test

`wal::identical_copy_of_a_closed_segment_is_accepted`, and `wal::truncated_or_replaced_segment_is_reported_if_it_has_a_required_frame`, for written and for recovered segments.

## Cost

One `open` and two `statx` calls per segment, twice a second.
