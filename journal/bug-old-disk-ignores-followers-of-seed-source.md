# An old disk ignored the followers that its lost seed source had named

- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, the primary was rolled back to before follower L joined, and L was down. It seeded from S, which failed during the copy. After `member remove S --lost`, it served without 48 rows that L held, and both halted when L returned.
- **Cause:** each answer of S named L, but a fetching primary stored such a set only if it showed a later term.
- **Fix:** it merges each later set of its own into the stored one. The result ranks just below the later set, so a follower that reports after a complete fetch still replaces it.
- **Rejected:** adopting the later set. It omits an absent follower whose frames S held, and which is their only holder once S is lost.
- **Test:** `old_disk_that_loses_its_seed_source_waits_for_each_known_follower`.
- **Cost:** after the loss of the source, the primary waits for the members of both sets.
