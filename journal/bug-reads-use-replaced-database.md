# Reads and waits kept using a database that a re-seed had replaced

**Found by** an independent tester (a model).

**Symptom.** In one pipeline to a follower, `READ MINLSN 293` returned LSN 293 and the next plain `READ` returned LSN 3. Three testers also
saw `MINLSN`, `FEED.READ WAIT` and `DB.DIGEST AT` wait out their timeout, and report the old LSN, after the node had begun to serve the new one.

**Cause.** A session cached the database for one turn, and a wait inside a command did not end the turn. The waits held the old
database, which kept its channels open, and nothing wakes the waiters of a closed one.

**Fix.** The cache is gone. Every wait on a database checks each 100 ms, and at its end, that the node still has it, and otherwise
answers `LOADING`. That includes `DB.CHECKPOINT`, and the reopening that undoes discarded commits. Snapshots of a replaced database are closed.
A signal from the engine was rejected, because each path that replaces a database would have to remember it.

**Test.** `protocol::reseed_ends_the_waits_and_snapshots_of_the_old_database_and_no_read_goes_back` gets the old row from the earlier binary.

**Cost.** One change of a shared reference count per batch of reads instead of per turn. A client must repeat the request; both clients do.
