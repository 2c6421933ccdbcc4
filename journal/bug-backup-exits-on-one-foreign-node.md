# One foreign node ended a continuous backup while the others restarted

- **Found by:** an independent tester (a model).
- **Symptom:** another database took a retired follower's address. When the cluster was down for 5 s, the backup exited with `foreign database`.
- **Cause:** a second refusal by one address ended it. The other nodes counted as tried although they were unreachable.
- **Fix:** a continuous backup ends only if more than half of its nodes hold another database or refuse the password.
- **Regression:** the same tester let former followers, which discovery never forgets, outnumber the cluster. The listed nodes need such a majority too.
- **Second regression,** found by another independent tester (a model): beside a retired follower, a changed password never ended the backup.
  The majority of the listed nodes now suffices if the node that was last current refuses the password.
- **Tests:** `backup::sources::continuous_backup_outlasts_an_outage_*` and `continuous_backup_ends_after_a_password_change_beside_a_dead_follower`.
- **Cost:** beside as many dead addresses, a replaced database gives warnings instead of an exit. So does a changed password if the last current node is one of the dead.
  The backup now reads a changed password file, and otherwise ends at `--stall-timeout` (`continuous_backup_ends_after_a_password_change_beside_its_dead_source`).
