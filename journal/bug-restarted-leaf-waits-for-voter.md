# A restarted leaf waited for an absent voter

- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0 and half of the voters down, it answered `LOADING` although it held every commit. A direct follower served.
- **Cause:** its only evidence from the primary was the lag mark, which stops when the primary's lease expires.
- **Fix:** the primary then sends a second mark, which relays forward. It ends a catch-up, and never counts for `MAXLAG`.
- **Test:** `restarted_leaf_serves_while_too_few_voters_bound_the_lag_of_its_primary`.
- **Cost:** one message in protocol version 3. Like a direct follower, a leaf can now start to serve below a primary that was deposed while it was cut off.
