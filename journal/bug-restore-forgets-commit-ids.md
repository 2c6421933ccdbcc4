# A restore to an earlier LSN forgot commit ids

**Found by** an independent tester (a model).

**Symptom.** After `restore --lsn`, a resend of one of the last commits applied again despite `AFTER`, and `COMMIT.RESOLVE` denied a commit that the database contained.

**Cause.** Compaction removed the files of ids from the durable checkpoint by the *current* expiry LSN. The checkpoint's metadata kept its own, older one, so it was consistent only after
a replay of the whole log. A restore or a rewind stops earlier.

**Fix.** The store gets the expiry LSN of the durable checkpoint. The index in memory still follows the current one.

**Tests.** `commit_ids::checkpoint_keeps_the_ids_that_expire_after_it` rewinds a database, which the tester had suspected too.
`files_of_expired_ids_are_removed_after_the_next_checkpoint` shows that the space still returns. Both are in `crates/engine/tests`.

**Not repairable.** A checkpoint that an earlier release has purged does not record that. Taking its first remaining id for the expiry LSN would also answer `EXPIRED` on healthy databases, whose first id can have any LSN.

**Cost.** Expired ids stay on disk until the next checkpoint.
