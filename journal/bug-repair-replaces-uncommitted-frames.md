# `repair` refused a former primary with uncommitted frames

An independent tester (a model) found it. One bit was flipped in a committed frame of a crashed synchronous primary. `repair`
said `no node has the frame after LSN 9`, although both other nodes had it.

## Cause

A fetch ran to the end of the segment, so it replaced the node's intact last frames with the successor's. The checksum in the
witness then differed.

## Fix

Two histories part only at an epoch frame, so a fetch stops before each, and the node's own frames are tried first. That
costs one connection per epoch.

## Test

`repair::former_primary_with_uncommitted_frames_is_repaired`.
