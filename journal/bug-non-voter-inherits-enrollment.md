# A node without a vote that was promoted during an enrollment passes `MAXLAG` beside another primary

- **Found by:** a developer (a model), from a lead in the review of [the same gap for a rise of k](bug-successor-forgets-earlier-voters.md). Shown in the simulation only.
- **Symptom:** with k = 0 and the voters P and B, B stops receiving frames but still answers calls, and A enrolls. P fails, and S, which has no vote, is promoted with `--accept-data-loss` and the votes of A and B. B is then cut off and promoted with the same flag. Both S and B pass `MAXLAG`.
- **Cause:** the lease of S needs half of A and B, and S was no voter, so A alone suffices. B knows only the membership of P and B, in which it is a majority of the followers.
- **Fix:** a winner without a vote, for which the old primary has not voted, needs a majority of the followers until they hold its epoch frame.
- **Test:** `successor_without_a_vote_waits_until_most_followers_hold_an_enrollment`, which failed before the fix.
- **A second history:** a failed first attempt deposes P, which then supports the second one. Its vote needs B's, but the winner, with or without a vote, did not inherit its voter sets, so P was half of its followers. The winner now inherits them if one differs from the last followers (`successor_of_an_enrollment_inherits_the_voter_sets_of_the_old_primary`, which failed before). A switchover after a settled change is as before.
- **Cost:** if a voter fails between its vote and the epoch frame of such a successor, `MAXLAG` and changes of voters can wait until it returns or is declared lost.
- **Seeds:** 1,000 new seeds of `transitions` passed, and 999 of `old-disks`. Seed 2400000547 of `old-disks` violates Progress with the same message with and without the fix.
