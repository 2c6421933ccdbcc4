# One foreign node ended a continuous backup while the others restarted

- **Found by:** an independent tester (a model).
- **Symptom:** another database took a retired follower's address. When the cluster was down for 5 s, the backup exited with `foreign database`.
- **Cause:** a second refusal by one address ended it. The other nodes counted as tried although they were unreachable.
- **Fix:** a continuous backup ends only if more than half of its nodes hold another database or refuse the password.
- **Regression:** the same tester let former followers, which discovery never forgets, outnumber the cluster. The listed nodes need such a majority too.
- **Tests:** `backup::sources::continuous_backup_outlasts_an_outage_*`.
- **Cost:** beside as many dead addresses, a replaced database or a changed password gives warnings instead of an exit.
