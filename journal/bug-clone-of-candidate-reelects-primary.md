# The clone of a candidate re-elects the old primary beside the winner

- **Found by:** the simulation, `old-disks --seed 3400001435` at 2ff89b5. It also fails at 996e335.
- **Symptom:** with k = 0 and two voters, the follower is cloned during its switchover, and the clone takes its address. The follower wins term 2 with the old primary's vote. The old primary meanwhile wins term 3 with the clone's. Both log LSN 114, and the winner of term 2 halts when they meet. Commits that it acknowledged until then would be lost; this run had none.
- **Cause, from the trace:** the old primary takes the clone for its restarted candidate, which has not won.
- **Status:** fixed by the new protocol. A primary with k = 0 commits only once a quorum has stored its term, and each later election then needs its vote.
- **Test:** `clone_of_a_candidate_does_not_reelect_the_old_primary_beside_it` tries each tick of a switchover for the clone and for the partition.
