# `export` and `tail` failed if a connection was lost during `SNAPSHOT.CLOSE`

An independent tester (a model) found it. A proxy closed one connection at that request, and both commands exited with 1 beside
a healthy node. They survived the same fault at `TABLE.LIST`.

## Cause

Both open and close a snapshot at their start, and returned the error of `Snapshot::close`, which makes one attempt.

## Fix

They ignore that error. The cost is that the node keeps the snapshot until its timeout.

## Test

`transfer::lost_connections`.
