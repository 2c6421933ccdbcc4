# A forced promotion gave the LSNs of discarded commits another meaning

- **Status:** fixed by [one quorum function](one-quorum-protocol.md). Each term has its own LSNs, so nothing is discarded, and the expected failure below passes. The rest of this entry describes release 0.2.0.
- **Found by:** two independent testers (models).
- **Symptom:** a cut-off primary has uncommitted frames. Its successor acknowledges other commits with those LSNs, and is lost with the third voter. After `promote --without-majority`,
  232 of 400 discarded LSNs passed `MINLSN` and worked as feed cursors.
- **Cause:** the promotion jumped from the end of the candidate's log, and so committed those frames.
- **Fix:** the winner saves the frames that no supporter knows to be committed in `diverged/`, and jumps from before them. It does so only if a majority can have elected an unknown primary without the vote of
  the one that wrote those frames.
- **Same mistake:** two promotions that did not know each other jumped to about the same LSN. Each jump now ends where the remainder by 2^40 is the time in microseconds.
- **The first fix was wrong twice,** as an independent tester (a model) showed. It cut the log whenever two voters were missing, which discarded acknowledged commits that all three survivors of five held
  (`survivors_keep_their_last_frames_if_no_election_can_have_replaced_them`). And it left the time out of a jump by a majority, although `member remove --lost` can remove the only node that knew
  an earlier one (`promotion_shares_no_lsn_with_that_of_a_node_which_is_declared_lost`).
- **The second fix** overlooked that one of two voters wins alone after `member remove --lost` (`standby_of_two_lost_voters_discards_the_frames_that_one_of_them_may_have_replaced`).
- **Rejected:** keeping the frames and answering `DIVERGED` for their LSNs. Their row versions would still match those of the lost history.
- **Tests:** `lsn_of_a_commit_in_an_unknown_term_is_reported_as_discarded`, `promotions_that_do_not_know_each_other_share_no_lsn`.
- **Cost:** such a promotion also discards acknowledged commits whose quorum no survivor had learned, or after a restart had stored. That takes up to 100 ms.
- **What remains:** a voter on an old disk can hide a term from a forced promotion, if the other voters of that term are missing too.
  The expected failure `forced_promotion_with_a_supporter_on_an_old_disk_reuses_no_lsn` shows it.
- **The attempt that failed:** each restarted supporter counted as a possible voter of an unknown primary, and `--accept-data-loss` alone cut the log too. That test then passed, but
  `forced_promotion_after_a_power_loss_keeps_the_last_acknowledged_commit` failed: a plain power loss with one dead node discarded an acknowledged commit that the promoted primary held. The attempt was undone, as that fault is far more common.
- **Why no rule for the promotion passes both:** take voters P, A and B with k = 1. B is gone, P and A have restarted in term 1, and P's log ends with frames whose quorum it has not stored.
  In one history B synced them, P acknowledged them, and the power failed. In the other, A and B elected a successor that acknowledged other commits with those LSNs, and A was rolled back.
  The two disks are the same in both. Only storing the quorum before each acknowledgement, a further sync per commit, would separate them, and only if P survives. That was not built.
