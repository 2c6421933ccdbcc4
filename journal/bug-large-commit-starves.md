# A large commit keeps getting `TRYAGAIN` beside updates of a large row

**Open.** Found by an independent tester (a model). 154fe1c has it too.

**Symptom.** At `--memory-limit 512MiB`, one client kept incrementing a row of 400 KiB. Of 20 attempts to commit 200,000 increments of other rows, at most one succeeded.
At 4 GiB, 19 did. Nothing is lost or partly applied.

**Cause.** The sequencer retains the writes that a prefetch may have missed, within a budget. The images of the large row exceed it before the load stage has read
the commit's rows, so `RecentWrites::can_reconcile` fails. Each retry begins the same race.

**Not built.** Blocking the sequencer until the load ends would stall all writers behind one commit's disk reads. Retaining the key hashes of dropped writes avoids that,
but changes the code that decides conflicts, and no time was left to test it independently.

**Test.** The expected failure `reconciliation::large_commit_succeeds_beside_updates_of_an_unrelated_large_row` in the engine.
