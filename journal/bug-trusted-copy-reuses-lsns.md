# A copied primary that started with `--trust-copied-directory` reused LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** a single node was restored from copied files, which needs that flag. Two commits got LSN 4, and a `CHECK` with the discarded version succeeded.
- **Cause:** the flag cleared `may_be_outdated`, which stood for both the wait and the jump.
- **Fix:** the node file of such a primary records `Resumption::LostFrames` until it serves, so it jumps once, also after a crash. A jump had three other effects, which the flag must not have:
  - It let a follower remove committed frames after any later switchover. Now only a jump that starts a term does. The follower halts, as it does within the term.
  - It retires the earlier memberships. A synchronous copy whose voters or k are changing therefore first commits an epoch frame without a jump, and serves after a second one.
  - It makes the log outrank others in an election. A synchronous copy therefore logs it only after k voters have reported, which it needs to commit anyway.
- **Tests:** `trusted_copies.rs` of the replication crate.
- **Wrong guess:** that a jump makes a follower of the same term discard its frames. The handshake reports a fork.
- **Failed attempt:** two epoch frames for every synchronous copy. The first one took the LSN of the first lost commit.
- **Cost:** a node that returns with committed frames which a restart of the primary gave up (`member remove --lost`, a repair) must be emptied, also after a switchover.
- **Still open:** that reuse remains during a change of voters or k, for the epoch and membership frames before the jump. It can satisfy a cursor or `MINLSN`, but no `CHECK`. `trusted_copy_that_changes_k_reuses_no_lsn` is an expected failure. A fix needs a jump that keeps the memberships, which changes the replay of existing logs.
- **Limit:** the flag still causes no jump on a disk that keeps its file identities, or on a follower's copy that then wins an election. No node can tell the first from a current disk.
