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

**Still open.** A node stops if its log needs a segment while it has neither a spare nor any quota: another program has used up the quota, and the next commits exceed the spares before a background step has met the `EDQUOT`.
No acknowledged commit is lost. The expected failure is `disk_space::commit_beyond_the_spare_segments_does_not_stop_a_node_without_quota`.
The frames have their LSNs by then, so they cannot be refused, and the reserve file is smaller than a burst can be. A fix must let the writer wait for space in the middle of a group, which was not attempted.

Each start keeps one inode for a new segment until the log is truncated.
