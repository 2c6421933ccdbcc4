# A large commit keeps getting `TRYAGAIN` beside updates of a large row

**Found by** an independent tester (a model). 154fe1c has it too.

**Symptom.** At `--memory-limit 512MiB`, one client kept incrementing a row of 400 KiB. Of 20 attempts to commit 200,000 increments of other rows, at most one succeeded.
At 4 GiB, 19 did. Nothing is lost or partly applied.

**Cause.** The sequencer retains the writes that a prefetch may have missed, within a budget. The images of the large row exceed it before the load stage has read
the commit's rows, so `RecentWrites::can_reconcile` fails. Each retry begins the same race.

**Fix.** Only one batch loads at a time, and its keys are known. When the sequencer drops a generation of writes during that load, it keeps the last write of each of those keys,
and all range deletes and imports. They form a third generation, which the unchanged reconciliation searches last.
Blocking the sequencer until the load ends was rejected: it would stall all writers behind one commit's disk reads.

**What failed.** The first version kept the keys of the whole batch, every superseded image, and no more than the budget, which in the test is smaller than the large row.

**Tests.** `reconciliation::large_commit_succeeds_beside_updates_of_an_unrelated_large_row` and `reconciliation::large_commit_sees_the_writes_of_its_rows_during_its_load` in the engine.

**Cost.** The sequencer sorts the key hashes of the batch at each turn, and retains up to 1/32 of the memory limit and 4 MiB more.
A commit still gets `TRYAGAIN` if others change more than that of its batch's own rows, or delete as many ranges, during its load.
