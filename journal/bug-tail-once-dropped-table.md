# `tail --once` failed forever after a selected table was dropped

**Found by.** An independent tester (a model).

**Symptom.** Each run after the one that printed the drop exited with 1.

**Cause.** It knew only the drops after its cursor, and took the name for a misspelling.

**Fix.** A node's "no such table" ends with "it was dropped" if its catalog has that name among the dropped tables, and
`tail` asks before it prints. Only warning would have let a misspelled name pass.

**Test.** `tail_once_accepts_a_table_that_was_dropped_before_its_cursor`.

**Cost.** A table that is not among the last 4,096 dropped ones still counts as misspelled.
