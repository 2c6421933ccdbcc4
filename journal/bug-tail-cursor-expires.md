# The cursor of an idle table expired while `tail` ran

**Found by.** An independent tester (a model).

**Symptom.** A current consumer of a table that was idle for longer than the retention got `TRUNCATED` at every restart.

**Cause.** A cursor was printed only with a selected change.

**Fix.** With `--table`, `tail` prints its position on standard error when it stops. `--cursor-lines` adds it to the
output, for consumers that may be killed. That is no default, because existing consumers expect a change in every line.

**Test.** `tail_reports_its_position_although_its_table_is_idle`.

**Cost.** A consumer must store that cursor to gain from it.
