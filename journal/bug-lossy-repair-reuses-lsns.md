# After `repair --accept-data-loss`, new commits reused acknowledged LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** for a discarded commit, `MINLSN`, a feed cursor and a `CHECK` of its row version all succeeded.
- **Cause:** a primary jumped only after it had fetched frames from a follower.
- **Fix:** the repair stores the same mark in the node file. A copied primary that a follower has halted jumps too, once the operator has accepted the loss.
- **Same mistake,** found by a second independent tester (a model): a synchronous log led to an election that dropped the mark (`repair_that_returns_to_a_synchronous_log_reuses_no_lsn`). Nor was there a jump after a rollback to
  before k became 0 (`election_after_a_rollback_to_before_asynchronous_commits_reuses_no_lsn`), or on a copy whose followers were not ahead (`copy_that_lacks_only_unshipped_commits_reuses_no_lsn`).
- **What remains:** after a block-level rollback that loses only unshipped commits, nothing shows that the disk is old, and their LSNs are reused. Expected failure: `rollback_that_loses_only_unshipped_commits_reuses_no_lsn`.
- **Tests:** `primary_reuses_no_lsn_after_a_repair_that_may_have_lost_frames`, `refusal_survives_restart_until_follower_is_declared_lost`.
- **Cost:** LSNs jump even if that repair or copy has lost nothing.
