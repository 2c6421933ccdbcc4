# An unquoted delimiter shifted a row whose last value was empty

An independent tester (a model) found it. `SP2,Visser, Ada,Utrecht,` among rows of four cells stored the city ` Ada`.

## Cause

Empty cells beyond the header were accepted row by row.

## Fix

They are accepted only if all rows have the same number of cells. A stray delimiter at the end of one row is refused too,
since it looks the same. A file in which every row is shifted cannot be told from one whose writer ends each row with a
delimiter.

## Test

`refuses_a_row_with_more_empty_cells_than_the_others` in `crates/transfer/src/import/tests.rs`.

## Limit

`malformed_input_that_is_also_valid_imports_as_written` has an unquoted delimiter in every row, and one below a header that ends with a delimiter, where
the shifted row has as many cells as the header.

Each has the same bytes as a right file that imports today, so no rule can refuse only the wrong one. Take a writer that ends each value
with a delimiter, and omits nulls at the end of a row. It writes the name `Visser` with the note ` Ada` as `b,Visser, Ada,`, and the name `Roth`
without a note as `a,Roth,`. The leading space is no evidence: right values have one too, and `Visser,Ada` shifts without it.
