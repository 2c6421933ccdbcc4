# `promote` on a restarted primary changed k

- **Found by:** an independent tester (a model).
- **Symptom:** k fell from 1 to the 0 of its command line, and commits were acknowledged without a follower.
- **Cause:** `--sync-followers` applies when a primary is elected again after its restart, and that included an operator's promotion.
- **Fix:** it applies only in an automatic election.
- **Test:** `promotion_of_a_restarted_primary_keeps_the_synchronous_follower_count`.
- **Cost:** none.
