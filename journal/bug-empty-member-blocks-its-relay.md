# An emptied relay and its unseeded follower waited for each other

- **Found by:** the simulation (`random`, seed 410001072 of an earlier build).
- **Symptom:** a relay was emptied during the first seed of its follower. Neither ever got data, and the primary advised `--lost` for the running follower.
- **Cause:** that follower was the only member that could record the relay's new node id, but a node without a database refused to store a follower set.
- **Fix:** it stores a set that names it. It already reports that set to a starting primary, so an old disk still learns of the new member.
- **Test:** `member_without_a_database_records_its_emptied_relay`.
- **Cost:** none.

## The same follower blocked a declared loss

`columns` seed 31000051000 lost both other voters of an asynchronous primary, one of them the relay of a follower that had not received a byte yet. After `member remove --lost`, the primary waited for that
follower, which the lost voters might have promoted. It counted only a stream as an answer, but the follower knew no address besides its relay's. So the primary again advised `--lost` for a running node.

The primary calls its absent members anyway. An answer without a database now lets the forced promotion start, which asks for that node's vote as before.
The test is `member_without_a_database_supports_the_promotion_after_the_loss_of_its_relay`.
