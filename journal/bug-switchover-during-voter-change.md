# A switchover during a change of voters gave one term two primaries

- **Found by:** an independent tester (a model).
- **Symptom:** four voters with k = 0 split in half, and a fifth enrolled beside the primary. After a switchover there and `--accept-data-loss` on the other side, both primaries passed `MAXLAG` and kept committing.
- **Cause:** only the old primary's lease knew that the earlier voters could still promote a node.
- **Fix:** that primary does not pause for a candidate until half of them hold the change.
- **Test:** `asynchronous_switchover_waits_until_half_of_the_earlier_voters_hold_a_change`.
- **What remains:** a restart of the primary before the switchover also forgets the earlier voters.
  The expected failure `asynchronous_switchover_waits_for_the_earlier_voters_after_a_restart_of_the_primary` shows that the switchover is then accepted.
- **A mistake in the first fix:** another tester (a model) bypassed it with `CLUSTER.SYNC 1`, because the check applied only with k = 0. It also applies until half of the voters hold that rise (`rise_of_k_does_not_allow_a_switchover_during_a_change_of_voters`).
- **Cost:** such a switchover is refused after 10 s, and the error says only that the primary did not pause.
