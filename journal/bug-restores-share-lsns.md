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

One limit remains, and no choice of the LSN can close it. Take two histories with the same repository and the same clock. In
one, an earlier restore was never promoted; in the other, it had n lossy promotions, each of which adds 2^40 within
milliseconds. `restore` sees the same input in both, and for any LSN that it picks there is an n that has passed it.
Recording restores in the repository would not record the promotions.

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

## Expected failures

`backup::promotions::restore_passes_lsns_of_earlier_restore_with_lossy_promotion` shows the promotion that was
not archived. It checks the order of the LSNs, not that one is used twice. A promotion jumps to an LSN whose remainder by 2^40
is the time, so the later restore shares LSNs with it only if it runs a multiple of 12.7 days after that promotion, within one microsecond
per frame of either history.
