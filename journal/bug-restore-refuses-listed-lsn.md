# `restore --lsn` refused an LSN inside a listed range

An independent tester (a model) found it. The message was `cannot restore LSN 13: the backup covers LSN 12 to 25`.

## Cause

A checkpoint also covers the frames between its last commit and its position, but the planner chose it only for the LSN of
that commit.

## Fix

It is chosen for all those LSNs, except for ones that its history jumped over, which may be discarded commits. That costs a
read of its manifest.

## Test

`backup::lsn_between_commit_and_position_of_oldest_checkpoint_restores`.
