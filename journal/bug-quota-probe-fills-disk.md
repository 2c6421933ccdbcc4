# The probe of a quota filled the disk once per second

**Found by** a developer (a model), by reading, and then shown on ext4 with an injected `EDQUOT`.

**Symptom.** After a quota error, on a disk with 315 MiB free and a reserve of 512, 45 of 35,278 writes of another program failed with `ENOSPC`.

**Cause.** The [probe](bug-exhausted-inodes.md) allocates the whole reserve. On ext4, an allocation that fails keeps all the space that it has got until the file is closed.

**Fix.** The node does not probe while the file system has less free space than the probe needs. No write of 30,350 then failed.

**Test.** `disk_space::quota_is_not_probed_while_the_disk_lacks_the_space` in the engine.

**Limit.** Under a real quota, a probe probably takes the rest of that quota for a moment in the same way, which could fail a flush or another program of the same user.
This was not reproduced: our kernel has no quota format, and allocations of the fault file system are atomic.
