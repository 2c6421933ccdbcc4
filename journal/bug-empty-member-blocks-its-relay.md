# An emptied relay and its unseeded follower waited for each other

- **Found by:** the simulation (`random`, seed 410001072 of an earlier build).
- **Symptom:** a relay was emptied during the first seed of its follower. Neither ever got data, and the primary advised `--lost` for the running follower.
- **Cause:** that follower was the only member that could record the relay's new node id, but a node without a database refused to store a follower set.
- **Fix:** it stores a set that names it. It already reports that set to a starting primary, so an old disk still learns of the new member.
- **Test:** `member_without_a_database_records_its_emptied_relay`.
- **Cost:** none.
