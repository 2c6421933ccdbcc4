# A file applied twice under one run id

An independent tester (a model) found it. Two files were imported, one was corrected, and the command ran again. The other
file then overwrote an acknowledged update. Also, `--run-id ""` counted as an id.

## Cause

One receipt covered all tables and hashes of a command. Its key also exceeded 4 KiB at about 100 tables.

## Fix

Each file has its own receipt. A file that has one is compared and skipped, and the others are imported. Refusing such a run
was suggested, but would stop every nightly job with one unchanged file. Only a pipe is refused, because its rows are sent
before its hash is known. The comparison precedes `IMPORT.BEGIN`, or a long one would let the import time out.

An empty run id is refused. A rerun under the same run id with a corrected `--null` still says `already imported`. An attempt
to detect that from row versions was undone: an imported row has the LSN of its part, not of its commit, so a concurrent
import that commits later would fail a right retry.

A combined receipt of an earlier release is still found, but only for the same set of files. The cost is up to three reads
per file.

## Test

`transfer::receipts`, and `refuses_an_empty_run_id` in `crates/transfer/src/import/tests.rs`.

## Mistakes in the first fix

An independent tester (a model) found that one read per receipt could see half of a concurrent import's receipts. All are
read in one request.
The test is `concurrent_imports_of_many_tables_succeed_and_apply_once`.

## Expected failures

`rerun_with_a_corrected_null_option_applies_or_fails` and `receipt_of_an_earlier_release_covers_a_file_in_another_set` in
`transfer::receipts`.
