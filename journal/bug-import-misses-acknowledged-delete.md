# An import's `INSERT` conflicted with a row whose deletion was acknowledged

An independent tester (a model) found it an hour after [replies began to precede replay](majority-commit.md). No fault is needed:
16 of 1,500 imports on an idle cluster got a final `CONFLICT`, against none before that change.

## Cause

Each read on the primary waits for the replay of the acknowledged commits. The lookup of an import's inserted keys is a read too, but did not wait.
It saw the deleted row, and a row that exists when its part arrives fails the import. `ROLE` reported too low an LSN for the same reason.

## Fix and test

Both now wait. `latest_reads::import_inserts_a_row_whose_deletion_was_acknowledged` failed without that.
Commits need no wait, because the sequencer repeats their operations on the recent writes, and schema changes are answered only after their replay.
