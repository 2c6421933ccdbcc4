# A clone voted in place of its original, and a switchover lost commits

- **Found by:** the simulation, in 1 of about 17,000 new seeds of `old-disks` (1603004213 at b786e94).
- **Symptom:** with k = 0, a block-level clone of the primary starts beside it during a `promote`. The candidate wins without the original's last commits, and reuses their LSNs.
- **Cause:** the clone stepped down once its original answered, but kept the node id until an upstream refused it. Meanwhile its vote counted as that of the restarted primary.
- **Fix:** a starting clone takes a new node id as it steps down for an answer of its original, whether that is the primary or in a later term.
- **Test:** `clone_that_has_found_its_original_cannot_vote_for_it`. It checks the id, and does not replay the race.
- **Regression:** a file-level copy then took a second id and counted as a clone, so it never enrolled. An independent tester (a model) found that. The id is now replaced only if it is still the original's (`file_copy_that_has_found_its_original_becomes_a_voter`).
- **Not examined:** a clone that learns of a later term from another node before its original answers keeps the id until an upstream refuses it.
- **Cost:** none.
