# The lease waited for voters that had been replaced in synchronous mode

- **Found by:** an independent tester (a model).
- **Symptom:** two of four voters were replaced together with k = 1. After `member sync-followers 0`, a healthy cluster refused `MAXLAG` and switchovers.
- **Cause:** the lease kept the earlier voters, although the change had committed.
- **Fix:** it keeps none once all voters that can promote a node know a synchronous membership. `member remove --lost` also accepts an earlier voter.
- **Test:** `lease_needs_no_voters_that_were_replaced_in_synchronous_mode`.
- **Cost:** none.
