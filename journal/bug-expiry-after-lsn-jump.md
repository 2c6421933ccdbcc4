# After a restore, an expiry freed no space

**Found by** an independent tester (a model).

**Symptom.** An expiry of 75% of a restored table left all of its 92 MB.

**Cause.** The estimate of a run's expired share assumed evenly distributed versions. A restore or a lossy promotion makes the LSNs jump, so it was near 0.
The same estimate decides whether an expiry makes a checkpoint due.

**Fix.** Once a table has had an expiry, compaction looks up the versions of each run's sampled keys, and estimates from those.
The writer may not read files, so it counts a run without such a sample as wholly expired if any of it can be.

**Test.** `expiry::expiry_frees_the_space_of_a_run_whose_versions_jump` in the store.

**Rejected.** Storing the versions in the manifest changes its format and does not help existing runs. Subtracting the jumps still misjudges a table whose write rate has changed.

**Cost.** Up to 64 lookups for each new run of such a table, and again after a restart. The first expiry of a table can cause a checkpoint that frees little.
