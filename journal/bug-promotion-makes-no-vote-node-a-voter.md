# A switchover made a `--no-vote` node a voter for good

- **Found by:** an independent tester (a model).
- **Symptom:** after a switchover to it and back, elections needed 3 of 4 voters.
- **Cause:** a primary is a voter, and `promote` ignored the flag.
- **Fix:** such a node refuses a plain `promote`. It accepts `--accept-data-loss`, so that a distant follower can take over in a disaster without a restart.
- **Test:** `follower_that_declines_the_vote_refuses_a_switchover`.
- **Cost:** a switchover to it needs a restart without the flag.
- **The remainder:** after `--accept-data-loss` it stayed a voter. A report does not distinguish `--no-vote` from a follower that is catching up, so such a primary now names itself in `removed_ids`.
  Its successor removes it once it streams and commits can do without it (`follower_that_declines_the_vote_loses_it_after_a_forced_promotion_and_a_switchover`).
