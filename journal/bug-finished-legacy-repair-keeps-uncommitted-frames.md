# The old files of a finished repair make a forced promotion keep uncommitted frames

- **Status:** gone with [one quorum function](one-quorum-protocol.md). A forced promotion keeps every frame, and no other term has their LSNs, unless [0.2.0 logged them](one-quorum-protocol.md#cost). The rest of this entry describes release 0.2.0.
- **Found by:** an independent tester (a model). It came with [another fix](bug-promotion-after-witness-repair.md); `154fe1c` has it too.
- **Symptom:** a voter of `154fe1c` is repaired without its witness, catches up, becomes the primary, and is cut off with uncommitted frames. After an upgrade and `promote --without-majority`, a `MINLSN` read with an LSN of its lost successor returned an unacknowledged row instead of `DIVERGED`.
- **Cause:** any `damaged-N/` without a valid witness made all segments of the earlier release count as committed, however old the repair was. That release does not record where its repair ended.
- **Fix:** the directory has no effect once an epoch that began after the repair is committed. Beyond the last segment of the damaged log, those releases fetch no epoch frame. So one that the new log holds and that segment lacks is later than the repair.
- **First failed attempt:** ignoring the directory once the quorum LSN had reached the end of the segment with its last intact frame. Another independent tester (a model) then lost all 150 acknowledged rows after a repair that had fetched frames into several segments.
- **Second failed attempt:** taking a quorum LSN above the checkpoint and the last rise of k as a sign of a finished repair. A repaired node also learns that LSN from a lagging follower, and a run that relied on it kept 0 of 150 acknowledged rows.
- **Third attempt, not kept:** also requiring that the node leads the last epoch. It passed the tests, but a repaired primary that keeps its id through `--trust-copied-directory` meets that too.
- **Still open:** the frames are kept if no epoch began after the repair, or if the log is truncated past its frame. The log is then that of a recent repair which has fetched acknowledged frames, and `damaged-N/` cannot show the repair's age, as the last segments can be lost with the witness. Acknowledged commits have precedence.
- **Cost:** a vote in a forced promotion reads the last segment of each such directory.
- **Tests:** `repair::forced_promotion_discards_uncommitted_frames_from_after_a_legacy_repair`, and `repair::forced_promotion_keeps_the_frames_that_a_legacy_repair_has_fetched*` for the other direction. The expected failure is `repair::forced_promotion_discards_uncommitted_frames_after_a_legacy_repair_and_a_log_truncation`.
