# After `repair --accept-data-loss`, new commits reused acknowledged LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** for a discarded commit, `MINLSN`, a feed cursor and a `CHECK` of its row version all succeeded.
- **Cause:** a primary jumped only after it had fetched frames from a follower.
- **Fix:** the repair stores the same mark in the node file. A copied primary that a follower has halted jumps too, once the operator has accepted the loss.
- **Same mistake,** found by a second independent tester (a model): a synchronous log led to an election that dropped the mark (`repair_that_returns_to_a_synchronous_log_reuses_no_lsn`). Nor was there a jump after a rollback to
  before k became 0 (`election_after_a_rollback_to_before_asynchronous_commits_reuses_no_lsn`), or on a copy whose followers were not ahead (`copy_that_lacks_only_unshipped_commits_reuses_no_lsn`).
- **What remains:** after a block-level rollback that loses only unshipped commits, nothing shows that the disk is old, and their LSNs are reused. That needs k = 0 (`rollback_that_loses_only_unshipped_commits_looks_like_a_restart`).
- **Tests:** `primary_reuses_no_lsn_after_a_repair_that_may_have_lost_frames`, `refusal_survives_restart_until_follower_is_declared_lost`.
- **Cost:** LSNs jump even if that repair or copy has lost nothing.

## Why the remainder stays

Take an asynchronous primary whose log ends at LSN n, as do those of its followers. In one history it stops and restarts. In the other, a block-level image is taken at that stop. The primary then
acknowledges commits that reach no follower, and the image is restored. The restarted process reads the same bytes and gets the same answers in both, so it chooses the same next LSN.
In the first it must choose n + 1, because [LSNs have gaps only where commits may have been discarded](../docs/commands.md), and an ordinary restart is not among those cases. In the second, that leads to the LSNs of the lost commits.

Only a record outside the disk, written before each acknowledgement, separates the two. That is k = 1.

**Attempt: jump at every restart.** A developer (a model) built it. The expected failure then passed, as did the 204 other simulated replication tests. But an ordinary restart went from LSN 4 to 1,099,511,887,776,
which `restart_of_an_asynchronous_primary_leaves_no_gap_in_the_lsns` now rejects. LSNs must also stay below 2^53, which at most 8,192 such jumps exhaust, so a crash loop would end a database for good.
A shorter jump would last longer, but breaks the same promise. The attempt was removed.

**A fix is left to try.** The proof above covers the loss, but no longer the reuse. Every restart is now an election, and one with k of at least 1 skips 2^24 LSNs, of which 5 × 10^8 fit.
The same gap with k = 0, with `DIVERGED` for an LSN inside it, would leave only rollbacks across a restart or by more than 2^24 frames.
