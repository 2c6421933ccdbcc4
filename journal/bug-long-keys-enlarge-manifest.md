# With long keys, no seed could carry the manifest

**Found by** an independent tester (a model).

**Symptom.** 1,050 tables of 64 rows with keys of 4 KiB had a manifest of 270 MiB. No follower could seed, no backup could start, and the primary took 3.2 GiB.

**Cause.** The manifest has a sample of 64 whole keys of each run.

**Fix.** A run's sampled keys take at most 4 KiB plus 1/8,192 of the run. The samples of an existing manifest shrink when it is next written.
Shortening the keys was rejected, because the estimate of garbage looks each one up.

**Test.** `behavior::manifest_has_few_of_the_long_keys_of_a_run` in `crates/store/tests`. The tester's manifest has 12 MiB, and both seed and backup succeed.

**Cost.** With keys above 64 bytes, the garbage of a small run is estimated from fewer keys.
