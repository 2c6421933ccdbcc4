# A verbatim header did not import back

**Found by** a review of open leads; a developer (a model) reproduced it.

**Symptom.** With `--verbatim` on both commands, the export of a column named `'` or `'=n` was refused.

**Cause.** The import removed the apostrophe that escapes a formula from the header, although `--verbatim` adds none.

**Fix.** `--verbatim` applies to the header too.

**Test.** `transfer::round_trips::verbatim_header_with_apostrophes_imports_back`.

**Cost.** With `--verbatim`, the field `'=n` no longer names the column `=n`.
