# A restart did not wait for a follower that had once been removed

- **Found by:** an independent tester (a model).
- **Symptom:** a follower is removed, promoted, and demoted again. A disk of the primary that was saved while it was down served old rows at once after a rollback.
- **Causes:** the promotion made it a voter, but left it in `removed_ids`. And a primary took a removed follower that had disconnected for retired, although `member remove` only takes a vote.
- **Fix:** a voter leaves `removed_ids`. A removed follower stays a member like any other, until another holds its frames or it is declared lost. A node file in which the previous release has retired its followers
  keeps that meaning, so an upgrade waits for none of them.
- **Test:** `disk_that_was_saved_while_a_removed_follower_was_down_waits_for_it`.
- **Cost:** retiring the last follower needs `--lost`. Otherwise the primary's next restart asks for it.
