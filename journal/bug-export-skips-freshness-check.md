# `export` and `tail` skipped their freshness check

**Found by.** An independent tester (a model).

**Symptom.** With the listed follower frozen for 5.5 s, `export` wrote 518 of 1,500 acknowledged rows and exited with 0.
An asynchronous primary that no voter confirmed was used with only a warning, although it could have been replaced.

**Cause.** If no node answered discovery, the check was left out on the assumption that connecting would fail too. The
second case was an exemption in the check.

**Fix.** Both fail. `--allow-stale` reads at least what the most advanced node has, so that it serves for a primary
whose followers are down.

**Test.** `export_and_tail_do_not_skip_their_check_after_a_failed_request`,
`export_refuses_a_primary_that_may_have_been_replaced`.

**Cost.** While more than half of an asynchronous primary's voting followers are down, both commands need
`--allow-stale`.
