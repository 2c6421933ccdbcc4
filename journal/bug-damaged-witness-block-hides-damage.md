# Three flipped bits trimmed acknowledged commits

**Found by:** It was a documented limit. An independent tester (a model) showed it on a real node.

## Symptom

With one flipped bit in the last group, and one in each record of the newest witness block, a node started with 10 of 110 acknowledged rows and an empty `last_error`.

## Cause

`Witness::read` fell back to the older block, and the verdict treated that lower bound as the truth.

## Fix

If a block has no valid record, recovery starts only if nothing but readable zeros follows the valid frames. `repair` treats such a witness as lost, so a primary needs `--accept-data-loss`.

A torn write ends at one byte, or keeps old and new sectors, so it invalidates at most one of the two records of a block. A power loss therefore still needs no operator.

| Rejected option | Reason |
|---|---|
| Halt only if the invalid frame directly follows the witnessed position | The damage can be in any frame of the last groups |
| Halt only where recovery would report a torn tail | In a recycled segment, a lone frame with a damaged header looks like old contents |
| Halt at every lost block | Zeros behind the last frame mean that no group was written, or that the device has dropped a synced group and its witness. The second is a rollback, which also happens with an intact witness, and which the followers reveal |

## Test

`wal::damage_to_the_last_group_and_to_a_whole_witness_slot_halts`: a damaged header, a damaged payload and an unreadable block, in new and recycled segments. The power-loss tests pass unchanged.

## Cost

A node whose last segment is recycled halts if a whole witness block is destroyed while it is stopped, even if no frame is damaged. A running node [rewrites such a block](bug-scrub-skips-small-files.md).

## Expected failures

`wal::zeroed_last_group_and_lost_witness_slot_lose_no_frame_silently`: if the newest witness block is lost and the whole last group reads as zeros, recovery starts without that group. This is the third row of the table.
