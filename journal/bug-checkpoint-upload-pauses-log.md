# A checkpoint's upload paused the log's

An independent tester (a model) found it. With more than four new table files on a slow link, a commit waited 10 s for its
upload instead of 1 s.

## Cause

One loop read frames and file chunks from one connection, and waited there for a free upload slot.

## Fix

The backup requests only as many files as it has free slots, so the loop never waits for one. That costs a round trip and up
to 50 ms for every five files.

The first fix gave the files their own connection. The node sent every frame on both, and frames precede chunks. A tester
showed that a link with less than twice the log's rate then never delivers a checkpoint.

## Test

`backup::log_is_archived_while_table_uploads_are_blocked` and `backup::sources::backup_receives_log_only_once`.
