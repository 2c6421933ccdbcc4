# `import --verbatim` turned a quoted null marker into null

- **Found by:** an independent tester (a model).
- **Symptom:** with `--verbatim --null NULL`, the quoted cell `"NULL"` was stored as null, and the import exited with 0. In the CSV of PostgreSQL's `COPY`, for which that option is meant, it is text.
- **Cause:** the marker was compared after the reader had dropped the quotes.
- **Fix:** with `--verbatim`, a quoted cell is text, as `""` already was. In an `INT` or `BYTES` column the marker still means null, also a numeric one such as `"-1"`.
- **Regression:** another independent tester (a model) found that the first fix refused the marker in a `BYTES` column (`quoted_null_marker_is_null_in_a_bytes_column`).
- **Wrong guess:** we first only documented it, because files that quote every cell rely on the marker. They keep that without `--verbatim`.
- **Test:** `quoted_null_marker_is_text_only_in_verbatim_csv`, which fails without the fix.
