# Python's check of optional fields stayed on a failed node, and outlived its table

**Found by.** An independent tester (a model).

**Symptom.** A read failed after the retry timeout if its follower died just after answering. After another client had
recreated a table with a renamed column, the old field read as `None`.

**Cause.** `TABLE.LIST` went only to the node that had answered, and its result was kept until a field was missing from
it.

**Fix.** If that node fails or is late, any node that has reached the read's LSN lists the tables. A row with a null in an optional
field refreshes the list if its version is above the list's LSN; an older row cannot belong to a newer table. `TABLE.LIST` takes a
table name, so that this is cheap among thousands of tables.

**Wrong guess.** The first fix refreshed the list only for a row with an unlisted column, which missed a table that merely lacks one.

**Tests.** `test_columns_are_checked_on_another_node_after_a_failure`, `test_columns_are_checked_on_another_node_if_the_first_is_silent`,
`test_field_without_a_column_is_reported_after_another_client_recreates_the_table`, `test_column_that_a_recreated_table_omits_is_reported`
and `test_tables_are_listed_again_only_for_a_newer_row_with_a_null`.

**Cost.** A read of a newly written row with a null takes a second round trip.

**Replaced.** The check is now part of the read itself, so the second request and these tests are gone. See [changing columns](column-changes.md).
