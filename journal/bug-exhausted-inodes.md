# Without free inodes, a node reported `ok`, exited, and could not start

**Found by** an independent tester (a model).

**Symptom.** Once another program had used all inodes, the node exited at its next segment. Each start failed with `ENOSPC`, and `wal/reserve` still existed.

**Cause.** The free space counted only blocks.

**Fix.** A file system with fewer than 64 free inodes has no free space. A start that fails for lack of space or quota releases the reserve file, whatever the free space is, and tries again.

**Tests.** `os::tests::file_system_without_free_inodes_has_no_available_bytes` in `vfs`, and the tester's script on a tmpfs with 200 inodes. A real quota was not tried.

**Limit.** `statvfs` does not show user quotas, so a node under one stops instead of refusing writes. Each start keeps one inode for a new segment until the log is truncated.
