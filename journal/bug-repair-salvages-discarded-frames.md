# `repair` salvaged frames that a rejoin had discarded

An independent tester (a model) found it. A node lost the segment that began at an earlier cut of its log. `repair` was
refused, although the follower had every frame.

## Cause

Discarded frames stay in their segment, and only the next segment marks its end. The repair always preferred the node's own
frames.

## Fix

If no node continues the copied log, a second attempt fetches the frames of the last copied segment too. The witness proves
either result. A refusal can therefore take two copies of the log.

## Test

`repair::discarded_frames_before_lost_segment_are_not_salvaged`.
