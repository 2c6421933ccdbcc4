# An old copy of the primary halted, and could block an election

**Found by:** the simulation, in 2 of 38,000 new seeds of `transitions`. Neither lost a commit or gave a wrong answer.

## Symptom

In both seeds, a synchronous primary is killed and started on a file-level copy from when k was 0.

- Seed 930180800: the copy halted for good. Another voter had just restarted, so nobody was elected, and `member remove --lost` was refused.
- Seed 930060663: the copy, that of a promoted primary, halted until its next survey.

## Cause

A copy of an asynchronous primary halts if a follower is ahead, as its original may hold further commits. Once the log is synchronous, a quorum holds them all, and the copy
should step down under a new node id. But only the answer to a call shows that mode, and a follower's `Hello` could come first. The copy of the first seed knew no voter, so it never made a call.

**Wrong guesses:** that the simulation's check was outdated, and that the voters of the first seed should need no operator. One has restarted and the primary's own disk is absent, so they rightly wait for `member remove --lost`.

## Fix

A starting copy postpones a follower that is ahead, and calls it. It steps down if that log is synchronous. After any other answer, or a failed call, it halts as before, and keeps calling its followers.

## Tests

`voters_elect_a_primary_beside_an_old_copy_and_a_restarted_voter`, `halted_copy_that_knows_no_voter_steps_down_once_a_follower_answers` and
`old_copy_of_a_promoted_primary_rejoins_without_a_halt`.
Both seeds also pass at 62c4feb. That proves less than the directed tests, because a seed takes another course whenever the code changes.

## Cost

A copy halts one call later. It serves nothing meanwhile.
