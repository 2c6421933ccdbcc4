# A voter that could not checkpoint past log damage blocked commits after another's restart

- **Status:** a primary now resigns after an election timeout with log damage that no checkpoint has passed, so the expected failure below passes. A damaged voter also withholds its copy after it reconnects, which it did not.
- **Found by:** an independent tester (a model). It came with [the fix for log damage](bug-commits-behind-reported-log-damage.md).
- **Symptom:** with three voters and k = 1, one follower reported damage in its open segment, and its checkpoint kept failing. After a restart of the other follower, or a failover, no commit succeeded. `progress` named no node.
- **Cause:** the frame that confirms a restarted process needs a confirmed follower, and the damaged one had stopped appending in order to withhold its acknowledgements.
- **Fix:** an acknowledgement says two things: that the voter elects no log without the frame, and that it can recover the frame. The damaged voter now keeps appending, and reports only the first, in a trailing field. A commit needs the usual quorum, and k + 1 copies on other voters. A primary of an earlier release sees no acknowledgement, and still waits.
- **Rejected:** acknowledging again once the checkpoint has failed. A commit could then have one recoverable copy.
- **Waits that remain:** commits wait if too few other voters run. A voter whose checkpoints fail also stops appending once its memory is full, as in `154fe1c`, and then confirms no restart. That wait is required: without the frame, this voter could elect a clone of the restarted one. In both cases `progress` names the voter and the step.
- **Still open:** an independent tester (a model) showed that the damaged voter is elected if the primary dies just after the intact one has restarted, in 3 of 32 random rounds. It then answers no write until a `promote`, because log damage is no cause to resign. No fix was built. The expected failure `primary_that_cannot_checkpoint_past_log_damage_hands_over` shows the missing resignation.
- **Tests:** `voter_that_cannot_checkpoint_past_log_damage_blocks_no_commit_after_another_restarts`, `voter_that_cannot_checkpoint_past_log_damage_is_no_copy_of_a_commit` and `primary_names_the_voter_that_cannot_append_the_confirmation_of_another`.
- **Cost:** one byte per report.
