# Declaring the only voting follower lost let a deposed primary pass `MAXLAG`

- **Status:** fixed for a primary that is cut off from all followers. Open for one that keeps a follower.
- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, a partition cuts off the primary P. Follower B, which has no vote, is promoted with the vote of the only voting follower C, whose disk then fails. After `member remove C --lost` on P, `READ MAXLAG 1000` gave a row that B had overwritten 3 s earlier.
- **Cause:** the lease assumed that a winner is one of the remaining voters.
- **Fix:** if a declaration leaves a majority of a set lost while no follower streams, the lease waits until each member of the follower set answers or is declared lost, or one streams. Nothing is stored, because a restart waits for the same members.
- **Rejected:** adding those followers to the stored voter sets. Elections and further declarations would wait for them too.
- **Remainder:** if another follower streams from P, the absent B has left the follower set, and P has forgotten it. P is then in the same state as if B had been retired long ago and C had only failed, where the declaration must end the wait. It is the only voter from then on, and so cannot detect a promotion of B in any case until a node tells it. Stop the old primary before `promote --accept-data-loss`.
- **Tests:** `loss_of_the_only_voting_follower_hides_no_promotion_from_an_isolated_primary` and `lease_without_voting_followers_waits_only_until_the_others_return_or_are_lost`. Expected failure: `loss_of_the_only_voting_follower_hides_no_promotion_from_a_primary_with_a_follower`.
- **Cost:** after the loss of all followers, `MAXLAG` needs a declaration for those without a vote too. `progress` names them.
