# The removal of a cut-off voter let a deposed primary pass `MAXLAG`

- **Found by:** a developer (a model) by reading, and an independent tester (a model) on real processes.
- **Symptom:** with k = 0, `member remove` named a voter behind a partition, where a node was promoted with `--accept-data-loss`. The old primary passed `MAXLAG` with outdated rows, and accepted a switchover.
- **Cause:** the lease dropped a removed voter at once, although that voter still counted itself.
- **Fix:** the lease covers each earlier set of voters until half of it holds the change. Only `--lost` takes a voter out. Meanwhile a further change is refused, because two
  removals would leave each side with a majority. The removal of a running voter returns once the change has settled, so that the voter can then be stopped.
- **Tests:** `removed_voter_that_is_cut_off_stays_in_the_lease`, `removals_during_a_partition_give_the_two_sides_no_separate_majorities`.
- **A mistake in that fix,** found by another tester (a model): it refused a further change only once the earlier voters had been silent for an election timeout.
  The change now waits up to 5 s for the previous one, and is otherwise refused (`second_change_of_voters_is_refused_before_the_election_timeout`).
- **Same mistake,** found by that tester: the reversal of an uncommitted rise of k counted as a synchronous commit, which renewed the lease and dropped the earlier voters.
  The rise now stays pending until replication is asynchronous again (`reverted_rise_of_k_renews_no_lease`).
- **Cost:** after the removal of a dead only follower, `MAXLAG` stays refused until `member remove --lost`. `progress` says so.
