# With keys of 4 KiB, deleting most of a small table freed no space

**Found by** an independent tester (a model), while testing the limit on the sampled keys of a run.

**Symptom.** A range delete or an expiry of 70% of a table left all of its 24.6 MB.

**Cause.** That limit left a run of under 32 MB with one such key, so its garbage was estimated as none or all. The estimate of expired rows had just begun to use the same sample.

**Fix.** The first 8 keys may take 1/512 of the run. With fewer keys, the expired share is at least that of evenly distributed versions.

**Test.** `expiry::deletion_and_expiry_free_the_space_of_rows_with_long_keys` in the store. Its first version deleted only the lowest keys, and mostly passed without the fix. It therefore keeps each quarter in turn.

**Cost.** Up to 32 KiB of the manifest for a run of 14 MiB or more with the longest keys. Smaller runs still have fewer than 8, so their deleted rows can stay until the next merge.
