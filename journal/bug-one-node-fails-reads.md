# One node's `CORRUPT` or `TRUNCATED` failed reads, feeds and `tail`

**Found by.** Two independent testers (models).

**Symptom.** One flipped bit on one of two followers failed half of the reads of a row. `tail` exited with 3 for the
damage of a follower that was not listed, and reported `TRUNCATED` although the listed node had the log.

**Cause.** Only a transient error led to another node. After `TRUNCATED`, only the primary was asked.

**Fix.** These codes and a refused password exclude the node for that request. The first error, with its address, is
reported once every known node and the primary have sent one, or at the retry timeout. The node keeps its other reads,
so one old cursor cannot move all load to the node with the longest log.

**Test.** `test_primary_answers_what_no_follower_can`, `error_of_one_node_moves_reads_and_feeds_to_the_others`, and in
both clients `error_of_every_node_is_reported`.

**Cost.** While a known node is down, a real `TRUNCATED` takes the retry timeout.
