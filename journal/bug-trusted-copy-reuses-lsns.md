# A copied primary that started with `--trust-copied-directory` reused LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** a single node was restored from copied files, which needs that flag. Two commits got LSN 4, and a `CHECK` with the discarded version succeeded.
- **Cause:** the flag cleared `may_be_outdated`, which stood for both the wait and the jump.
- **Fix:** the node file of such a primary records `Resumption::LostFrames` until it serves, so it jumps once, also after a crash. A jump had three other effects, which the flag must not have:
  - It let a follower remove committed frames after any later switchover. Now only a jump that starts a term does. The follower halts, as it does within the term.
  - It retires the earlier memberships. Now a jump that keeps the term, the voters and k does not. A synchronous copy logs that one, and then any change.
  - It makes the log outrank others in an election. A synchronous copy therefore logs it only after the voters have reported that it needs to commit anyway.
- **Elections:** copies of followers elected a primary without a jump. The node file (version 4) now marks each trusted copy until a primary has confirmed it, and a trailing field reports that. A promotion jumps unless it has a serving primary, or its proof holds with at most one such copy, untrusted.
- **Regression:** that jump also removed an absent old primary from the voters, so a later election could lack it. An independent tester (a model) found that. A lossless synchronous election now keeps it.
- **Tests:** `trusted_copies.rs` of the replication crate.
- **Wrong guess:** that a jump makes a follower of the same term discard its frames. The handshake reports a fork.
- **Failed attempt:** an epoch frame without a jump, and a second one after its commit. The first took the LSN of the first lost commit.
- **Cost:** a node that returns with committed frames which a restart of the primary gave up (`member remove --lost`, a repair) must be emptied, also after a switchover. After the jump of an election, it moves them to `diverged/` instead. Earlier releases cannot read the new node file.
- **Limit:** the flag still causes no jump on a disk that keeps its file identities. No node can tell that from a current disk.
