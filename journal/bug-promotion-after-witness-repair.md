# A forced promotion after a witness repair discarded the log since the checkpoint

An independent tester (a model) found it. The only survivor of a synchronous cluster had lost its witness. After `repair --accept-data-loss`
and `promote --without-majority`, it had 0 of 200 acknowledged rows. It is a regression of [an earlier fix](bug-forced-promotion-reuses-lsns.md).

## Cause

That promotion discards the frames that are not known to be committed. Only the witness records how far that is.

## Fix

Such a repair stores the log's last position in the file `repaired-end`, and a forced promotion keeps the frames through it while
the log holds that position. Marking them as committed in the new witness was rejected: beside surviving voters, the node would expose frames
that a successor has replaced.

The first fix covered only the promotion of the repaired node. With five voters, a lagging node that was promoted beside it fetched its frames
and then kept 50 of 200 rows. A node now reports that position with its vote, in a trailing field that earlier releases ignore. A tester also
found that damage to the file stops that vote while `repair` reports none. `repair` now checks it, and the error names the remedy.

An independent tester (a model) then repaired the supporter with the `repair` of `154fe1c`, which writes no such file, and upgraded: 0 of 150 rows
were kept, where that release keeps all. A node without the file now looks for a `damaged-N/` without a valid witness, and then reports the end of its
segments of version 2 or less. The tester's idea, a witness without a quorum LSN, was rejected: a start on the earlier release can raise that LSN.
Keeping all frames of an earlier release was rejected too, as a cut-off primary's uncommitted frames would then share LSNs with its successor's.

The cost is that of any supporter on an old disk: if the last frames were uncommitted, a lost successor may have used their LSNs too. The log
is the same whether they were acknowledged or not, so no choice is right for both histories.

## Still open

After an earlier release's repair, the frames still move to `diverged/` if `damaged-N/` was deleted, or if the repaired node still runs that release
beside an upgraded candidate. Its vote is then that of a copied directory with uncommitted frames, which must be discarded. The expected failure is
`repair::forced_promotion_keeps_the_frames_of_a_legacy_repair_whose_old_files_are_deleted`.

## Test

`repair::forced_promotion_keeps_the_frames_of_a_log_that_was_repaired_without_witness`,
`repair::forced_promotion_keeps_the_frames_of_a_supporter_that_was_repaired_without_witness`,
`repair::forced_promotion_keeps_the_frames_of_a_log_that_an_earlier_release_repaired`,
`repair::forced_promotion_keeps_the_frames_of_a_supporter_that_an_earlier_release_repaired`,
`witness_repair::repair_reports_a_damaged_repaired_end_with_its_remedy`.
