# After `repair --accept-data-loss`, new commits reused acknowledged LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** for a discarded commit, `MINLSN`, a feed cursor and a `CHECK` of its row version all succeeded.
- **Cause:** a primary jumped only after it had fetched frames from a follower.
- **Fix:** the repair stores the same mark in the node file. A copied primary that a follower has halted jumps too, once the operator has accepted the loss.
- **Tests:** `primary_reuses_no_lsn_after_a_repair_that_may_have_lost_frames`, `refusal_survives_restart_until_follower_is_declared_lost`.
- **Cost:** LSNs jump even if that repair has lost nothing.
