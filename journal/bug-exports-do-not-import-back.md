# Some exports did not import back

An independent tester (a model) found it. The key `Visser,` of a TSV file with one field became `Visser`. A TSV cell with a
line break and a tab, `--key Depot` beside a column `depot`, and the row `Key,Label` were refused. A key part that is also a
column was stored in its hexadecimal notation.

## Cause

The export and the import each had their own rule for names, headers and quotes, and the column was filled from the part's
text instead of its bytes.

## Fix

Both use `ambiguity.rs`. A file with one field is quoted as CSV, and `.tsv` decides its delimiter. If a cell could enclose
rows, the export also quotes the row's first cell, which the import takes as proof of quoting. Quoting the header was
suggested, but would change every TSV file for readers that take quotes as data. A key field leaves a column to the field
that spells it exactly.

## Test

`transfer::round_trips::rows_that_resemble_syntax_import_back`.
