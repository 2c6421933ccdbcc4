# `repair` discarded the log before the checkpoint

An independent tester (a model) found it. After one flipped bit in the oldest segment's header, or with a forgotten password,
`repair` exited with 0, and the node retained its log from LSN 1,004 instead of 1.

## Cause

Any failure before the checkpoint made the repair start again at the checkpoint. A damaged first header did so without a
message.

## Fix

The position in a damaged header is used if a frame continues its checksum. Giving up log needs `--accept-data-loss`, ends
with the damaged segment, and is in the report.

## Test

`repair::log_before_checkpoint_is_given_up_only_with_consent`.

## A destroyed header

An independent tester (a model) then found that the repair was refused if the checksum in the oldest segment's header was lost, although a
follower had the frames: a request for frames needs that checksum. The repair now asks another node for the position at that LSN. The
checkpoint and the witness verify the answer, like any fetched frame. The request is an existing message with the checksum 0, which a node of an earlier
release refuses. `repair::oldest_segment_of_truncated_log_is_fetched_without_its_header` shows it.
