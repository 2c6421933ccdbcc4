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

The cost is that of any supporter on an old disk: if the last frames were uncommitted, a lost successor may have used their LSNs too. The log
is the same whether they were acknowledged or not, so no choice is right for both histories.

## Test

`repair::forced_promotion_keeps_the_frames_of_a_log_that_was_repaired_without_witness`,
`repair::forced_promotion_keeps_the_frames_of_a_supporter_that_was_repaired_without_witness`,
`witness_repair::repair_reports_a_damaged_repaired_end_with_its_remedy`.
