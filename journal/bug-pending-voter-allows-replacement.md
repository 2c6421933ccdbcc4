# The only follower was replaced without `--lost` while a third voter was pending

- **Found by:** the simulation (`old-disks`, seed 1460005311 at 15a1457).
- **Symptom:** two voters, k = 1. The follower is absent, a third node enrolls, and another one starts at the follower's address. Commits resume without the operator. If that follower had only moved, it could elect an old disk of the primary that lacks them. No run showed that loss.
- **Cause:** a replacement needs more than two voters, but only the newest membership was counted, which was not committed.
- **Fix:** no enrollment removes the follower of a membership of two voters that is still in force.
- **Wrong guess:** that the simulation's assertion was wrong, as a third voter alone could commit. It cannot.
- **Test:** `pending_third_voter_lets_no_node_replace_the_only_follower`.
- **Cost:** that case needs `member remove --lost`, as documented.
