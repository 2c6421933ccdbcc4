# A halted follower ended read-your-writes

**Found by.** An independent tester (a model).

**Symptom.** A follower that was pointed at another database halted. One read failed with `DIVERGED`, and the next seven
returned a value from before the session's commit.

**Cause.** A halted node refuses with the same code as a discarded LSN. Both clients took any `DIVERGED` as final, and
set the session's LSN to 0.

**Fix.** Only the reply that says "LSN n was discarded" concerns the request. Any other makes the node ineligible, for
reads, feeds and writes. After a real one, the session continues at the first LSN of the new history, so its surviving
commits stay visible.

**Test.** `test_halted_follower_leaves_the_session_as_it_is`, `error_of_one_node_moves_reads_and_feeds_to_the_others`,
`commit_outlasts_a_halted_node`.

**Cost.** The clients depend on the text of that reply, which
`test_session_learns_of_a_discarded_commit_after_a_later_one` gets from a real node. A new code would have changed the
interface for stock clients.
