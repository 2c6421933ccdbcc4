# The old files of a finished repair made a forced promotion keep uncommitted frames

- **Found by:** an independent tester (a model). It is a regression of [an earlier fix](bug-promotion-after-witness-repair.md).
- **Symptom:** a voter of `154fe1c` is repaired without its witness, catches up, becomes the primary, and is cut off with uncommitted frames. After an upgrade and `promote --without-majority`, a `MINLSN` read with an LSN of its lost successor returned an unacknowledged row instead of `DIVERGED`.
- **Cause:** any `damaged-N/` without a valid witness made all segments of the earlier release count as committed, however old the repair was.
- **Fix:** such a directory has no effect once the quorum LSN has reached the end of the segment that holds its last intact frame, or the log starts after that frame. The first frame after a start is in a new segment, so that end is at most the end of the repaired log.
- **Rejected:** comparing the quorum LSN with the last intact frame itself. A repair also fetches frames, and all of them if `wal/` was lost.
- **Tests:** `repair::forced_promotion_discards_uncommitted_frames_from_after_a_legacy_repair`, and `repair::forced_promotion_keeps_the_frames_that_a_legacy_repair_has_fetched` for the other direction.
- **Limits, from reading the code:** the earlier release does not record where its repair ended. Later frames are still kept while the quorum LSN is inside that segment, which is the first retained one if the directory has no segment. Fetched frames in later segments move to `diverged/` if the quorum LSN is among them.
- **Cost:** a vote in a forced promotion reads the last segment of each such directory.
