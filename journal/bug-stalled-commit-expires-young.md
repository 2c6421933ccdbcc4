# The row of a stalled commit expired young

**Found by** an independent tester (a model) who tried to break [the fix that lets rows age during a stall](bug-stall-stops-row-age.md). That fix caused it.

**Symptom.** A `PUT` waited 14 s for its quorum. `TABLE.EXPIRE AGE 12s` deleted the row 4 ms after it had become readable.

**Cause.** A commit frame has the uptime at which it was sequenced. The commits at the start of a stall therefore aged throughout it.

**Fix.** The primary notices each frame that is unpublished for over 5 s. Before its next commit, it logs a barrier frame with a version and an uptime, from which the later rows age.
Replay needs that frame, because a stall and an idle period leave the same commit frames. Earlier releases ignore a barrier's payload, so no format version changes.

**Rejected.** A correction only in the sequencer's memory is lost at a restart or a failover. A threshold of 100 ms would add frames, and so shift LSNs, on any busy machine.

**Tests.** `expiry::row_of_a_stalled_commit_ages_from_the_end_of_the_stall` and `expiry::expiry_keeps_the_row_of_a_commit_that_is_still_stalled` in `crates/engine/tests`.

**Cost.** A lock per step of the sequencer, and a lock and a reading of the clock per publication. Not timed.

**Shorter waits.** That fix left up to 5 s of a commit's wait in the age of its rows. Now the primary ages the rows of its own epoch from their publication, which it keeps in memory.
For the rows of earlier epochs it adds 5 s to the logged uptime, the most that has no barrier frame, but goes no further than its own start. Those rows expire up to 5 s late,
which two tests with restarts now wait for. The tests are `expiry::commit_wait_under_5_seconds_does_not_count_toward_row_age` and `expiry::expiry_keeps_the_row_of_a_commit_that_has_waited_for_under_5_seconds`.
