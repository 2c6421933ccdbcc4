# A text dump of PostgreSQL imported its escapes as text

**Found by** an independent tester (a model). `COPY ... TO` writes tabs between cells, `\N` for null and `\n` for a line break. As `.tsv`, it imported with status 0, and stored those characters.

**Cause.** The reader had no such dialect, and the file is valid TSV.

**Options.** Reading escapes whenever a file looks like a dump would change `C:\new` in a real TSV file. `--format tsv` or `--quoting none` as consent to literal backslashes fails too:
users pass the first for any pipe from `psql`, and are told to pass the second when a dump has a quote.

**Fix.** A cell that `COPY TO` can have written for another value is refused, and the message names both readings, `--escapes postgres` and `--escapes none`. `C:\Users\new` is accepted,
because `COPY` never writes `\U`. Between commas only `\N` counts. An export quotes such cells, so it still imports without an option.

**Tests.** `reads_a_text_dump_of_postgresql_only_with_its_option`, `keeps_backslashes_that_no_text_dump_has`, and the fuzz target `postgres_text`.

**Cost.** A TSV export of an earlier release with such a cell needs `--escapes none`. A dump without any null or escape is plain TSV, so without the option its empty text becomes null.
