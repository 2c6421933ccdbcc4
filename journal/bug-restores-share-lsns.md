# Two restores of a restored database continued at the same LSN

An independent tester (a model) found it. A row version of the first restore passed a `CHECK` on the second, and so did its
`MINLSN` and feed cursors.

## Cause

The new history began at `max(now, head + 2^40)`. The head of a restored database is about the Unix time in microseconds, so
for 12.7 days the second term won, and the clock had no effect.

## Fix

It begins at the clock plus the largest distance by which an archived LSN was ahead of its own time. Without lossy promotions
that distance is 0, so all restores, of all generations and repositories, are ordered by the clock. If the clock is behind
the archive, whole multiples of 2^40 are added, so the clock still counts.

Adding 2^40 for each earlier jump was suggested. It puts the second generation ahead of later restores of the first
repository, in plain use.

## Test

`backup::restores_of_restored_database_share_no_lsns`, and `jump_passes_archived_lsns_and_advances_with_any_clock` in
`restore.rs`.

## A mistake in the first fix

An independent tester (a model) found that after an archived promotion, `--keep-checkpoints` lowered the distance with each
removed object, so a later restore began below an earlier one. The distance is rounded up to a multiple of 2^40
(`removal_of_old_objects_does_not_lower_jump`). It still dropped by 2^40 once per 12.7 days, so retention now records the distance
in `offsets/` before it removes anything (`backup::clock_steps::retention_does_not_lower_the_lsn_of_a_later_restore`). A field in `head`
would not do: the late write of a displaced backup can lower it. The distance counts only up to 200 days beyond the archived LSNs,
so that a clock which was far behind cannot use up the LSNs.

That rounding first began at 10 minutes. Another tester (a model) showed that a clock which was one hour fast then moved a restore 12.7 days
ahead of later ones. It begins at 26 hours, the largest difference of time zones (`clock_error_of_an_hour_is_not_rounded_to_a_jump`).

## What remains, and why

With right clocks, a restore B starts at the clock, and no history logs a frame per microsecond. So B is past every LSN that any history has issued,
unless that LSN was ahead of the clock by more than the repository shows. Only two things put a restored database A ahead: a forced promotion, by 2^40 to 2^41, and the gap of an election, 2^24.
An original database starts at 0, and would need 800 forced promotions to reach the clock.

An LSN x of A that is above B's start is not accepted at once: `MINLSN` and the feed answer `TRYAGAIN`, and no row has that version. It is taken for B's own only after B has logged x itself.
That cannot happen before the clock reaches x, unless B jumps too, and a jump over x gives `DIVERGED`. After a forced promotion the token must therefore be at least 12.7 days old, and at 40,000 commits/s B needs 318 days for 2^40 frames.
After n elections, the two restores must be less than 17n s apart. The same holds for an LSN that A issues after B has started.

No rule on integers closes that. Take any LSN x that B will issue. In one world B is the only restore, and a client sends the x that B gave it: B must accept. In the other, A was restored from the same repository,
and reached x through promotions and commits that were never archived; a client sends the x that A gave it. B has read the same repository and the same clock, and receives the same bytes.
Recording restores in the repository would not record A's promotions, and needs write access.

| Option | Verdict |
|---|---|
| Put the epoch id into every cursor, LSN and row version | Exact, but every reply changes its type, and every program that stores or compares an LSN breaks |
| Accept an optional epoch id | Protects only programs that send it. Those can already compare `database_id`, which each restore renews, and which both clients pin |
| Start each restore at a random LSN | Loses the order that makes the usual case exact, and halves the remaining LSNs each time |
| Scale the clock, so that jumps fit between two restores | 2^53 leaves a factor of 8 for 28 years; a promotion would still be ahead for 38 hours |

`backup::promotions::later_restore_accepts_no_lsn_of_an_earlier_one_and_its_lossy_promotion` asserts the answers. It replaces an expected failure that demanded the order of the LSNs.

**Still open.** The proof covers only a bare integer, so rejecting the epoch id is a decision on cost. No forced promotion is needed: of two restores that start 60 s apart and both run, the first reaches
the second's LSNs after 25 minutes at 40,000 commits/s. `tail` neither prints nor accepts a `database_id`; putting it into the cursor is left to try.
