# Imports that fill null columns, or fail on an existing row

## The problem

In a trial as a carrier's ledger, a backfill with `--if-exists merge` overwrote 1,143 of 1,211 concurrent corrections. The safe way, commits with `CHECK`, ran at 12,000 rows/s.
And a manifest that reused a reference could not be rejected, because an import had no `INSERT`. Both need the old row, but an import reads none, and replay must not.

## Fill

A fill is a merge operand, so the store resolves it when the row is read or merged. The store also combines operands without their row, so the set of operands must be closed.
Every sequence reduces to three parts: a row for an absent key, a fill, and a patch. A later fill completes the earlier fill, and replaces the nulls of the earlier patch.

I first planned a fourth kind of assignment inside patches. Every user of a patch, such as the feed, trailers and index entries, would then have had to handle it.

A fill creates an absent row, so it brings back a row that was deleted after the export. Avoiding that needs an operand that can leave a row absent, and the store assumes that none does.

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
- **Another import without `INSERT`** into the same table conflicts even if no key is shared, because its keys are not kept. Keeping them would charge every import for the memory.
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
