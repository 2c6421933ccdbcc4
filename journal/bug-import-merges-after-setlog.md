# An open import merged into a table that logs whole rows

**Found by** four independent testers (models).

**Symptom.** A consumer ran `TABLE.SETLOG t ROWS` and took its snapshot while a merging import was open. The import committed, and the consumer's feed failed at that commit for good.

**Cause.** The log mode was checked only when a part was encoded.

**Fix.** `TABLE.SETLOG ... ROWS` gets `TRYAGAIN` while an open import has an operand for the table, as `TABLE.EXPIRE` does. The sequencer checks the mode again when it accepts a part.
Aborting the import would have discarded more work than a retry does.

**Test.** `patches::open_import_cannot_merge_into_a_table_that_logs_rows` in `crates/engine/tests`.

**Cost.** The command waits for such an import.
