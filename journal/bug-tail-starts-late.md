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
frozen at its start. A limit on the first answer's delay would only narrow the window, and would refuse a slow name server.

`tail` now searches back from that answer for the first commit whose time follows its launch. It goes back by no more than the time that has
passed, so a wrong clock cannot replay a long history. That costs one more read of the feed, or about 2 log n after n commits.

Only clocks can order a commit and a launch: a commit just before it, and one between it and the first answer, leave the same log. So `tail` also writes
`started at cursor N` to standard error, and every commit that is sent after that line is printed, whatever the clocks say.

**A clock that is ahead** still skipped the earlier ones. `INFO` now has `primary_time_us`, which a follower derives from its last commit. One more request
brackets the launch on that clock. If the local time lies above the bracket, the commits from its lower end to the reported time count too. So the error is at most
the one-way latency of that request. An independent tester (a model) showed that it first included a slow connection setup, so the second request on a connection is timed
(`tail_finds_the_commits_since_its_launch_although_connecting_outlasts_the_clock_offset`). The first attempt had no upper end, and printed a commit from before the primary's clock was set back.
The tests are `tail_finds_the_commits_since_its_launch_although_its_clock_is_ahead`, which was an expected failure, and
`tail_finds_the_commits_since_its_launch_on_a_follower_whose_primary_has_another_time`. Nodes of earlier releases report no time, so with them only the local clock counts.
A commit whose time is before the launch on both clocks is still taken for an earlier one. That needs a local clock that is ahead, and also a step of the primary's during the start.
That is the expected failure `tail_finds_the_commits_since_its_launch_although_a_clock_that_is_behind_steps_back`. A pause of over 32 s during the start has no test.

The tests are `tail_prints_what_commits_while_its_only_listed_node_is_silent`, which was an expected failure,
`tail_starts_between_the_commits_before_and_after_its_launch` and `tail_prints_every_commit_after_its_reported_start`.

A tester showed that the search stopped at an LSN jump, and waited for a dead node to confirm that the log was truncated. It now continues
behind a jump, and stays within the retained log (`tail_finds_the_commits_since_its_launch_before_a_jump`).
Without that fix, `tail_does_not_search_truncated_log_beside_a_dead_node` fails with the warning of the search's timeout.

## The search is deleted

Each fix above narrowed the window and left an expected failure, because "since the launch" relates two machines' clocks. A review by a model counted 330 lines for it,
and a lock for each replayed commit. No caller can use that promise exactly either: a script knows only that it has started a process.

`tail` now promises what it prints. N is the applied LSN of the first node that proves to be current, by the same check that `export` uses. Kafka's `latest` and a watch
of etcd without a revision also begin when the server answers. The search, `recent_commits.rs` and four fields of `INFO` are gone, with the tests of the search.

The first fix stays in a simpler form: the answers of the discovery count for that check, and the listed nodes are polled beside it, so a silent node does not move the start by 5 s. At first only the
discovery's answers counted, but a synchronous primary always reports some lag, and the first answer precedes its next confirmation. The discovery no longer runs in rounds,
in which a silent listed node also delayed the request to the primary. A lagging follower no longer adds earlier commits
(`tail_takes_its_start_from_a_current_node_whatever_the_clocks_say`).
