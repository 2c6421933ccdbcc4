# A promoted primary waited for a voter that was gone long ago

- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, a restart just after a switchover never ended, although all nodes were running.
- **Cause:** the winner made all voters its followers, also one that the previous primary had dropped from that set.
- **Fix:** it takes only those that have voted or are in the previous set.
- **Test:** `voter_that_was_dropped_before_a_switchover_blocks_no_restart_of_the_successor`.
- **Cost:** none.
