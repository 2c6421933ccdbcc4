# A node that had started on a full disk exited at its first frame

**Found by** an independent tester (a model), as a lead: a follower exited in 1 of 10 upgrades on full disks. A developer (a model) reproduced it on a primary.

**Symptom.** The node started, and later exited with `cannot allocate .../wal/spare/1.spare: No space left on device`. No commit was lost.

**Cause.** A start removes all spare segments, and its first frame needs a new segment. A critically full disk prepares no spare, and starts a checkpoint.
That flush, or another program, could take the space of the released reserve file before the first frame. A primary must write its epoch frame,
and a stopped follower still appends the frames that arrive together with its upstream's acceptance.

**Fix.** When the disk becomes low, and before it requests that checkpoint, a node without a spare creates the one that the writer would create.

**Wrong guess.** Plain restarts on a full disk showed nothing in 40 starts, as the flush fills the disk only for a moment. Filling the disk again while
the primary waited for its follower stopped it in 2 of 2 runs with 12 MB of unflushed rows.

**Test.** `disk_space::first_frame_after_a_start_has_a_segment_although_the_disk_fills_again` in the engine.

**Cost.** That segment takes up to an eighth of the free space, and at least 256 KiB, earlier than before.

**Limit.** A node still stops if its log outgrows that segment while the disk has no space, as [under a quota](bug-exhausted-inodes.md).
