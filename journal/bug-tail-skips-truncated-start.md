# `tail` skipped commits since its launch that were truncated before its start

- **Found by:** an independent tester (a model), by reading. A primary with `--log-retention 0` reproduced it.
- **Symptom:** an import committed after the launch of `tail` without `--after`, and its first parts were truncated before a node answered.
  `tail` started after it, and perhaps after other commits, without an error.
- **Cause:** the [search for the start](bug-tail-starts-late.md) took a commit that it could not read for one before the launch.
  `TRUNCATED` gives no time, and failing on each would refuse an idle database whose last commit is truncated.
- **Fix:** replay keeps the time of one commit per millisecond in memory, and `INFO` reports the newest of them that has lost frames.
  If the search does not reach a readable commit from before the launch, `tail` asks the nodes, and fails if that commit followed the launch.
- **Tests:** `tail_fails_if_a_commit_since_its_launch_is_truncated`, which was an expected failure, and
  `tail_reports_only_a_truncated_commit_since_its_launch_whatever_the_clocks_say`, which also starts on idle, restarted and seeded nodes.
- **Cost:** up to 768 KiB on each node, and an uncontended lock for each replayed commit, whose time was not measured.
  The times cover at least 32 s of commits, so a `tail` that is itself paused for longer during its start can miss the error.
- **What stayed open:** if every node that answers was restarted or seeded after the launch, none knows the time, and `tail` only warns, as it does for an unreadable log.
  A checkpoint holds no wall time, so a truncated commit just after the launch and an old one leave the same state.
  An error in place of the warning was built: it refused a start beside the restart of an idle node, in the second test above.
  A time in the checkpoint would change its format and that of seeds, and was not built.
  `tail_fails_if_a_commit_since_its_launch_is_truncated_before_a_restart` was an expected failure.
- **Outcome:** the search, the times in replay and these tests are [deleted](bug-tail-starts-late.md#the-search-is-deleted).
