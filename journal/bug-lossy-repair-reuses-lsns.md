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

### Three cases that still reused LSNs

An independent reader (a model) found them. In each, the LSN was a function of the disk alone although the clock's readings differed.

| Case | Cause | Fix | Rejected |
|---|---|---|---|
| An image from before the upgrade | Its node file has no election, so each start skipped 2^24 | Its line starts on 2026-12-01, at the log's LSN rounded down to a multiple of 2^40. That costs 3.2e13 LSNs per year since then, once per database | The Unix epoch as the origin: a restored database would pass 2^52 in 2041. The rule for wrong clocks: it would be only probable with a correct clock |
| More than 12.7 days since the last election | The gap was rounded up to a multiple of 2^24 to tell it from a jump, so starts within 16.8 s shared an LSN | No rounding. The low 24 bits of the epoch's id mark the gap as an election's | Rounding to 2^10: one in 1,024 jumps in released data would pass for an election. The mark matches one in 2^24, as the multiples do |
| The line is not ahead of the log, or is beyond 2^52, so the clock is wrong | A fixed gap of 2^24 per term | That gap, plus the reading modulo a period: 1/8,192 of the LSNs left below 2^52, at most 6.4 days | A fixed period of 2^39: about 16,000 such starts would reach 2^52. The whole reading: three would |

With a wrong clock, the guarantee is only probable, because a bounded gap cannot separate all readings. A lost history of n frames in one range is hit with a probability of about n in 5.5e11.
A start stores its own reading, so a clock that stays wrong pays that gap once.

**What remains.** If the clock is set back with the disk, the process reads the same bytes, answers and time as the first start from that image did. A random gap would make reuse improbable there too,
but would cost LSNs at every restart, and lose the certainty that a correct clock gives. Above 2^52, a restart skips only 2^24 per term.

### An image of a new database

An image from between `init` and the first start began at LSN 1 each time. That was filed as undetectable, by the argument that this entry rejects above. A machine image with an
initialized directory is a likely way to get one. `init` now stores LSN 0 and its time, as a restore does, so the first epoch is on the same line as any restart.

| Option | Verdict |
|---|---|
| Begin at LSN 1 within a second of `init` | Two starts fit into that second, and a slow machine would change the LSNs of a script |
| Store the time only in `waybill init` | `waybill cluster` and `--bootstrap` can fail between the creation and the first election, and leave such an image |
| Skip LSNs in every new database | The tutorial's LSNs would differ on each run |
| **Always store it, and tell the start for which the database was created** | **Built.** That start has no predecessor, so `waybill cluster` and `--bootstrap` still begin at LSN 1. `cluster` passes a hidden `--first-start` once |

With the gap in every primary, 516 of 540 process tests passed. Of the others, 23 have a literal LSN or take one for a count, and one is a race that had failed before. So the harness passes that flag too.
The random simulation never does. A first epoch with a gap is no jump for a backup, unless the gap is that of a restore.
The cost: after `init`, `MINLSN 1` and the feed cursor 1 get `DIVERGED`, like any skipped LSN. The cursor 0 is still the beginning.

**Two consequences.** A backup that held the lost commits was the only witness of such a rollback, and refused the node because it had other frames at those LSNs. With the gap it took the rollback for a promotion and went on,
which two existing tests showed. It now refuses archived frames inside the gap of an election.

The epoch frame of a long-running primary can be more than 2^40 beyond its followers' logs. They store its LSN with the members, so a forced promotion now jumps from there.

- **Tests:** `repeated_rollbacks_of_a_single_node_across_restarts_reuse_no_lsn`, `rollbacks_to_before_the_upgrade_reuse_no_lsn`, `rollbacks_after_a_long_uptime_reuse_no_lsn`, `rollbacks_to_before_the_first_start_reuse_no_lsn`,
  `rollbacks_with_a_clock_that_is_behind_or_far_ahead_reuse_no_lsn`, `lsn_that_a_restart_after_a_month_has_skipped_restores_the_state_before_it`, and the model's `asynchronous-rollback`.
