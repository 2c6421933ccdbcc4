# Updates of an unapplied large row took unbounded memory

**Found by** an independent tester (a model).

**Symptom.** While the synchronous follower was paused, 900 `INCR`s of a new row of 4,000 KiB took 1 to 2 GiB at a limit of 512 MiB.

**Cause.** The sequencer keeps the after-image of each write until it is applied. Its back-pressure counted only bytes of log, and a patch has about 30.

**Fix.** The sequencer waits while the recent writes exceed their budget and none of them can be dropped.

**Test.** `memory::updates_of_an_unapplied_large_row_wait_once_their_images_fill_the_budget` in `crates/engine/tests`. The tester's three loads peak at 78 to 118 MiB.

**Cost.** Two comparisons per step of the sequencer.
