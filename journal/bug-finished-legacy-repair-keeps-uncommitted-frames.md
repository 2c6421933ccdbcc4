# The old files of a finished repair make a forced promotion keep uncommitted frames

- **Found by:** an independent tester (a model). It came with [another fix](bug-promotion-after-witness-repair.md); `154fe1c` has it too.
- **Symptom:** a voter of `154fe1c` is repaired without its witness, catches up, becomes the primary, and is cut off with uncommitted frames. After an upgrade and `promote --without-majority`, a `MINLSN` read with an LSN of its lost successor returned an unacknowledged row instead of `DIVERGED`.
- **Cause:** any `damaged-N/` without a valid witness makes all segments of the earlier release count as committed, however old the repair is. That release does not record where its repair ended.
- **Failed attempt:** ignoring the directory once the quorum LSN had reached the end of the segment with its last intact frame. Another independent tester (a model) then lost all 150 acknowledged rows after a repair that had fetched frames into several segments. That is worse, so the attempt was undone.
- **Not tried:** treating the repair as finished once the quorum LSN is above the checkpoint's LSN.
- **Tests:** the expected failure `repair::forced_promotion_discards_uncommitted_frames_from_after_a_legacy_repair`, and `repair::forced_promotion_keeps_the_frames_that_a_legacy_repair_has_fetched*` for the other direction.
