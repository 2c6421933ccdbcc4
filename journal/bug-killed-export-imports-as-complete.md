# The pipe of a killed export imported as complete

An independent tester (a model) found it. `waybill export t | waybill import t -` committed 3,073 of 20,000 rows with status
0 after the export got SIGTERM. It happened for 8 of 60 row widths.

## Cause

The export withheld only the last line end of each 1 MiB chunk. A process that dies inside a write to a full pipe leaves any
multiple of 4 KiB, which can end at a line end.

## Fix

Plain output to a stream goes in writes of at most `PIPE_BUF` bytes, which are atomic, and only the last one ends a line. A
signal handler would not cover SIGKILL. The cost is one system call per 4 KiB.

A cut that something else makes exactly between two rows cannot be detected: the first n rows of a longer file are, byte for
byte, the complete file of a table with n rows. The same holds for gzip files that are cut between two members, and for an
empty JSON Lines file. A trailer would make the export invalid for other CSV readers, and other programs write none.
Single-member gzip and `--expect-rows` carry the missing fact.

## A manifest for files

For a file, the fact can lie beside it. An export writes `FILE.waybill-manifest` with the row count, and an import checks it if it is there. One manifest per export was the
alternative, but an import is given files, which may come from several exports or directories. A checksum was left out: people correct exported values in a spreadsheet,
and that should import. Adding or removing rows needs the manifest deleted, or `--expect-rows`.

The manifest joins the [renames](bug-export-replaces-files.md) as a later file, so a kill leaves it absent, never beside another export's file.

## Test

`only_the_last_write_to_a_stream_completes_a_line` in `crates/transfer/src/export/chunks.rs`, and `manifest_reveals_an_exported_file_that_is_cut_between_rows`.
`malformed_input_that_is_also_valid_imports_as_written` and `stream_that_is_cut_between_gzip_members_is_refused_only_with_a_row_count` assert the limit for other input.
