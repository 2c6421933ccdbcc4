# A deposed synchronous primary kept committing

- **Found by:** two independent testers (models), one with a random history check.
- **Symptom:** with 5 voters and k = 1, three voters accepted `promote --accept-data-loss`. The primary and its remaining follower acknowledged commits and passed `MAXLAG` for as long as the partition lasted.
- **Cause:** that promotion needed a majority, which need not meet a set of k + 1 voters.
- **Fix:** it must also include the primary or lack at most k voters. Otherwise it needs `--without-majority`.
- **Same mistake:** voters that had missed a change from k = 0 to 1 would still count by the asynchronous rule. Commits now wait until half of the other voters hold that change.
- **Rejected:** a lease in synchronous mode. It repairs `MAXLAG`, but not the acknowledgements.
- **Tests:** `promotion_that_leaves_the_primary_able_to_commit_is_refused`, `first_synchronous_commit_waits_until_the_other_voters_cannot_promote_without_knowing_it`.
- **Cost:** the stronger flag and that wait, both only with at least 2k + 2 voters.
