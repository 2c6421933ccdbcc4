# A delayed stream replaces a later follower set (open)

- **Found by:** the simulation, `old-disks --seed 1800000104` (1 of 1,000 seeds).
- **Symptom:** with k = 0, a rolled-back primary passed its start-up check at LSN 128 without the follower that held LSN 264, and began an epoch. It halted as forked when that follower returned.
- **Cause:** the primary dropped follower L (set version 10), added it again (11) and announced it (12). The other follower was then cut off with version 10, which omits L. `Receiver::handle_followers` stores each set from the primary's stream unconditionally, so a delayed one replaces a later set that `Action::StoreFollowers` has stored. The versions were printed in the seed; the overwrite there is inferred.
- **Wrong guess:** the cause of `bug-old-disk-ignores-followers-of-seed-source.md`. The seed still fails with that fix.
- **Proposed fix, not tried:** let only the first set of a connection replace a later one, and only if the stored rank has not changed since the `Hello`. Otherwise use `adopt_if_later`.
- **Test:** `delayed_stream_does_not_replace_a_later_follower_set`, an expected failure. Its first draft had an unbounded loop and hung, which used up the time for the fix.
