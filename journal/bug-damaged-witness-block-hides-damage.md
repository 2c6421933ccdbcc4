# Three flipped bits trimmed acknowledged commits

**Found by:** It was a documented limit. An independent tester (a model) showed it on a real node.

## Symptom

With one flipped bit in the last group, and one in each record of the newest witness block, a node started with 10 of 110 acknowledged rows and an empty `last_error`.

## Cause

`Witness::read` fell back to the older block, and the verdict treated that lower bound as the truth.

## Fix

If a block has no valid record, recovery halts. `repair` treats such a witness as lost, so a primary needs `--accept-data-loss`.

A torn write ends at one byte, or keeps old and new sectors, so it invalidates at most one of the two records of a block. A power loss therefore still needs no operator.

| Rejected option | Reason |
|---|---|
| Halt only if the invalid frame directly follows the witnessed position | The damage can be in any frame of the last groups |
| Halt only where recovery would report a torn tail | In a recycled segment, a lone frame with a damaged header looks like old contents |
| Start if only zeros follow the valid frames | This was the first fix. It still dropped a last group that read as zeros |

Testing the way back showed two more faults. The repair of a follower fetched frames until its primary paused, which under load took 19 s by chance; it now ends once the source's log
grows and the copy reaches the checkpoint. And the manual did not say that the only follower needs `member remove --lost` afterwards.

## Test

`wal::damage_to_the_last_group_and_to_a_whole_witness_slot_halts`, `wal::zeroed_last_group_and_lost_witness_slot_lose_no_frame_silently`, `wal::witness_write_that_is_torn_at_any_byte_needs_no_repair`, and
`process::witness_repair` for each role. The power-loss tests pass unchanged. Four tests that expected a start after a whole block was destroyed now expect the halt, and that every frame is salvaged.

## Cost

A node halts if a whole witness block is destroyed while it is stopped, even if no frame is damaged. That includes a device that destroys all 4 KiB of an interrupted write: its files equal those of a device that has lost
an acknowledged group and its witness. A running node [rewrites such a block](bug-scrub-skips-small-files.md).
