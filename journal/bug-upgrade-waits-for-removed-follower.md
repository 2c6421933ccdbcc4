# After the upgrade from 0.1.0, the primary waited for a follower that was removed long ago

- **Found by:** an independent tester (a model).
- **Symptom:** no node served, although all were running.
- **Cause:** 0.1.0 lists every node that has ever followed, and the upgrade took that list for the current followers.
- **Fix:** while the last membership has format version 1, the start waits only for its voters, which would report any later set. Without another voter, it waits for each follower that was not removed.
- **Test:** `first_start_waits_for_the_voters_but_not_for_a_follower_that_was_removed`.
- **Cost:** at that one start, a follower without a vote gets only 200 ms to show that the disk is old.
