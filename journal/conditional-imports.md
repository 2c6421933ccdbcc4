# Imports that fill null columns, or fail on an existing row

## The problem

In a trial as a carrier's ledger, a backfill with `--if-exists merge` overwrote 1,143 of 1,211 concurrent corrections. The safe way, commits with `CHECK`, ran at 12,000 rows/s.
And a manifest that reused a reference could not be rejected, because an import had no `INSERT`. Both need the old row, but an import reads none, and replay must not.

## Fill

A fill is a merge operand, so the store resolves it when the row is read or merged. The store also combines operands without their row, so the set of operands must be closed.
Every sequence reduces to three parts: a row for an absent key, a fill, and a patch. A later fill completes the earlier fill, and replaces the nulls of the earlier patch.

I first planned a fourth kind of assignment inside patches. Every user of a patch, such as the feed, trailers and index entries, would then have had to handle it.

The first fill created an absent row, and gave every row a new version. So a backfill brought back, with only its one column, each row that had been deleted or had expired
since the export, and restarted the age of rows that it did not change.

| Option | Verdict |
|---|---|
| Keep it, and document it | An erased recipient returns. A note is no fix for that |
| Look the rows up as the parts arrive, as `fail` does | Reads the whole table, needs memory for each key, and misses a deletion after the lookup unless it conflicts |
| A list of operands with their versions | Grows without bound if one import alternates `MERGE` and `FILL` on a key |
| An operand with the row for an absent key, a patch, and a version for each filled column | Chosen. It is closed under combination, and as long as a row at most three times |

I expected that the store assumes a row after each operand, as its comments said. In fact every caller already handled a tombstone as the result of a fold, and
"put if absent" already left a row at its old version. The store needed only the versions as arguments of `combine`, and a version as a result of `apply`.

My first version took the highest version among the steps with an effect. The property test passed, and seed 24 of the simulation failed: the rows of an import have the versions
of their frames, so an import that commits later can have lower ones. Each filled column now has its rank too, and the property test has versions in any order.

A row that a fill does change must get a new version: a `CHECK` of the old one followed by a `PUT` would otherwise erase the filled value. Its age is its version, so that restarts.
A fill cannot count the keys that it has skipped, because it reads no row. So `waybill import` says with each fill that such keys have no effect.

## Fail

| Option | Verdict |
|---|---|
| The client reads each key | Not atomic with the commit |
| The sequencer looks all keys up at the commit | Stalls every commit for seconds |
| A background pass at the commit, then the log since that pass | Needs no memory, but rounds that may not converge, and staged rows do not tell `INSERT` from `PUT` |
| Look up each part as it arrives, and keep a hash of each key | Chosen |

The sequencer checks a part against the writes since its lookup, as it does for a commit. From then on it looks each written row up among the hashes, but only while some import has any.
The log has plain rows, so followers, recovery and the feed know nothing of this.

- **The conflict is reported at the commit, not at the part.** A repeated run from a pipe finds its receipt only after the upload, and would otherwise fail on its own rows.
- **Two imports with the same key** both go on, and the first to commit wins. Refusing the second would block the rerun of a killed import for its timeout of 60 s.
- **Another import without `INSERT`** conflicts if the key ranges overlap, even if no key is shared, because its keys are not kept. Keeping them would charge every import for the memory.
  At first the same table was enough, and an independent tester failed one user's import with another's in a disjoint prefix. One range per table would not do: a user with `a/` and `c/` spans one with `b/`.
  The grants' prefixes alone would not either: a role has none. So an import keeps its lowest and highest key for each table and granted prefix.
- **The hashes cost memory,** so their number is limited. They are in 256 tables, because one table of millions would rehash on the sequencer.

## Cost

One run each of `f369494`, on tmpfs and a busy machine, with 500,000 rows of CSV that have a text, a decimal, a timestamp and a boolean:

| Import | Seconds |
|---|--:|
| `replace`, into four `TEXT` columns | 0.39 |
| `replace` | 0.49 |
| `fail`, into an empty table | 0.59 |
| `fill`, into an empty table; into those rows | 0.39; 0.41 |

Exporting the rows took 0.62 s, and 0.47 s from `TEXT` columns. Renaming one of their columns took 12 ms, including the start of `redis-cli`.
