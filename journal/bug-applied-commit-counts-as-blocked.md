# An applied commit counted as blocked

**Found by** an independent tester (a model), in [the check for blocked commits](bug-health-ignores-blocked-commits.md).

**Symptom.** A client pipelined a long `READ` and a `COMMIT` to an idle primary. The commit was visible at once, but after 5 s `/ready/primary` was 503.

**Cause.** A write counted as pending until it reached the front of its connection's replies.

**Fix.** A connection also receives the outcomes of the writes behind a pending read, and keeps them until their turn.

**Test.** `contention::applied_commit_behind_a_long_read_does_not_count_as_blocked`. Its first version passed without the fix, because the metric counts whole seconds.

**Cost.** Such a connection walks its queue of replies at each wake-up.
