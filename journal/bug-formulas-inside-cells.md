# A formula after `;` or a line break was not escaped

An independent tester (a model) found it. A reader that splits only at `;` got the cell `=1+1` from
`SP0,"Ada;=1+1;Visser",350`. That was shown with Python's `csv` module; no spreadsheet was run.

## Cause

The export relied on quotes, which protect only in a reader that also splits at commas.

## Fix

A formula after `;`, a tab or a line break gets an apostrophe and U+2060, which an import removes. The cost: a list with `-` on
each line shows apostrophes.

## Test

`cell_round_trips_and_is_never_empty_or_a_formula` in `notation.rs`, and `transfer::export_imports_back_unchanged`.

## Mistakes in the first fix

An independent tester (a model) found that a bare apostrophe as the escape changed `'A';'-'` in exports of the previous
release. That cost had been seen, and wrongly judged to affect only other programs' files.
