# The refused twin of a promoted follower replaces it during a restart

- **Status:** open. No fix was built.
- **Found by:** an independent tester (a model) saw the takeover on real processes. The loss is shown in the simulation only.
- **Symptom:** with k = 0, a stopped follower is cloned at block level. The clone takes the vote, and the original keeps running, refused as a duplicate. The clone is promoted, acknowledges a commit that no follower receives, and crashes. The original becomes the primary without an operator, after an LSN jump and without that commit. The restarted clone keeps the commit on its disk, and waits for followers.
- **Cause:** the refused process keeps the node id, because it runs at `original_address`. Once the primary's address refuses connections, it cannot be told from that primary on an old disk.
- **Fix to try:** a node that was refused with `DuplicateNodeId` does not resume as the primary until an upstream has accepted it.
- **Workaround:** stop a node that is refused as a duplicate before a promotion of its twin.
- **Expected failure:** `twin_of_a_promoted_follower_loses_no_commit_during_a_restart_of_that_primary`.
