# A continuous backup whose first discovery failed never changed nodes

- **Found by:** an independent tester (a model).
- **Symptom:** the backup started while its listed node was paused or down. After a later failover, it retried only that address.
- **Cause:** discovery ran once, and succeeded although no node had answered.
- **Fix:** it is repeated each second, beside the backup, until it finds a serving node. New addresses apply from the next connection.
- **Test:** `backup::sources::continuous_backup_discovers_nodes_after_failed_first_attempt`.
- **Cost:** none otherwise. A follower that connects after that discovery is still used only if it is listed.
