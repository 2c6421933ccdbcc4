# A checkpoint's upload paused the log's

An independent tester (a model) found it. With more than four new table files on a slow link, a commit waited 10 s for its
upload instead of 1 s.

## Cause

One loop read frames and file chunks from one connection, and waited there for a free upload slot.

## Fix

Table files have their own connection and task. The cost: the node sends frames on both connections while files are being
copied.

## Test

`backup::log_is_archived_while_table_uploads_are_blocked`.
