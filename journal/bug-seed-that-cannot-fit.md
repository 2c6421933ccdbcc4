# A follower with a low disk stopped serving for a seed that could not fit

**Found by** an independent tester (a model).

**Symptom.** A follower with 48 MiB free refused 237 of 247 reads with `LOADING`, and filled its disk with each attempt to seed.

**Cause.** The upstream estimated the seed's log by its packed length, but the spool holds plain frames. After a failed seed, the follower also stayed `LOADING` until it caught up, which a full disk prevents.

**Fix.** The estimate uses the plain length. A follower that served before a seed serves again after it has failed, unless its history has diverged.

**Tests.** `follower_gets_no_seed_whose_frames_fit_only_when_packed` and `follower_serves_its_old_state_after_a_seed_has_filled_its_disk` in `replication::low_disks`.

**Cost.** A seed that would fit with a packed spool is not offered. The follower still serves no reads while a copy runs, and a load that starts during the copy can still fill the disk.
