# An enrollment or a resignation during a change of voters gave one term two primaries

- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, one side of a partition was promoted with `--accept-data-loss`. The other changed its voters and raised k. It then elected a primary of the same term, after a second enrollment, two restarts, or a resignation.
- **Cause:** only commands and switchovers waited until half of the earlier voters held the change.
- **Fix:** a resignation waits too.
- **Tests:** `primary_resigns_only_after_a_change_of_voters_is_settled`. The expected failures are `enrollment_waits_for_the_previous_change_or_a_declared_loss` and `restarted_primary_enters_no_new_term_before_a_removal_is_settled`.
- **Cost:** a primary with a low or slow disk stays until the earlier voters return or are declared lost.
- **Failed attempt:** making enrollment wait passed the second expected failure. In the first, the new node then never enrolled after the absent voter had returned. The cause of that is unknown.
- **Still open:** a follower enrolls while the current voters cannot commit, and elections do not read the stored voter sets.
