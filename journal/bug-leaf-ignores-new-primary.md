# The leaf of a lost relay did not follow the new primary

- **Found by:** an independent tester (a model).
- **Symptom:** after a switchover, it served an old state for good, and tried only the two stopped nodes.
- **Cause:** a primary became a fallback only while the log lacked its term. The leaf had got that epoch frame through the former primary.
- **Fix:** a follower without an upstream adds any primary that a survey finds.
- **Test:** `leaf_of_a_lost_relay_follows_the_successor_of_the_primary`.
- **Cost:** none.
