# Ditto marks swallowed rows

An independent tester (a model) found it. Two cells that hold only `"` turned the rows between them into one value, if lines
ended with CR or a blank row lay between. Files with `,` or `;` had no check.

## Cause

The check compared the number of delimiters in a quoted cell with its number of LF bytes.

## Fix

`may_enclose_rows` splits the cell at any line break, and tests whether each line would be a row.

For `,` and `;` that alone would refuse ordinary files: `"Ada\nMain St 1, Springfield, IL 62704"` also fits three columns.
There, each quote must also be a whole cell, or the second must follow a digit, as an inch mark does, in a row whose first
cell has the same pattern of letters and digits. Other stray quotes that form valid CSV are read as CSV. `--quoting`
overrides the check.

## Test

`refuses_quotes_that_enclose_rows_in_every_dialect` in `crates/transfer/src/import/tests.rs`.

## Mistakes in the first fix

An independent tester (a model) found that the rule for inch marks refused `ALFKI,Ada,"1 Main St\nMiami, FL, 33101"`. It is
limited to three digits, which excludes postal codes (`keeps_text_that_only_resembles_a_notation`).

With a limit of two digits, a second tester (a model) merged rows with `100"`. With three, a third one showed that `"Acme Ltd\n45, Main St, Suite 100"` is
refused. Such a file has two readings, so the refusal stays, and `--quoting csv` imports it.

## Limit

`malformed_input_that_is_also_valid_imports_as_written` has two stray quotes. Its three rows are, byte for byte, what any RFC 4180 writer makes of one row with the
value `Fragile\nb,2,x\nc,3,this side up`. A rule that refuses them also refuses `"Ada\nMain St 1, Springfield, IL 62704"`, an ordinary address
whose lines fit the columns in the same way.
