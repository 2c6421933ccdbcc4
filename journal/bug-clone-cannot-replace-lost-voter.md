# `member remove --lost` was refused although a clone could replace the voter

- **Found by:** the simulation (`old-disks`, seed 1450001107 at ec7c6e0).
- **Symptom:** two voters, k = 1. The voting follower is destroyed, and the only other follower is a former clone at another address. Commits wait, and the primary advises `member remove --lost`, but refuses it. Nothing was lost.
- **Cause:** a clone enrolls only once the voters are too few for k, and a removal that leaves too few is refused.
- **Fix:** that removal makes a clone that has caught up a voter in the same frame, as it does for a new node at the lost address.
- **Test:** `clone_replaces_a_lost_voter_at_another_address_if_commits_need_it`.
- **Cost:** none.
