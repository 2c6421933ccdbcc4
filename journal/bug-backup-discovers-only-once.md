# A continuous backup whose first discovery failed never changed nodes

- **Found by:** an independent tester (a model).
- **Symptom:** the backup started while its listed node was paused or down. After a later failover, it retried only that address.
- **Cause:** discovery ran once, and succeeded although no node had answered.
- **Fix:** it is repeated each second, beside the backup, until it finds a serving node. New addresses apply from the next connection.
- **Test:** `backup::sources::continuous_backup_discovers_nodes_after_failed_first_attempt`.
- **The rest:** another tester (a model) showed that followers which joined later were never used. The discovery now goes on, from all known
  addresses, and adds only nodes of the first database that served (`continuous_backup_uses_a_follower_that_joins_later`).
- **Cost:** one connection and `INFO` per node and second.
- **Regression:** a tester (a model) noted that the first database to serve can be a foreign one at a listed address. The backup then never
  discovered its own followers. The repository's database id now decides, if it has one
  (`continuous_backup_discovers_its_nodes_although_a_foreign_one_answers_first`).
