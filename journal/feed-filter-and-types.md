# Types and filters in the change feed

An evaluation by a model, as a new user, found both problems.

## One encoding for `export` and `tail`

A warehouse was loaded from an export and kept current by `tail`. The key `SUM` was `\x53554d` in one and `SUM` in the other, and the `BYTES` value `abc` was `\x616263` and `abc`.
So updates created second rows. `tail` chose its notation from the bytes alone, because the feed has no column types.

| Option | Verdict |
|---|---|
| Make the export independent of types too | Text that starts with `\x` would reach PostgreSQL as hexadecimal, and earlier exports would import with other values |
| `tail` reads the schema from a node | Wrong for a table that has been dropped or created again since the change |
| A type beside every value | Stateless, but it enlarges each row, and changes the shape that both clients decode |
| **`TYPES`: a table's types precede its rows on each page** | Chosen. It is exact for any point of the log, and costs one entry per table and page |

Both commands now call `FieldValue` in `crates/transfer/src/values.rs`, where a new type is added once. Integers and booleans in `tail` became JSON numbers and booleans with that.
An export no longer writes a key in hexadecimal merely because it equals the name of its field, which `tail` cannot know. The check of whole rows against the header already covered that.

## Without `PARTIAL`

`FEED.READ` refused a page with a `merge` unless the request had `PARTIAL`. Short rows are logged whole, so a consumer of a default table worked until a long row was updated, perhaps
months later. Refusing at the first row of such a table would have made the plainest request fail. The refusal only protected consumers from before partial changes existed, so it is deleted.

## Filters

An import of 195 MB into another table delayed a Python consumer by 12 s, because it decoded every row. `TABLE` and `PREFIX` skip changes on the node.

That alone would leave a delay: the feed finds a transaction through its commit frame, and would read all frames of the import again there. The commit frame does not name the
import's tables, and adding them would change the format. Replay sees every row anyway, so it remembers the tables of the last 128 imports. After a restart the feed reads an older import as before.

`tail` counted all changes of a transaction in its cursors, which a filtered feed no longer shows. Such a cursor now counts the selected ones, and names the selection by a hash, so that
other values of `--table` are refused instead of skipping lines. A cursor without that hash is read from an unfiltered feed.

## Measured

Release builds, one node on tmpfs, on a machine with a load average of about 50 on 32 cores, so the figures are rough. Three alternating runs, with an import of one million rows (195 MB).

| | Before | After |
|---|---|---|
| Longest delay from sending a commit to its arrival at a Python consumer of another table, beside that import, ms | Up to 12,200 in the evaluation | 16, 29, 31 |
| `tail --after 0 --once --table` of that other table, s | 1.45, 1.48, 1.55 | 0.18, 0.18, 0.26 |
| `tail --after 0 --once` of everything, s | 1.44, 1.54, 1.60 | 1.79, 1.68, 1.91 |

The last row is the cost of the typed encoding, together with that of the new column types in the same build. A profile shows no single cause.
