# A primary with a full disk rejected a restarted follower

- **Found by:** an independent tester (a model).
- **Symptom:** the follower answered `LOADING` while the disk was full. That primary could not vote in a switchover either.
- **Cause:** both need a write of the node file, and only a start released `wal/reserve`.
- **Fix:** such a write takes 1/64 of the reserve file, and tries again. A process does that at most 32 times; the first fix had no bound.
- **Rejected:** releasing the whole file. Whatever filled the disk would take that space too, and the next start needs it.
- **Test:** `primary_with_a_full_disk_admits_a_follower_and_votes_in_a_switchover`.
- **Cost:** the reserve is that much smaller until the next start.
