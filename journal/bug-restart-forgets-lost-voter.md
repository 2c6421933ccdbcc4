# After a restart, the lease waits for a voter that was declared lost

- **Status:** with [one quorum function](one-quorum-protocol.md), a declaration that takes effect is logged. One that still waits for others is in memory only, and `wait_nodes` names that voter again after a restart (`restarted_primary_names_each_voter_whose_loss_has_not_taken_effect`). The rest of this entry describes release 0.2.0.
- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, two of four voters fail. One is declared lost, and the primary restarts. The declaration of the second is refused, and so is `MAXLAG`. `progress` names the first one, and declaring it again ends the wait.
- **Cause:** a lost voter [stays in the stored voter sets](bug-lost-voter-shrinks-lease.md), but the ids of the lost voters are only in memory.
- **Why it is open:** the fix needs a new version of the node file. Nothing stored tells a lost voter from one that was removed while absent, and the latter can still vote, so counting it as lost would allow stale reads.
- **Test:** `restarted_primary_remembers_a_lost_voter`, an expected failure.
