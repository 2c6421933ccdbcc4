# An interrupted `repair --reseed` led to the deletion of the old files

An independent tester (a model) found it. After a kill or an I/O error, the follower seeded itself over its old files, and
`damaged-N/` lacked them.

## Cause

The node file was marked empty before the files were moved.

## Fix

It is marked last. After an interruption the node exits with 3, and `repair --reseed` must run again; the old files can then
be in two directories.

## Test

`repair::interrupted_reseed_loses_no_old_file`.
