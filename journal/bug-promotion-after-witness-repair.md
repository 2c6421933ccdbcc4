# A forced promotion after a witness repair discarded the log since the checkpoint

**Status:** fixed by [one quorum function](one-quorum-protocol.md). A forced promotion keeps the whole log, so `repaired-end` and the search for old files are gone, and the expected failure below passes. The rest of this entry describes release 0.2.0.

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

That did not cover a deleted `damaged-N/`, or a repaired supporter that still runs the earlier release. Such a repair changes the node id, so the
frames of that release are now also kept if their node has the address of a voter and another id. For a supporter whose vote lacks the trailing
fields, the candidate checks that itself. Requiring a quorum LSN at the checkpoint instead failed: the node had learned a higher one from the lagging
candidate, and 0 of 150 rows were kept.

The cost is that of any supporter on an old disk: if the last frames were uncommitted, a lost successor may have used their LSNs too. The log
is the same whether they were acknowledged or not, so no choice is right for both histories. A copy of an earlier release's directory at its
original's address cannot be told from such a repair, and keeps its uncommitted frames, as in `154fe1c`.

## Still open

Without `damaged-N/`, or on the earlier release, the frames still move to `diverged/` if the repaired node has changed its address, had no vote,
or has kept its id through `--trust-copied-directory`. Its log, id and vote are then those of an intact node with uncommitted frames, which must be
discarded. The expected failure is `repair::forced_promotion_keeps_the_frames_of_a_moved_legacy_repair_whose_old_files_are_deleted`.

## Test

`repair::forced_promotion_keeps_the_frames_of_a_log_that_was_repaired_without_witness`,
`repair::forced_promotion_keeps_the_frames_of_a_supporter_that_was_repaired_without_witness`,
`repair::forced_promotion_keeps_the_frames_of_a_log_that_an_earlier_release_repaired`,
`repair::forced_promotion_keeps_the_frames_of_a_supporter_that_an_earlier_release_repaired`,
`repair::forced_promotion_keeps_the_frames_of_a_legacy_*_whose_old_files_are_deleted`,
`promotions::forced_promotion_keeps_the_frames_of_a_repaired_supporter_that_runs_an_earlier_release`,
`witness_repair::repair_reports_a_damaged_repaired_end_with_its_remedy`.
