# After a restart, the lease waits for a voter that was declared lost

- **Found by:** an independent tester (a model).
- **Symptom:** with k = 0, two of four voters fail. One is declared lost, and the primary restarts. The declaration of the second is refused, and so is `MAXLAG`. `progress` names the first one, and declaring it again ends the wait.
- **Cause:** a lost voter [stays in the stored voter sets](bug-lost-voter-shrinks-lease.md), but the ids of the lost voters are only in memory.
- **After [one quorum function](one-quorum-protocol.md):** a declaration that took effect was logged, but one that still waited for other members was lost in a restart.
- **Fix:** a node stores the declarations in its node file before it replies, and removes them once the log omits those members or they have returned. The field follows the record, so the format keeps its version.
- **Test:** `restarted_primary_remembers_a_loss_that_has_not_taken_effect`.
