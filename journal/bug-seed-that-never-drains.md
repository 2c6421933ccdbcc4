# A follower with a low disk finished a seed, and never served it

**Found by** an independent tester (a model).

**Symptom.** Every read got `LOADING re-seeding: copied 1851446 of 1851446 checkpoint bytes` until the disk was enlarged.

**Cause.** The follower asked for any seed that fitted, also if other files filled the disk. The new database then accepted no frames either, and the spool waited for it without a timeout.

**Fix.** The space that the follower announces excludes what replication needs after the old database is gone. If a full disk still stops the new database for 10 s,
the follower discards the spool. After a seed that a full disk caused, it serves at once, provided that it served before and its LSN is no lower.

**Tests.** `follower_gets_no_seed_that_leaves_its_disk_too_full_to_replicate` and `follower_serves_a_seed_whose_spool_it_cannot_drain` in `replication::low_disks`.

**Cost.** The discarded frames are fetched again, or need another seed. A follower that restarts on a full disk still answers `LOADING`, because its disk may be an old one.
