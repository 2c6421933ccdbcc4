# A node did not start after its disk was filled during several successive stops

**Found by** an independent tester (a model), on a tmpfs of 160 MiB with `--disk-reserve 32MiB`.

**Symptom.** Another program takes all free space while the node is stopped, four times in a row. Three starts succeeded, and left 22,712, 5,112
and 504 KiB free. The fourth exited with `cannot allocate .../wal/spare/4.spare: No space left on device`.

**Cause.** A start on a full disk releases the reserve file and the spare segments, and needs a new segment. The reserve file was only created again
once three times its length was free. If the other program took the remainder first, each start had less space to release than the one before.

**Fix.** Once no flush waits, the reserve file takes what is free, and returns it to any step that lacks space. Only 1/64 of its usual length stays free, for the `node` file.
The first attempt kept that space like the usual reserve. Range deletes, which are the remedy, then had no room (`requests_that_a_low_disk_allows_leave_space_for_a_remedy_and_a_restart`).

**Rejected.** A start that allocates nothing would continue the last segment and keep the spares. But the padding after the last witnessed frame cannot be rewritten safely, a spare from before a crash
can be a second name of a live segment, and the witness and the `node` file are replaced at each start.

**What remains.** The other program gains that 1/64 at each stop, so by calculation about 50 starts can follow each other. Any bound must exist, because each start logs a frame.

**Test.** `disk_space::node_restarts_although_the_disk_fills_during_each_stop` in the engine runs 20.
