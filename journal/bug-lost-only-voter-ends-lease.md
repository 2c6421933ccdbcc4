# Declaring the only voting follower lost let a deposed primary pass `MAXLAG`

- **Status:** fixed for each successor that followed the primary when its voters last answered. No fix is possible for a node that it has never seen.
- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, a partition cuts off the primary P. Follower B, which has no vote, is promoted with the vote of the only voting follower C, whose disk then fails. After `member remove C --lost` on P, `READ MAXLAG 1000` gave a row that B had overwritten 3 s earlier.
- **Cause:** the lease assumed that a winner is one of the remaining voters.
- **Fix:** if a declaration leaves a majority of a set lost, the lease waits until each absent follower answers, streams or is declared lost. That includes those that have left the follower set since the lease was last valid.
- **Wrong guess:** the first fix ended the wait once any follower streamed, because B then leaves the follower set.
- **Rejected:** adding those followers to the stored voter sets, or keeping them in the follower set. Elections or restarts would wait for them too. Refusing to promote a node without a vote removes nothing: C can be promoted, and then switch over to B.
- **Three gaps:** another independent tester (a model) ended that wait by a switchover, by a rise of k, and by a relay that still reported the silent successor. The first two are now refused, and a node behind a relay must answer the primary itself. `switchover_and_rise_of_k_wait_for_a_possible_successor` and `lag_bound_waits_for_a_silent_leaf_that_its_relay_still_reports` fail without that.
- **Remainder:** the successor is a node that P does not remember. It first started after the partition, left P while C still answered, or left the follower set before a restart of P.
- **Proof, for the first case:** in one history, C fails and no node is promoted. The declaration must end the wait, as it is the documented way to replace the only voter. In another, an empty node seeds from the cut-off C and is promoted before C fails, so `MAXLAG` must be refused. P gets the same messages in both. Stop the old primary before `promote --accept-data-loss`.
- **Tests:** `loss_of_the_only_voting_follower_hides_no_promotion_from_an_isolated_primary` and `..._from_a_primary_with_a_follower` failed before their fixes. `lag_bound_beside_a_streaming_follower_waits_only_until_a_dropped_one_returns_or_is_lost` and two other `lag_bound_` tests bound the wait. `loss_of_the_only_voting_follower_hides_the_promotion_of_an_unknown_node` asserts the remainder.
- **Cost:** after the loss of most voting followers, `MAXLAG` also needs a declaration for each follower without a vote that was lost with them. `progress` names them.
