# An old copy of the primary halts, and can block an election (open)

**Found by:** the simulation, in 2 of 38,000 new seeds of `transitions`. Neither loses a commit or gives a wrong answer.

## Symptom

In both seeds, a synchronous primary is killed and started on an old file-level copy of its directory, and halts as outdated.

- Seed 930180800: one of the two other voters had restarted 60 ms earlier. They elect nobody, and ask for one more voter or for `--trust-copied-directory`.
- Seed 930060663: the primary had been promoted. The simulation stops at the halt, which it allows only for the first primary.

## Cause

These causes are from the traces. Restarted voters need one more vote, and the halted copy gives none.

The copy of a promoted primary used to start as a follower. Since [it keeps its role](bug-moved-promoted-primary-follows.md), it halts as the copy of a
first primary does. The check may therefore be outdated. It was left as it is, because widening it would be a new exemption.
On real processes, an independent tester (a model) saw that halt end by itself within 0.1 s, and a lossless election in 13 of 13 runs.

## Fix

None has been tried.

## Tests

`simulation::voters_elect_a_primary_beside_an_old_copy_and_a_restarted_voter` and `simulation::old_copy_of_a_promoted_primary_rejoins_without_a_halt`
are expected failures. They replay the seeds, so a change of the code can invalidate them; they should then become directed tests.
