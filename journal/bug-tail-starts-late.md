# `tail` missed its first 5 s of commits beside a frozen follower

**Found by.** An independent tester (a model).

**Symptom.** It printed 19 of 60 commits that began 1 s after it, and exited with 0.

**Cause.** It took its start from a snapshot after discovery, which waits 5 s for a silent node.

**Fix.** It starts at the highest LSN among the serving nodes that answer within 50 ms of the first one.

**Test.** `tail_prints_what_commits_while_it_waits_for_a_silent_node`.

**Regression.** The first fix took `applied_lsn` for the LSN of a commit, but it counts every frame. An independent
tester (a model) found that `tail` then failed after a restart or beside an open import. The start is capped at the
newest commit, which `tail_starts_although_the_newest_frame_is_no_commit` shows. The same wrong assumption made a
session verify every read between an LSN jump and the next commit (`last_commit_before_a_jump_needs_no_verification`).

**Cost.** If only a lagging follower answers that early, some earlier commits are printed too. The output still begins
late, and `tail` has no start until some node answers.

**The rest.** An independent tester (a model) showed that `tail` still skipped commits, without a message, while all listed nodes were
frozen at its start. No program can start at its own launch: if it first runs, or first gets an answer, at time t, then a commit just before the
launch and one between the launch and t leave the same log. Only clocks could order them, and those of two machines differ, step and stop.
A limit on the first answer's delay would narrow the window, and refuse a slow link.

So the start is now an event that the user sees. `tail` writes `started at cursor N` to standard error, and prints every commit after N.
The test is `tail_prints_every_commit_after_its_reported_start`. It replaces an expected failure that demanded the commit before the first answer.
A script that does not wait for the line can still commit before the start.
