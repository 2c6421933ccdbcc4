# A file applied twice under one run id

An independent tester (a model) found it. Two files were imported, one was corrected, and the command ran again. The other
file then overwrote an acknowledged update. Also, `--run-id ""` counted as an id.

## Cause

One receipt covered all tables and hashes of a command. Its key also exceeded 4 KiB at about 100 tables.

## Fix

Each file has its own receipt. A file that has one is compared and skipped, and the others are imported. Refusing such a run
was suggested, but would stop every nightly job with one unchanged file. Only a pipe is refused, because its rows are sent
before its hash is known. The comparison precedes `IMPORT.BEGIN`, or a long one would let the import time out.

An empty run id is refused. The cost is up to three reads per file.

A rerun with a corrected `--null` at first still said `already imported`, because the other values looked like updates. A receipt now
has a hash of the parsed rows, and a rerun with another hash is refused unless the table holds its rows. Applying it instead would undo
later updates. Comparing the options would refuse those that change no row.

A receipt of an earlier release has no such hash. There, a differing row whose version is not after the receipt refuses the rerun. That
rule alone had been tried and undone: an imported row has the LSN of its part, so a concurrent import of the same key that commits later
fails a right retry. For old receipts, that refusal is the lesser harm.

A combined receipt of an earlier release was at first found only for the same set of files. Its key lists the tables and the hashes in
the same order, so each import now scans for them, and skips the ranges of single tables.

## Test

`transfer::receipts`, and `refuses_an_empty_run_id` in `crates/transfer/src/import/tests.rs`.

## Mistakes in the first fix

An independent tester (a model) found that one read per receipt could see half of a concurrent import's receipts. All are
read in one request.
The test is `concurrent_imports_of_many_tables_succeed_and_apply_once`.

## Old receipts with `--if-exists skip` or `--allow-duplicate-keys`

The rule for old receipts was at first off with these options, so a corrected rerun said `already imported`.

- With duplicate keys, a superseded line differs from the table too. Such a difference now stays pending until a later line replaces it, as
  it did without a run id. That costs up to 200 bytes per differing row or merged value. A tester measured 1.6 GB for the first import of a pipe,
  so it is done only if an old receipt has that table and run id. In `piped_import_with_a_run_id_keeps_no_differences_in_memory`, the import peaks at
  46 MiB. Without that condition it takes 427 MiB, and the test fails.
- With `skip`, a row from before the import and an import with other options leave the same row and the same receipt. Both are refused, so a
  right retry of an old import that skipped a differing row fails too, and changes nothing.
- If every differing row was updated after an old receipt, a retry and a correction leave the same state. At first the run succeeded with a warning,
  because a refusal that advises a new run id undoes the updates. But a job reads the exit status, so a correction was silently skipped. Only the operator knows which it is:
  the run now fails, and names both `--accept-unverified-receipt`, which imports nothing, and a new `--run-id`.

The tests are `receipt_without_rows_hash_*`.
