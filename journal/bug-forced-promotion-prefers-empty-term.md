# A forced promotion preferred a term without commits to acknowledged commits

- **Found by:** `random_histories`, once in about 10,000 seeds with a clone.
- **Symptom:** with k = 0, a clone wins a term while its original is cut off and goes on committing. The clone commits nothing. `promote --accept-data-loss` then kept the clone's log, and moved the original's commits to `diverged/`, although a supporter held them.
- **Cause:** logs are ranked by term first, and an epoch frame suffices for that.
- **Fix:** each node reports its last transaction, and whether it has replayed all else. A lossy promotion passes over a log of a later term if another supporter of the same generation has a later transaction. The ballot names the rank
  of the log that was passed over, so its node can vote. That would also admit a supporter that has received more since the plan, so the candidate checks the logs in the votes. An ordinary election reports `forked_history` for the same case.
- **A candidate with the empty term is refused,** and the error names the node to promote. Rewinding its own log before the vote would need a second kind of rejoin, for a step that the operator can take at once.
- **Rejected:** ranking all logs without their trailing epoch frames. With k = 1 that revives uncommitted frames which a later term has replaced.
- **What no node can detect:** the fork itself. If both sides have commits, no log holds all of them. The later term stays, and the other side is saved in `diverged/`.
- **Tests:** `forced_promotion_keeps_the_commits_of_the_original_if_its_clone_has_none`, `forced_promotion_saves_the_commits_of_the_original_if_its_clone_has_others`, and the model's `forced-after-clone`.
