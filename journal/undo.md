# Undoing one commit

In a trial as a new user, a wrong `DELETERANGE` could be repaired only with a restore, an export and an import. No import mode was right: `skip` and `merge` kept the row that an `INCR` had
recreated without its other columns, and `replace` lost that increment. Nothing said which rows needed a look.

## How one transaction avoids later writes

| Option | Verdict |
|---|---|
| One `COMMIT` with a `CHECK` per row | 16 MiB at most, so a nightly import cannot be undone |
| `CHECK` in `IMPORT.PART` (built) | Any size, and the guard of `INSERT` already had the lookup and the hashes. But under load some row is always written while the import is open, so a run that may skip rows would never end |
| An operand "put if the version is v" | Never conflicts. It needs a new record, a new kind of change for every consumer of the feed, and rules for folding it with all other operands. Tables that log whole rows refuse operands |
| Lock the rows from their part to the commit | Stalls the ledger for the length of the import |
| The client restages each row that it sees in the feed | The last milliseconds before the commit always have a write |
| `KEEPNEWER` (built) | The sequencer sees each write of a guarded row anyway. It holds the newest image, and the commit logs that above the import. No format changes. Such a row gets a new version, and the images are limited to 16 MiB; past that, the next attempt leaves them out |

A range delete, an expiry and another import name no rows, and the guard has only hashes. They make the commit conflict if they may reach a guarded row, and the command starts again.

An import cannot move a value of a unique index between two rows, and it makes every index of its table sweep. So those rows, and all rows of an undo below 256 KiB, are operations of the import's commit, and its parts have only their guards.

## What counts as a later write

- A present row is untouched if its version is one that the bad commit has assigned. A frame belongs to one transaction, so one set of versions serves all rows, and the state after the commit is never restored.
  "Version below the commit's LSN" was the first idea, and is wrong: an import that commits later can have lower versions.
- An absent row has no version. It may have been recreated and deleted, or erased on request while it was absent, so the command reads the feed from the bad commit on. It reads it once more after the last part,
  which closes the time between its own reads and the guards.
- A row that the commit has rewritten with equal values is left out. Otherwise a nightly import would list each busy row.

No receipt records an undo. Afterwards the rows have their old values, which a second run recognizes, and the checked versions are gone, so an attempt with an unknown outcome cannot apply twice.
The receipt of an undone import stays: users may not delete receipts, and the next night's job would import the same bad file.

## What a tester found

| Finding | Fix |
|---|---|
| Two bad commits of one row could not be undone, because the first undo was a later write. And after the undo of an undo, a new run reported "already undone" with status 0 | Each row has a short stack of its later writes, from which an undo pops the commit that it names. Comparing values instead would have let an erased row return. Conflicts now always give status 1 without `--skip-conflicts` |
| Two old rows were duplicates in a newer unique index, and all ten attempts failed | The verdicts compare the old rows with each other |
| 3,000 rows of 200 kB took 740 MiB | Batches end by bytes too |
| `KEEPNEWER` logged the stored image, which brought a purged column back | The commit removes dropped columns, and the trailer, which no logged row may have |

## An id is only a claim

The stack trusted commit ids. A write whose id had the generated shape, `undo-LSN-<24 hexadecimal digits>@lsnN`, popped the commit that it named, and was then overwritten. The new test lost six of six such rows,
also through `FILL` and `PUTIFABSENT`, which needed no entry on the stack.

| Option | Verdict |
|---|---|
| Refuse such ids in the server | The command is an ordinary client, so it could not send them either |
| Ignore ids, and compare values only | A row that was recreated and then erased would return, and so would the old value over a later write of an equal one |
| Hold a hash of each row after the commit | A dropped column changes the hash, and the feed has only patches for some rows |
| The id proposes, and the values decide (built) | A row that such a commit has written is reverted only if it has the values that the bad commit left. Those come from a second restore, at the commit's LSN, which only such a row causes |

Values cannot show the deletion of an absent row. No undo sends one, so it never pops the stack. What remains is a commit that names another one and restores exactly its rows, which is an undo.

## Under load

On a machine with over two runnable threads per core, the undo of a `DELETERANGE` of a million rows of 230 bytes took 35 s, 21 s of CPU time and 200 MB. It reads each old row three times, because it holds no values.
The trial's case, with 100,000 more rows, a unique index, the ledger load and a kill of the primary while the import was open, restored all of them and listed the one written row with its old values.

The first test of a failover paused the process between two probes, and on a busy machine the undo committed first. Now another import uses up the guards, so its parts wait until the primary is killed.

The keys of one commit rarely share a prefix, so the restore of the old rows takes up to 1,024 prefixes instead of one.

## Beside the ledger load

`DISTURBANCE=history` runs backups, an undo and a purge beside 40,000 commits/s for 40 s, here with `--log-max-age 20s` and five nodes on one disk. **All three runs at d8f7b8b0 missed the pass mark.**

| Steal | Windows that pass | p50, ms | p99, ms | Undo, s | Purge, s |
|--:|--:|--:|--:|--:|--:|
| 0.0% | 3 of 4 | 3.4 | 23.7 | 13.0 | 30.4 |
| 1.8% | 0 of 4 | 5.3 | 31.9 | 11.0 | 29.0 |
| 14.6% | 0 of 4 | 8.9 | 61.6 | 16.1 | 31.9 |

No run without the commands was made on that host, so the cause is not isolated. The export, the tail and the expiry follow the purge, which ended at or after the end of the load, so these runs say nothing about them.

At fb233ede, on a quiet 32-core VM, the load ran for 50 s with `--log-max-age 1h`. All commands ended within it: the undo after 7 to 12 s, the purge after 24 to 27 s more, and the export, the tail and the expiry in 2.3 s.

| Layout | Commands | Windows that pass | p99 of the worst window, ms | Slowest commit, ms |
|---|---|---|---|---|
| `own-disk` | All | **5, 5 and 5 of 5** | 6.3, 6.3, 6.2 | 22, 20, 17 |
| `one-machine` | All | 2, 2 and 2 of 5 | 36.9, 18.0, 21.4 | 67, 49, 91 |
| `one-machine` | None, for 30 s | 2, 2 and 2 of 3 | 16.7, 29.5, 16.1 | 79, 127, 61 |

So the mark is met where the primary has its own disk. Where five nodes share one, the load fails its first window by itself. The commands also fail the third and the fourth window in each run.
The five purges run then, and write about 200 MB/s together in the third, each at the pace of a merge that has a disk to itself. A slower purge was not tried.
