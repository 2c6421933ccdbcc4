# A new feed got `TRUNCATED` after a large aborted import

**Found by** an independent tester (a model).

**Symptom.** An import above `--log-retention` aborted, and a checkpoint followed. Until the next commit, a feed from the LSN of a new snapshot failed.

**Cause.** A snapshot has the LSN of the last commit. The log was truncated beyond that, and the feed needed every frame after its cursor.

**Fix.** If the cursor is at or above the checkpoint's last commit, the truncated frames hold no commit, and the feed starts at the first retained one.
After a later commit and checkpoint the node cannot know that, and such a cursor gets `TRUNCATED`.

**Test.** `log_retention::feed_skips_truncated_log_only_if_that_has_no_commit` in `crates/engine/tests`.

**Cost.** None measured.
