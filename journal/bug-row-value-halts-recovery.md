# A row value made every node refuse to start

**Found by:** An independent tester (a model), by reading the order of the checks of a packed frame.

## Symptom

A client stored values that looked like packed frames of an unknown kind. After their segments were recycled, the primary and its follower exited with status 3 at every start: `the intact frame with LSN 505 has the unknown kind 99`. No fault was involved.

## Cause

A recycled segment has its old bytes behind the last frame, and recovery tries them as the next frame. `unpack_frames` reported an unknown kind before it compared the stored previous position with the real one. All earlier checks were self-contained, so a value could pass them. Plain frames had the right order.

## Fix

The previous position is compared first, before decompression. A stale value cannot hold that running checksum, which depends on the value itself. The stream reader and the salvager share the function. A directory that was stuck starts again.

A stale value that looks like a later header can still make a clean start log "trimmed an unsynced log tail". Recovery does the same in both cases. Telling them apart would need a generation in each block.

## Test

`wal::packed_frame_of_unknown_kind_halts_only_if_it_continues_the_running_checksum`. It also checks that a real frame of an unknown kind still halts.

## Cost

None.
