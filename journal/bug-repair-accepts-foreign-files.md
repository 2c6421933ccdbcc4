# `repair` found no damage in a directory that recovery rejects

An independent tester (a model) found it. With the `store` or `wal` of another database, it printed `found no damage`, and
the node then exited with 3.

## Cause

It compared the log and the checkpoint only by their LSNs.

## Fix

It also runs the check of `wal verify`, which compares the database id and the running checksums, and exits with 3. It
repairs nothing, since it cannot tell which part is foreign.

## Test

`repair::store_of_another_database_is_not_reported_as_intact`.
