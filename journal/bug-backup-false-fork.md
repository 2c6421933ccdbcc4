# A backup took the uncommitted frames of a former primary for a fork

An independent tester (a model) found it. After a lossless failover, a continuous backup reached the former primary before it
had rejoined, and exited with `forked history`.

## Cause

`admit_copy` compared the archived position with the durable log, also above the quorum LSN, where a successor may have other
frames.

## Fix

A difference above the quorum LSN postpones the request, so the backup tries the other nodes. A real fork is reported once
the frame is committed.

## Test

`backup::promotions::uncommitted_frames_of_former_primary_are_no_fork`.
