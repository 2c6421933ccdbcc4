# A node does not start after its disk was filled during several successive stops

**Open.** No fix was tried.

**Found by** an independent tester (a model), on a tmpfs of 160 MiB with `--disk-reserve 32MiB`.

**Symptom.** Another program takes all free space while the node is stopped, four times in a row. Three starts succeed, and leave 22,712, 5,112
and 504 KiB free. The fourth exits with `cannot allocate .../wal/spare/4.spare: No space left on device`.

**Cause.** A start on a full disk releases the reserve file and the spare segments, and needs a new segment. The reserve file is only created again
once three times its length is free. If the other program takes the remainder first, each start has less space to release than the one before.

**Remedy.** Free some space, and start the node again.

**Test.** The expected failure is `disk_space::node_restarts_although_the_disk_fills_during_each_stop` in the engine.
