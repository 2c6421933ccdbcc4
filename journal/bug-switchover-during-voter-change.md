# A switchover during a change of voters gave one term two primaries

- **Found by:** an independent tester (a model).
- **Symptom:** four voters with k = 0 split in half, and a fifth enrolled beside the primary. After a switchover there and `--accept-data-loss` on the other side, both primaries passed `MAXLAG` and kept committing.
- **Cause:** only the old primary's lease knew that the earlier voters could still promote a node.
- **Fix:** that primary does not pause for a candidate until half of them hold the change.
- **Test:** `asynchronous_switchover_waits_until_half_of_the_earlier_voters_hold_a_change`.
- **The remainder:** a restart of the primary forgot the earlier voters too, so it paused for a candidate and passed `MAXLAG` without them.
  The node file (version 3) now holds each set of voters that the lease covers, including the current one. A set that differs from the log's is therefore an unsettled change,
  also on a disk from before that change. A primary that steps down at its start is never asked to pause, so its vote completes no majority for `--accept-data-loss`.
  The tests are `asynchronous_switchover_waits_for_the_earlier_voters_after_a_restart_of_the_primary` and those after it.
- **Same mistake:** the promotion of a node without a vote adds a voter, and its lease ignored the earlier ones (`promoted_node_without_a_vote_has_no_lease_until_half_of_the_earlier_voters_know_it`).
- **Rejected:** requiring a strict majority of the followers after each restart, which needs no stored state. One dead follower of two would then stop `MAXLAG`.
- **A mistake in the first fix:** another tester (a model) bypassed it with `CLUSTER.SYNC 1`, because the check applied only with k = 0. It also applies until half of the voters hold that rise (`rise_of_k_does_not_allow_a_switchover_during_a_change_of_voters`).
- **Cost:** such a switchover is refused after 10 s, with the absent voters and the remedy. Each change of voters writes the node file twice. Earlier builds cannot read version 3.
- **A lead that was checked:** the candidate records a primary that refuses to pause as stalled. `--accept-data-loss` may then do without it, but needs a majority of the other voters,
  which is safe. Its vote was still counted if it arrived, and no longer is. That race was found by reading, and has no test.
