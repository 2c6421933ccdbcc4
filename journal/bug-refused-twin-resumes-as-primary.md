# The refused twin of a promoted follower replaced it during a restart

- **Status:** fixed by [one quorum function](one-quorum-protocol.md). An election with k = 0 needs a supporter that has led the last term, which no twin has. The expected failure below passes. The rest of this entry describes release 0.2.0.
- **Found by:** an independent tester (a model) saw the takeover on real processes. The loss is shown in the simulation.
- **Symptom:** with k = 0, a stopped follower is cloned at block level. The clone takes the vote, and the original keeps running, refused as a duplicate. The clone is promoted, acknowledges a commit that no follower receives, and crashes. The original becomes the primary without an operator, after an LSN jump and without that commit. The restarted clone keeps the commit on its disk, and waits for followers.
- **Cause:** the refused process kept the node id, because it ran at `original_address`. Once the primary's address refused connections, it acted as that primary on an old disk.
- **Fix:** a follower takes a new node id when a process with its id, at another address, answers as the serving asynchronous primary of its log's term or a later one.
- **Wrong guess:** the first fix required a later term. Another independent tester (a model) started the twin after the promotion, so that it received the new term first (`twin_that_starts_after_the_promotion_loses_no_commit_during_a_restart_of_that_primary`).
- **Test:** `twin_of_a_promoted_follower_loses_no_commit_during_a_restart_of_that_primary`, which failed before the fix.
- **Cost:** such an original no longer outlives its clone. If the promoted clone is lost, a promotion needs `--accept-data-loss`, as for any lost primary.
- **Remainder:** a twin that is stopped or cut off from the promotion until the crash still resumes, like a primary that has moved with an old disk. Storing the earlier refusal in the node file would cover a twin that was refused; that was not built. Delete a duplicate's directory before promoting its twin. Expected failure: `twin_that_missed_the_promotion_loses_no_commit_during_a_restart_of_that_primary`.
