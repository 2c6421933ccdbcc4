# `TABLE.STATS` counted the rows of unsynced commits

**Found by** an independent tester (a model), as a lead from reading the code. The test below confirmed it.

**Cause.** Replay runs ahead of the witness, and the statistics read each memtable's current number of keys. No reply may reveal a frame before it is durable.

**Fix.** A publication records the key counts of the memtables that its step has changed.

**Test.** `behavior::statistics_omit_unpublished_keys` in `crates/store/tests`.

**Cost.** One reference count and one store per table and step.
