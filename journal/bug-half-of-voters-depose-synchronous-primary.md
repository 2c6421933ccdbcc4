# A synchronous primary kept committing after half of the voters had replaced it

- **Found by:** a developer (a model) by reading, and an independent tester (a model) on real processes.
- **Symptom:** four voters with k = 2 split in half, and one half was promoted with `--accept-data-loss`. The old primary enrolled a new follower, or lowered k, and acknowledged commits that were later discarded.
- **Cause:** the promotion left the primary fewer than k + 1 voters. But a change of membership needs only enough earlier voters to block an election, which is half of an even number.
- **Fix:** the missing voters must be too few for that too. Otherwise the promotion needs `--without-majority`.
- **Rejected:** requiring more voters for a change. A cluster that has lost two followers of three could then not recover by enrolling new ones.
- **Same mistake:** a primary that restarted with `--trust-copied-directory` forgot that a rise of k from 0 had not reached half of the voters.
- **Tests:** `half_of_the_synchronous_voters_cannot_replace_a_primary_that_has_enrolled_another`, `first_synchronous_commit_also_waits_after_a_trusted_restart`.
- **Cost:** exactly half of four or more synchronous voters, without the primary, now need `--without-majority`.
