# Two followers streamed from each other, and stayed behind without an error

- **Found by:** the simulation, in 1 of about 11,000 new seeds of `old-disks` (1602002905, on code between commits).
- **Symptom:** the `--follow` values of two followers name each other. After a switchover, each streams from the other and neither from the new primary. They and their followers serve old rows indefinitely, and report no error.
- **Cause:** a follower that finds a new primary in a survey replaced its list of ancestors with that primary, although its stream stayed open. So it admitted its own upstream as a follower, and each further survey erased the list that would have shown the cycle.
- **Fix:** while the stream is open, the new primary is put before the ancestors, which stay.
- **Test:** `leaf_that_finds_a_new_primary_still_refuses_its_own_relay`.
- **Wrong guess:** that one of the two streams was a fetch, which skips the check for a cycle.
- **Cost:** none.
