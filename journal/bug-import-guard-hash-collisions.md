# A valid import got `CONFLICT` for a key of another table

**Found by** an independent tester (a model), with an import into a table that had eight unique indexes on 6-byte values.

**Symptom.** The commit named a duplicate, or an existing row, that did not exist. With two unique indexes, every new attempt failed in the same way. No data changed.

**Cause.** A [guard](conditional-imports.md#fail) keeps only a hash of each key, and used the id of the table or index as the seed of XXH3. For inputs of up to 16 bytes,
XXH3 mixes the seed in with an addition and an exclusive or. So under the seeds 1 and 2, `SP0` had the hash of a key that differs in a few bits of its last byte.
The estimated probability of 1e-12 assumed independent hashes.

**Fix.** The seed is a hash of the id, so two tables' colliding keys differ by a random 64-bit pattern. The other hashes with such a seed, of the recent writes and the row cache, only
select a bucket, in which the keys are compared.

**Test.** `short_keys_of_different_tables_cause_no_conflict`.
