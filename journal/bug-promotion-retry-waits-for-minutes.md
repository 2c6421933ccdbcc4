# With a long `--election-timeout`, `promote` hung for minutes

- **Found by:** CI, once: `test_switchover_aborts_an_open_import` uses a timeout of one hour, and its `promote` did not answer within 120 s.
- **Cause:** after a failed attempt, a promotion waited for 2 to 40% of the election timeout, although it has only 10 s in all. The run kept no log of
  that attempt. It probably met [the refusal during a change of voters](bug-switchover-during-voter-change.md), which the test had just made.
- **Fix:** the pause is at most 1 s. With the default timeout, nothing changes.
- **Test:** `refused_switchover_ends_despite_a_long_election_timeout`.
- **Cost:** none.
- **Same mistake,** found by an independent tester (a model): the fetch from a dead primary waited for a whole election timeout, and blocked the forced promotion. The sync after it and the primary's pause waited for two.
  In an operator's promotion, that timeout now counts as at most 5 s (`fetch_from_a_dead_primary_ends_despite_a_long_election_timeout`, `pause_for_a_dead_candidate_ends_despite_a_long_election_timeout`).
