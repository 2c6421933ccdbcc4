# After `repair --accept-data-loss`, new commits reused acknowledged LSNs

- **Found by:** an independent tester (a model).
- **Symptom:** for a discarded commit, `MINLSN`, a feed cursor and a `CHECK` of its row version all succeeded.
- **Cause:** a primary jumped only after it had fetched frames from a follower.
- **Fix:** the repair stores the same mark in the node file. A copied primary that a follower has halted jumps too, once the operator has accepted the loss.
- **Same mistake,** found by a second independent tester (a model): a synchronous log led to an election that dropped the mark (`repair_that_returns_to_a_synchronous_log_reuses_no_lsn`). Nor was there a jump after a rollback to
  before k became 0 (`election_after_a_rollback_to_before_asynchronous_commits_reuses_no_lsn`), or on a copy whose followers were not ahead (`copy_that_lacks_only_unshipped_commits_reuses_no_lsn`).
- **What remained:** a block-level rollback that loses only unshipped commits, with k = 0. See below.
- **Tests:** `primary_reuses_no_lsn_after_a_repair_that_may_have_lost_frames`, `refusal_survives_restart_until_follower_is_declared_lost`.
- **Cost:** LSNs jump even if that repair or copy has lost nothing.

## The LSNs of a rollback

Take an asynchronous primary whose log ends at LSN n, as do those of its followers. In one history it stops and restarts. In the other, a block-level image is taken at that stop. The primary then
acknowledges commits that reach no follower, and the image is restored. The restarted process reads the same bytes and gets the same answers in both, so the loss is undetectable.
Only a record outside the disk, written before each acknowledgement, separates the two. That is k = 1.

For two releases this also counted as the proof that their LSNs are reused. It is none: the node can skip those LSNs in both histories.

| Option | Covers | Verdict |
|---|---|---|
| Jump by 2^40 at every restart | Every rollback of less than a month | Built and removed. 8,192 restarts exhaust 2^53, so a crash loop would end a database |
| Skip 2^24 per term, as a synchronous election does | A rollback within one term, by fewer than 2^24 frames (7 minutes at 40,000/s) | Misses the usual case: stop, snapshot, start, and later restore. Both starts skip the same 2^24 |
| Both that and the clock | Also a wrong clock, within one term | Each lost restart puts the lost history 17 s ahead of the clock, so no simple bound holds |
| Continue at the Unix time in microseconds | Every rollback | The first restart would give 16 digits and look like a restore |
| **Continue at the LSN of the last epoch frame, plus the microseconds since that election** | Every rollback, while the clock is right | **Built** |

The node file holds the LSN and the time of the last election that the node has won. No log grows by a frame per microsecond over a whole term, so each LSN of a lost history, also after
its own restarts, is below that line. The skipped LSNs get `DIVERGED`, like those of any gap. The last primary computes the bound on its own clock and reports it, because another node may be the candidate.
A primary that is still running holds all commits, so a switchover skips nothing. 2^53 lasts for 285 years, however often the node restarts.

If the line is not ahead of the log, or is beyond 2^52, the clock is wrong, and the epoch skips 2^24 per term instead. So does the first start after an upgrade, whose node file has no time.

**What no node can detect.** If the clock is set back with the disk, the process reads the same bytes, answers and time as the first start from that image did, and has nothing to choose another LSN by.
An image from between `init` and the first start looks like a new database, which begins at LSN 1. A restore stores its own LSN and time, so an image of its result is covered.

**Two consequences.** A backup that held the lost commits was the only witness of such a rollback, and refused the node because it had other frames at those LSNs. With the gap it took the rollback for a promotion and went on,
which two existing tests showed. It now refuses archived frames inside the gap of an election. A gap of 2^40 or more, after 13 days of uptime, is rounded up to a multiple of 2^24 to tell it from a jump.

The epoch frame of a long-running primary can be more than 2^40 beyond its followers' logs. They store its LSN with the members, so a forced promotion now jumps from there.

- **Tests:** `repeated_rollbacks_of_a_single_node_across_restarts_reuse_no_lsn`, `restart_skips_a_range_of_lsns_if_the_clock_is_behind_or_far_ahead`, and the model's `asynchronous-rollback`.

## Still open

An independent reader (a model) found these by reading. None has a test yet, and a node could detect each, because the clock's readings differ.

- An image from before the upgrade has no stored start of its epoch, so every start from it gets the same LSN.
- A gap of 2^40 or more is rounded to a multiple of 2^24, so that it is not taken for a jump. After 12.7 days of uptime, two starts within 16.8 s therefore get the same LSN.
- A clock that shows no progress, or an image of a database that has never started, falls back to a fixed gap.
