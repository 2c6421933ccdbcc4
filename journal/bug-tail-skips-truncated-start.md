# `tail` skips commits since its launch that are truncated before its start

- **Found by:** an independent tester (a model), by reading. A primary with `--log-retention 0` reproduced it.
- **Symptom:** an import commits after the launch of `tail` without `--after`, and its first parts are truncated before a node answers.
  `tail` starts after it, and perhaps after other commits, without an error. Everything after its `started at cursor N` is printed.
- **Cause:** the [search for the start](bug-tail-starts-late.md) takes a commit that it cannot read for one before the launch. So it does after
  other errors, and after 10 s, which a dead node can cause; then it warns.
- **Status:** open, and no fix was built. `TRUNCATED` gives no time, so a commit just after the launch looks like an old one. Failing in
  both cases would refuse an ordinary start on an idle database whose last commit is truncated. A fix needs the node to report that time.
- **Test:** `tail_fails_if_a_commit_since_its_launch_is_truncated`, an expected failure.
