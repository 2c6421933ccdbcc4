# A switchover made a `--no-vote` node a voter for good

- **Found by:** an independent tester (a model).
- **Symptom:** after a switchover to it and back, elections needed 3 of 4 voters.
- **Cause:** a primary is a voter, and `promote` ignored the flag.
- **Fix:** such a node refuses a plain `promote`. It accepts `--accept-data-loss`, so that a distant follower can take over in a disaster without a restart.
- **Test:** `follower_that_declines_the_vote_refuses_a_switchover`.
- **Cost:** a switchover to it needs a restart without the flag.
- **Expected failure:** `follower_that_declines_the_vote_loses_it_after_a_forced_promotion_and_a_switchover`. After `--accept-data-loss` the node stays a voter until `member remove`.
