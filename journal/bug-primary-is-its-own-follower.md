# A rolled-back primary was a member of its own follower set

- **Found by:** seed 310000705 of the `old-disks` simulation at 154fe1c.
- **Symptom:** the primary served, but its only follower waited for good until a node at the primary's previous address had recorded it.
- **Cause:** the disk was from before the node's promotion, and held its predecessor's set, which named only this node. It resumed with that set, so its start-up check did not wait for the real followers either.
- **Fix:** it adopts the set of the answer that shows the lost promotion, and never counts itself.
- **Test:** `primary_that_is_rolled_back_to_before_a_switchover_is_not_its_own_follower`.
- **Cost:** none.
