# Rows did not age while commits stalled

**Found by** three independent testers (models).

**Symptom.** After the only synchronous follower was down for 30 s, `TABLE.EXPIRE AGE 20s` kept a row that was 30.5 s old.

**Cause.** Rows and commit ids share the uptime in the commit frames. For the sake of the ids, that clock stopped during a stall, while further commits were still sequenced.

**Fix.** The clock never stops. The sequencer waits instead, once a frame has been unapplied for 1/64 of `--commit-id-retention`. The stall is then one gap between two commits,
which counts in full for rows, and which replay already discounts for ids.

**Rejected.** A second clock in the commit frame changes the log format. Letting the stopped clock jump after the stall gives the commits of the stall too early a time, so their rows would expire young.

**Test.** `expiry::stall_ages_rows_but_not_commit_ids` in `crates/engine/tests`.

**Cost.** Commits that arrive later than 9.4 s into a stall are logged after it instead of during it. With a retention below 64 times the commit latency, fewer commits are in flight.
