# A rolled-back successor confirmed the primary that it had deposed

- **Found by:** an independent tester (a model).
- **Symptom:** with two nodes and k = 0, the follower is promoted with `--accept-data-loss`, gets a follower, and is rolled back to before the promotion. No node led. When the old primary returned,
  both served old rows, also with `MAXLAG`.
- **Cause:** the running follower named the later term in each `Hello`. A node in the follower's role only postponed it, and never asked a node that its own log did not name.
- **Fix:** a `Hello` with frames and a follower set of a term that this node has led makes it enter that term, stop its reads, and survey that set. The existing path then fetches the log and resumes.
- **Test:** `successor_that_is_rolled_back_to_before_its_promotion_confirms_no_deposed_primary`.
- **What remains:** while all followers of the lost term are down, no running disk knows of the promotion. That is [a rollback to before the first follower](limit-rollback-without-followers.md).
- **Cost:** none.
