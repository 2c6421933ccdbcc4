# The successor of a pending rise of k commits beside a promoted node

- **Found by:** an independent tester (a model), from a developer's lead. `154fe1c` has it too.
- **Symptom:** with k = 0 and the voters P and B, B stops receiving frames but still answers calls. Within 750 ms, A enrolls and k rises to 1. P pauses, and A is elected with B's vote. B is then cut off and promoted with `--accept-data-loss`. A goes on acknowledging commits, which are lost, and passes `MAXLAG`.
- **Cause:** the successor has no stored voter sets, so P alone is half of its followers. The rise then counts as held, although B knows only k = 0.
- **Fix:** as the tester suggested, a winner that does not know the rise to be committed stores voter sets, and commits once half of each hold its epoch frame. If the old primary has voted, these are its sets, in which the winner counts. Otherwise the set is the other followers: with the winner, half of them intersect a majority of any membership that differs by one voter.
- **Test:** `successor_of_a_pending_rise_waits_for_the_earlier_voters` and `successor_of_a_pending_rise_inherits_the_voter_sets_of_the_old_primary`. Both failed before the fix. The tester's script passed 3 of 3, and so did 1,500 new seeds each of `transitions` and `old-disks`, and 300 of `failover`.
- **Wrong guess:** the first fix also counted a winner that is no voter. It now needs a majority of the followers (`successor_without_a_vote_waits_until_most_followers_hold_a_pending_rise`, which failed before).
- **Cost:** if a voter fails between its vote and the epoch frame of such a successor, commits can wait until it returns or is declared lost. `progress` names it.

## A second successor

- **Found by:** another independent tester (a model).
- **Symptom:** a node without a vote is promoted during the pending rise, and rightly waits. The voters replace it, and its successor commits beside the promoted B. With k = 0 throughout, the successor passes `MAXLAG`.
- **Cause:** the first winner's epoch added a voter. The log then differed from B's membership by two voters, and the inherited sets assume one.
- **Fix:** such a winner takes the old primary's vote, so its followers are the same as before. The old primary enrolls again once the change has settled, if there is a free slot.
- **Not built:** refusing a candidate without a vote while the change may be pending. That would refuse safe promotions too.
- **Tests:** `second_successor_of_a_pending_rise_waits_for_the_earlier_voters` and `second_successor_of_an_enrollment_waits_for_the_earlier_voters` failed before the fix. `old_primary_is_a_voter_again_once_the_earlier_voter_returns_or_is_lost` guards its cost. The tester's script passed 6 of 6, and so did 61 seeds of its random form, and 1,000 each of `transitions` and `old-disks`.
