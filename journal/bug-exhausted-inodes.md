# Without free inodes, a node reported `ok`, exited, and could not start

**Found by** an independent tester (a model).

**Symptom.** Once another program had used all inodes, the node exited at its next segment. Each start failed with `ENOSPC`, and `wal/reserve` still existed.

**Cause.** The free space counted only blocks.

**Fix.** A file system with fewer than 64 free inodes has no free space. A start that fails for lack of space or quota releases the reserve file, whatever the free space is, and tries again.

**Tests.** `os::tests::file_system_without_free_inodes_has_no_available_bytes` in `vfs`, and the tester's script on a tmpfs with 200 inodes.

**Quotas.** `statvfs` does not show user quotas, so a node under one stopped instead of refusing writes. Now an `EDQUOT` of a background step, usually the one that prepares
a spare segment, makes the disk count as full. Once per second the node tries to allocate `--disk-reserve` in a temporary file, and accepts writes again when that succeeds.
`quotactl` was rejected: it does not cover NFS, and a system call filter can kill the process for it.
The test is `disk_space::quota_refuses_writes_until_it_is_raised_or_space_is_freed` in the engine. A kernel's quota was not tried.

**A quota that is used up at once.** A node still stopped if its log needed a segment while it had neither a spare nor any quota. Now two steps allocate spare segments before they are committed to anything.
The sequencer does so for the requests of its step, and refuses them with `TRYAGAIN` if that fails. That cannot be exact, because a short request can log long rows, and a follower has no sequencer.
So the writer does the same before it takes a group, and otherwise leaves the frames in their queue until the next measurement of the disk. A failed allocation has written no log, so it may be retried.
The first version allocated for a whole batch of 30 MB on a disk with room for 4, and refused all of it; it now stops at the level at which writes are refused anyway.
The tests are `disk_space::commit_beyond_the_spare_segments_is_refused_without_quota` and `disk_space::frames_that_have_lsns_wait_for_a_segment`.

Each start keeps one inode for a new segment until the log is truncated.
