# A merging import made a row too large to update

**Found by** three independent testers (models).

**Symptom.** An import merged values into a row beyond 4 MiB. Every later `INCR` of that row failed, and the table's export could not be imported.

**Cause.** An import does not read the rows into which it merges. It bounds only each value, to 8 KiB, so a row can reach 12 MiB.

**Fix.** The limit that merges cannot break is 4 MiB for the values *above* 8 KiB. It now applies to every row of an import, and to each update of a row that is above 4 MiB already.

**Rejected.** Refusing the import needs a read of every merged row at its commit, which would stall all other commits. Accepting only updates that do not enlarge the row still fails an `INCR` of a null column.
Letting an imported `PUT` have 12 MiB would let later merges pass that too.

**Test.** `large_rows::row_that_an_import_has_enlarged_can_be_updated_and_imported_again` in `crates/engine/tests`.

**Cost.** A `PUT` in an import accepts some rows that it refused. The largest possible row is unchanged.
