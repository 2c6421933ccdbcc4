# Two wrong results with `--allow-duplicate-keys`

An independent tester (a model) found it. With `--if-exists skip`, the first of two rows won instead of the last. And the
rerun of an unchanged import failed with `now has other values`.

## Cause

Each row became a `PUTIFABSENT`, which sees the earlier one. The comparison stopped at the first difference, which was a
superseded row.

## Fix

A skipping import accepts equal duplicates and refuses different ones, for 32 bytes of memory per row. Letting the last one
win needs two passes, and so a copy of a pipe. Refusing the pair of options would stop the removal of repeated events, which
is its main use.

The comparison keeps each differing key until a later row of that key matches, for about 100 bytes per such row.

## Test

`skipping_import_accepts_only_equal_duplicates` in `crates/transfer/src/import/tests.rs`, and
`transfer::receipts::repetition_compares_only_the_last_duplicate`.

## Mistakes in the first fix

An independent tester (a model) found that any later row of a merge hid a difference in other columns. A merge keeps
differences per column (`duplicate_in_a_merge_supersedes_only_its_own_columns`).
