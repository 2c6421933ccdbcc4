# Generations of commit ids stayed in memory if ids were rare

**Found by** an independent tester (a model).

**Symptom.** Each generation cost 0.48 MB outside every budget, which is up to 25 MB a day at 40,000 commits/s of which few have an id.

**Cause.** A full generation stays in memory until its 343 or more rows are stored, and only new ids drive that, at one row per write. A generation also ends after 2^26 LSNs, however few ids it has.

**Fix.** While more than one generation is full, each write of ids stores up to 1,024 further rows. Dropping expired generations unstored was rejected:
a restart indexes only the records after the last stored one, and a restore can end before the expiry.

**Test.** `commit_ids::tests::full_generations_are_released_although_ids_are_rare` in the engine. Without the fix, all 30 generations stayed.

**Cost.** Such a write adds up to 2 MB to the memtables.
