# A follower that was killed during the switch to a seed could not start on a full disk

**Found by** an independent tester (a model).

**Symptom.** Every start failed with `cannot write node.tmp: No space left on device`, although the old database and `wal/reserve` were still there. `wal verify` reported corruption.

**Cause.** The start wrote the node file again, unchanged, before it freed anything. A seed also had no reserve file of its own.

**Fix.** The start skips that write. A seed gets a reserve file before the switch, and the switch releases both on a full disk, also in `repair`.
`wal verify` and `wal dump` name the unfinished switch, with exit status 1.

**Test.** `low_disks::follower_starts_on_a_full_disk_after_a_kill_at_every_step_of_a_seed` in the replication crate.

**Cost.** A seed takes up to 8 MiB more, if three times that is free.
