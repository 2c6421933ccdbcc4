# A synchronous primary waits for a lost voter, and advises no forced promotion

- **Found by:** the simulation, `old-disks --seed 3400001657` at 2ff89b5.
- **Symptom:** with k = 1 and two voters, the other voter is lost while a follower without a vote runs. Commits wait for 120 s. The simulation expects the advice to force a promotion, and `progress` advises only `member remove --lost`.
- **Cause:** not established. Either the advice or the simulation's precondition was wrong.
- **Status:** gone with the earlier protocol. The declaration now ends that wait.
- **Test:** `synchronous_primary_recovers_from_the_loss_of_its_other_voter`.
