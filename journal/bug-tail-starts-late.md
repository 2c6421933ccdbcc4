# `tail` missed its first 5 s of commits beside a frozen follower

**Found by.** An independent tester (a model).

**Symptom.** It printed 19 of 60 commits that began 1 s after it, and exited with 0.

**Cause.** It took its start from a snapshot after discovery, which waits 5 s for a silent node.

**Fix.** It starts at the highest LSN among the serving nodes that answer within 50 ms of the first one.

**Test.** `tail_prints_what_commits_while_it_waits_for_a_silent_node`.

**Cost.** If only a lagging follower answers that early, some earlier commits are printed too. The output still begins
late, and `tail` has no start until some node answers.
