# `TABLE.EXPIRE` refused a table named `after`

**Found by** an independent tester (a model), as a lead from reading the code. The test below confirmed it.

**Cause.** The parser took the table's name for the keyword of `AFTER lsn`.

**Fix.** Exactly three arguments after the id are the table and the bound. This has no cost.

**Test.** `expiry::table_can_have_the_name_of_the_keyword_after` in `crates/engine/tests`.
