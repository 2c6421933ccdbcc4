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

## Two restores that both run

The clock orders the starts, but leaves no room: of two restores 60 s apart, the first reached the second's LSNs after 25 minutes at 40,000 commits/s. A forced promotion of the first
(2^40 to 2^41) or an election (2^24) got there at once. This was first closed with a proof that covered only bare integers, and reopened, because carrying an identity was only
rejected for its cost. Two changes followed.

**Cursors name their epoch.** `tail` and both clients store `LSN@EPOCH`, and the node compares that with the epoch that has logged this LSN. The first idea was `database_id`.
That would refuse the original's cursor on its restore, although it is right up to the restored commit, and that is how a consumer continues after a disaster. The epoch's random id
is exact in both directions, needs no new state, and also covers foreign databases and any other reuse of an LSN. A page ends with its epoch, so that one id serves
all of its transactions and their tuple stays as it is.

**Restores reserve their LSNs** in the repository, to which they already wrote a pin.

| Option | Verdict |
|---|---|
| Start each restore at a random LSN | Loses the order that makes the usual case exact, and halves the remaining LSNs with each generation |
| Scale the clock | 2^53 leaves a factor of 8 for 28 years: 25 minutes become 3 hours |
| Reserve 2^42 each | A restore test every night would use up the LSNs in 4.5 years. With a cap, the protection would end after 8 months |
| Reserve 1/256 to 2/256 of what remains of a lead of 2^50 over the clock (chosen) | 2^42 or more at first. Frequent restores settle where each gets about the clock's advance since the previous one, and the lead never exceeds 2^50 |

The first restore from a repository still starts at the clock, so it is ordered with those of other repositories. The random length makes it improbable, but not impossible, that later
restores of two repositories meet; before, these were ordered too. The reservation is written and then the others are listed, which needs no conditional write.

## What remains, and why

A bare integer x from restore A reaches restore B, which has logged x itself. That needs an A whose range B could not see (no write access, or another copy of the repository), or an A that has
outgrown its range. Commits need three years at 40,000/s for that, but two gaps get there sooner:

- A restart with k = 0 skips one LSN per microsecond since the restore, so it leaves a range of 2^42 to 2^43 after 51 to 102 days. A restored database has k = 0 until its third node.
- With a restore every day, the ranges settle at about a day of the clock, 8.6e10. One forced promotion (1.1e12) leaves such a range, and so does a restart with k = 0 after a day.
  The test below shows only that a first range holds a promotion.

A then issues LSNs somewhere in the ranges of later restores. It shares one with B only where B has logged that very number.

No rule closes that. Take any LSN x that B will issue. In one world B is the only restore, or A has stayed in its range, and a client sends the x that B gave it: B must accept. In the other, A has reached x
through commits and promotions that were never archived, and a client sends the x that A gave it. B has read the same repository and the same clock, and receives the same bytes. A cannot help either: it does not
know whether B exists. Only a request with more than the integer can differ, and every cursor that Waybill's own programs hand out now has that. Row versions and commit LSNs are integers by the documented interface.

`backup::second_restores` asserts the distance of the LSNs, the refused cursors, and the accepted bare integers.
`backup::promotions::later_restore_accepts_no_lsn_of_an_earlier_one_and_its_lossy_promotion` asserts that a range holds a forced promotion.

## An LSN in an election's gap

`restore --lsn` refused such an LSN with "the backup covers LSN a to b", a range that included it. No commit of that gap was acknowledged, so it now restores the commit before the gap.
The gap of a forced promotion can hold acknowledged commits, so that stays refused, with a message that names the cause and the last kept LSN (`backup::lsn_gaps`).
