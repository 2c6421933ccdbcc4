# Commits were acknowledged behind reported log damage

**Found by:** An independent tester (a model).

## Symptom

A bit flipped in a frame after the checkpoint of a running primary. The scrub reported it, and `health` was `failing`. The node acknowledged 100 more commits and stopped with status 0. Its restart exited with status 3, so without a follower or a backup those commits were lost.

## Cause

The node had the right state in memory, but a report of damage did not lead to a checkpoint.

## Fix

If the scrub, a sender or a feed reports a segment that recovery reads, the node closes it, aborts the imports that need it, and takes a checkpoint past it. A primary withholds all replies to writes until that checkpoint is durable, and a stop waits for it for up to 20 s. The damage stays in `last_error`, and still stops every stream that reads it. `crates/engine/src/log_damage.rs` has the steps.

Recovery also reads the header of each older segment, so no checkpoint helps against damage there. The node writes such a header again from memory. If that fails, it truncates the log through that segment.

Replies are withheld, not refused: the commits in flight need that anyway, and on a full disk a drop must still apply so that the checkpoint fits.

## Wrong guesses

- A checkpoint at the report does not help in the open segment, because recovery verifies the whole segment in which replay starts.
- The first fix waited until the segment was full and no import was open, and acknowledged commits meanwhile.
- The second retried an unwritable header forever, which blocked all commits, and let a stopping follower wait after its stream was closed. An independent tester (a model) found both.

## Followers

A follower takes the same steps, but cannot abort an import. A synchronous one [counts as a copy of no commit](bug-damaged-voter-blocks-confirmation.md) during the checkpoint. That cannot start earlier: the checkpoint needs the segment's last frames to be committed and the primary's imports to end, and both can need its acknowledgements.

If it restarts before then, it halts and does not vote, as if its disk had failed. The primary still has those commits. After a promotion, the epoch frame aborts the imports, and the node withholds replies like any primary.

An independent tester (a model) saw a follower whose checkpoint kept failing win an election, and block all commits. Such a voter now stands for election last (`voter_that_cannot_checkpoint_past_log_damage_stands_for_election_last`).

## Test

`log_damage::*` in the engine. `commits_survive_reported_damage_in_open_segment`, `stop_waits_for_the_checkpoint_past_reported_damage` and `stopping_follower_receives_the_end_of_an_import_that_pins_damaged_log` with processes.

## Cost

Per damaged segment, writes pause for one checkpoint, and the imports that need it must run again. If the checkpoint cannot be written, writes time out, and `health` names the cause; a primary then resigns if other voters can commit (`primary_that_cannot_checkpoint_past_log_damage_hands_over`). A crash before the checkpoint still halts the next start, as any damage in needed log does.

The node acts only on damage that it has found. The scrub reads the padding after the last frame, and the header of an empty last segment, only in the first pass after the next frame.
