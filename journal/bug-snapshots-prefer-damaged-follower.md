# Every export failed on a follower with one damaged block

- **Found by:** an independent tester (a model).
- **Symptom:** 10 of 10 exports ended with `CORRUPT`, although the follower reported its damage and the primary was intact.
- **Cause:** the clients ranked nodes without their health, and a snapshot cannot move to another node.
- **Fix:** both clients rank a follower that reports damaged data below the primary. `health:failing` would not do, as it also means lag or blocked commits.
- **Regression:** it first shared the rank of isolated nodes, so a tester saw half of the reads go to one. It has its own rank above them.
- **Tests:** `test_reads_prefer_a_damaged_follower_to_an_isolated_one`, `export_avoids_a_follower_that_reports_damage`, `test_snapshot_avoids_a_damaged_follower`.
- **Cost:** that follower's reads move to the other nodes until it is repaired. The export that first meets the damage still fails.
