# A voter that cannot checkpoint past log damage blocks commits after another's restart

- **Found by:** an independent tester (a model). It came with [the fix for log damage](bug-commits-behind-reported-log-damage.md).
- **Symptom:** with three voters and k = 1, one follower reports damage in its open segment, and its checkpoint keeps failing. After a restart of the other follower, or a failover, no commit succeeds. `progress` names no node.
- **Cause:** the frame that confirms a restarted process needs all three voters, and the damaged one withholds its acknowledgements. A stopped voter causes the same wait, but is named.
- **Status:** open; no fix was tried. The process test `voter_that_cannot_checkpoint_past_log_damage_blocks_no_commit_after_another_restarts` is an expected failure. The same steps did not block commits in the replication crate's simulation, where the damaged voter kept appending.
