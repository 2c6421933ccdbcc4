# With a long `--election-timeout`, `promote` hung for minutes

- **Found by:** CI, once: `test_switchover_aborts_an_open_import` uses a timeout of one hour, and its `promote` did not answer within 120 s.
- **Cause:** after a failed attempt, a promotion waited for 2 to 40% of the election timeout, although it has only 10 s in all. The run kept no log of
  that attempt. It probably met [the refusal during a change of voters](bug-switchover-during-voter-change.md), which the test had just made.
- **Fix:** the pause is at most 1 s. With the default timeout, nothing changes.
- **Test:** `refused_switchover_ends_despite_a_long_election_timeout`.
- **Cost:** none.
