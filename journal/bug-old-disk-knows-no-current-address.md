# A former primary waits on a disk that knows no current address (open)

- **Found by:** the simulation, in seed 1200005744 of `old-disks` at 886052a.
- **Symptom:** all addresses change, another node is promoted, and the first primary loses its vote. Its disk is then rolled back to before all of that. It waits for its follower at the old address, and serves nothing. The new primary is unaffected.
- **Cause:** that disk and its command line name no current address, and a serving primary does not call an absent follower that has no vote.
- **Remedy:** restart the node with `--follow` and the primary's address.
- **Fix:** none has been tried. The primary could call its absent followers, but it drops one from its set once another holds all its frames.
- **Test:** `former_primary_without_a_vote_rejoins_on_a_disk_from_before_an_address_change` is an expected failure, and also runs the remedy.
