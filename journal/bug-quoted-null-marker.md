# `import --verbatim` turned a quoted null marker into null

- **Found by:** an independent tester (a model).
- **Symptom:** with `--verbatim --null NULL`, the quoted cell `"NULL"` was stored as null, and the import exited with 0. In the CSV of PostgreSQL's `COPY`, for which that option is meant, it is text.
- **Cause:** the marker was compared after the reader had dropped the quotes.
- **Fix:** with `--verbatim`, a quoted cell is text, as `""` already was. An `INT` column cannot hold the text, so the marker still means null there.
- **Wrong guess:** we first only documented it, because files that quote every cell rely on the marker. They keep that without `--verbatim`.
- **Test:** `quoted_null_marker_is_text_only_in_verbatim_csv`, which fails without the fix.
