# Some keys that a spreadsheet has changed import as written

`import` accepts the keys `1.23457E17`, `123.0`, `="00123"` and `AMS Total`. A spreadsheet can write the first two for a numeric
key, the third to keep leading zeros, and the last for a subtotal. The row is then stored under a key that its author did not mean.

Each is also a valid key: a measured value, a version number, the text of a formula, a company's name. A program that exports a table with such
keys writes the same bytes, and those files import today. Nothing else in a file says who wrote it, so a rule would refuse both. Only the form
`1.23457E+17` is refused. Format the key column as text, and remove subtotals before saving.

## Test

`malformed_input_that_is_also_valid_imports_as_written` in `crates/transfer/src/import/tests.rs` asserts each of the four keys.
