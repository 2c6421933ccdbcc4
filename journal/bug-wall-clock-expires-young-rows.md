# A wrong wall clock made `TABLE.EXPIRE AGE` delete young rows

**Found by** three independent testers (models), with preloaded libraries that step one process's clock.

**Symptom.** `AGE 1h` deleted rows that were 2 s old, after a clock step between a primary's start and its first commit. One start with a clock that was 100 days fast
made all rows 100 days older for good.

**Cause.** [Row age](expiry.md) added the wall time between the last commit of one primary and the first of the next.

**Fix.** Age is only the uptime in the commit frames. A checkpoint that includes such downtime loses it when it is read. It stores only the total, so its samples are capped at the
uptime of its last commit, which can make rows younger but never older.

**Rejected.** Reading the clock at the start and at the stop, as two testers proposed, fails for a clock that is wrong at the start. No bound on the downtime is safe:
a node cannot tell 100 days of downtime from a clock that is 100 days fast.

**Tests.** `expiry::wall_time_between_primaries_makes_no_row_older` in `crates/engine/tests`, and `downtime_in_a_checkpoint_makes_no_row_older`.
`age_is_that_of_the_last_write_also_after_a_restart` relied on the wall clock, and has a commit before its restart instead.

**Cost.** Rows expire late by the time from each primary's last commit to the start of the next. A periodic `TABLE.EXPIRE` is such a commit.
After the upgrade, existing rows can expire late by up to twice the past downtime.
