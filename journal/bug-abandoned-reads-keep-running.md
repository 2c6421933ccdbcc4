# Reads kept running after their client had gone

**Found by** an independent tester (a model).

**Symptom.** After 16 clients had sent long scans and disconnected, a read of one cached row of 300 kB got no reply in 70 s.

**Cause.** Aborting a task does not stop its closure on a blocking thread, which held one of 16 permits and had no bound on its work.

**Fix.** At each row and query, such a read checks that its result is still awaited. It also ends, with `TRYAGAIN`, once it has run for 10 s
while all permits are in use. `DB.DIGEST` ends with its client too. A fixed bound on the work was rejected, as it would refuse reads that succeed on an idle node.

**Test.** `limits::long_read_ends_with_its_client_or_when_it_keeps_others_waiting`.

**Limit.** One scan is not interrupted while it skips deleted rows.

The digest has its own test, `contention::digest_stops_reading_when_its_client_is_gone`.
