# A delayed stream replaces a later follower set

- **Found by:** the simulation, `old-disks --seed 1800000104` (1 of 1,000 seeds).
- **Symptom:** with k = 0, a rolled-back primary passed its start-up check at LSN 128 without the follower that held LSN 264, and began an epoch. It halted as forked when that follower returned.
- **Cause:** the primary dropped follower L (set version 10), added it again (11) and announced it (12). The other follower was then cut off with version 10, which omits L. `Receiver::handle_followers` stored each set from the primary's stream unconditionally, so a delayed one replaced a later set that `Action::StoreFollowers` had stored. The versions were printed in the seed; the overwrite there is inferred.
- **Wrong guess:** the cause of `bug-old-disk-ignores-followers-of-seed-source.md`. The seed still failed with that fix.
- **Fix:** a set from the primary's stream replaces one of a higher rank only if it is the first of its connection and the stored rank has not changed since the `Hello`. That exception serves a primary whose rank a rollback has lowered. The follower does not report a set that it has ignored.
- **Cost:** no format or protocol change. If a call from another process of the primary (a clone, or the one before a rollback) stores a higher rank during a connection, the follower confirms no new member until it reconnects or the primary's rank reaches that one. This is inferred from the code, and was not seen.
- **Test:** `delayed_stream_does_not_replace_a_later_follower_set`. It and the seed fail without the fix and pass with it. 1,500 seeds of `old-disks` and 1,000 of `transitions`, from 2300000000, pass too. The test's first draft had an unbounded loop and hung, which delayed the fix.
