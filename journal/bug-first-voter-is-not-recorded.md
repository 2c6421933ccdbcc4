# A synchronous primary accepted its first voter without a record

- **Found by:** an independent tester (a model).
- **Symptom:** a primary whose only follower has no vote becomes synchronous, and its first voter joins while that follower is down. After a rollback, the primary enrolled another node, and lost commits that had k = 1.
- **Cause:** a synchronous primary needs no follower to record a new one, because its old disk must be elected. A disk that names no other voter needs no election. The comment had that condition, and the code lacked it.
- **Fix:** the exemption uses the condition of the re-election, `needs_votes`.
- **Test:** `first_voter_of_a_synchronous_primary_waits_until_a_follower_has_recorded_it`.
- **Cost:** that voter, and so every commit, waits until the earlier follower runs or is declared lost.
