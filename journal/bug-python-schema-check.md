# Python's check of optional fields stayed on a failed node, and outlived its table

**Found by.** An independent tester (a model).

**Symptom.** A read failed after the retry timeout if its follower died just after answering. After another client had
recreated a table with a renamed column, the old field read as `None`.

**Cause.** `TABLE.LIST` went only to the node that had answered, and its result was kept until a field was missing from
it.

**Fix.** After one failure, any node that has reached the read's LSN lists the tables. A row with a column that the
cached list lacks refreshes it.

**Test.** `test_columns_are_checked_on_another_node_after_a_failure`,
`test_field_without_a_column_is_reported_after_another_client_recreates_the_table`.

**Limit.** A recreated table that only lacks a column reads as null there until the list is refreshed.
Expected failure: `test_column_that_a_recreated_table_omits_is_reported`.

**Cost.** One set comparison per row of a table with optional fields.
