# A trusted copy advised the flag that it already had

- **Found by:** an independent tester (a model).
- **Symptom:** all directories of a cluster with k = 1 were copied, and only the primary had `--trust-copied-directory`. It waited, and advised a restart with that flag.
- **Cause:** since [such a copy jumps](bug-trusted-copy-reuses-lsns.md), it waits for k voters. The text of the wait was not changed.
- **Fix:** it names the forced promotion, which ends the wait.
- **Test:** `trusted_copy_of_a_synchronous_primary_lowers_k_only_with_its_quorum`.
- **Cost:** none.
