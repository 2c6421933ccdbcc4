# A CSV file that was cut at the start of a row imported as complete

An independent tester (a model) found it. A cut after a row's opening quote or its empty first cells gave `imported 1 rows`
of 3.

## Cause

Blank records were skipped before the checks for a final newline and for closed quotes.

## Fix

Both checks apply to blank records. Spaces after the last newline stay accepted, since editors leave them, unless an earlier
row started with a space. A complete file that ends in `;;` without a newline needs `--allow-missing-final-newline`.

## Test

`refuses_input_that_is_cut_after_the_blank_start_of_a_row` in `crates/transfer/src/import/tests.rs`.
