# A feed from `NOW` skipped commits

**Found by.** An independent tester (a model).

**Symptom.** The node paused during the feed's first request. The feed started 30 commits late, without an error, in
both clients.

**Cause.** Each hedge and retry sent `NOW` again, and the next node resolved it to its own, later LSN.

**Fix.** `NOW` is resolved once, without a wait, on a node that is not isolated. Python does that in `open_feed`. Rust's
`open_feed` cannot wait, so its first `read_page` does. If that answer takes over 100 ms plus ten round trips, the feed
starts at the highest LSN that the client knew before it asked.

**Test.** `test_feed_from_now_begins_when_it_is_opened`, `feed_resolves_now_once_and_advances_its_session`,
`feed_starts_at_a_known_lsn_if_now_is_resolved_late`.

**Cost.** One more request. Python's `open_feed` can fail. A Rust feed that starts during a fault delivers the commits
since the client's last request, or fails if they are truncated, and a commit that races with its first request, within
that time, may precede the feed.

**The race with the first request.** No answer tells whether a commit came just before or just after the request was sent, so only the return of
a call can mark the start. `open_feed_from_now` resolves `NOW` before it returns, as Python's `open_feed` does
(`feed_from_now_has_the_commits_before_its_first_read`). For `open_feed("NOW")`, that point is the return of the first `read_page`.
Starting it at the highest known LSN would miss nothing, but would replay all commits since an idle client's last request.

With `NOW` left to the first `read_page`, that test fails with `the feed has skipped LSN 5`. Python's
`test_feed_from_now_begins_when_it_is_opened` fails under the same change.
