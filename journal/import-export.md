# Import and export

## Never applying a file twice

An import whose reply is lost has an unknown outcome. Applying it again is not harmless although it
only has `PUT`s: it would undo every change made since.

| Option | Verdict |
|---|---|
| A commit id derived from the file | Ids expire after 10 minutes. The rerun also has another `import_id`, so the primary would reject it as the same id with other operations |
| A state file beside the input | Not atomic with the commit, and absent on another machine |
| Read a receipt, then import | Two concurrent runs both find none |
| **`INSERT` a receipt in the import's commit** | Chosen. Atomic, replicated, and needs nothing from the server |

The hash in the receipt is computed from the very bytes that were parsed, so a pipe works and a file
that changes while it is read cannot get another file's receipt. A regular file is also hashed in
advance, only to skip the upload: a rerun on 203 MB takes 0.07 s.

The hash covers bytes and not parsed rows, because a change to the parser must not invalidate old
receipts. It is XXH3-128: a crafted collision could only make its author's own import be skipped.

A plain `--force` was the first idea for importing again on purpose. But the forced run can have an
unknown outcome too, and repeating it would apply it twice. `--run-id` names the repetition instead.

### A receipt does not prove that the rows are there

The first version exited with 0 whenever it found a receipt, unless the table was empty. Restoring
10,000 deleted rows from an export with the same bytes therefore restored none, and importing tariff
A, B and A left B in force.

| Option | Verdict |
|---|---|
| Deduplicate only with `--run-id` | The default retry would undo later commits |
| Always fail on a receipt | A retry after a lost reply could never succeed |
| **Compare the file with the table, and fail on a difference** | Chosen. It costs one read per row, and only a pipe pays it on a first run, until its first new row |

## Truncated input

`zcat cut.csv.gz | waybill import` committed a price of 3 for 36707: a pipe ends in the same way after
a failure. Reading gzip ourselves checks its trailer. For plain CSV the only evidence is the final
newline, so it is required, of files too, since an interrupted copy looks the same. An export writes
each line's end only with the next line, so that its own failure is always detectable. A cut exactly
between two rows of another program's output needs `--expect-rows`.

## A column that is added during an import

The rows were checked against the old columns, so they erased the new one. Listing the tables again
before the commit works only together with the primary's own abort of imports on a schema change.
`CHECKCOLUMNS` in the commit states the condition directly.

## Resuming `tail`

All lines of an import have one LSN, so `--after LSN` skipped 781,753 of 1,000,000 rows after a
restart. The feed's own cursor exists only per page. A line's cursor is `LSN:COUNT`; resuming reads the
transaction from its start and skips that many changes.

## The `csv` crate accepts everything

It has no syntax errors. After a missing closing quote in the last column it merges the following
rows into one cell and the cell count still fits, so rows vanish silently. Its line numbers are
those of the position where reading began, which is before blank lines and before the LF of a CRLF.

A sentinel after the input would detect only a quote that is still open at the end, not one that a
later row's opening quote closes. So the reader keeps the raw bytes of the current record and checks
each quoted cell against them. The same bytes give the line number and bound a record's memory. In
a profile of the 203 MB import the check is 1% of the client's CPU time.

## Null, empty text and formulas

| Option for empty text | Verdict |
|---|---|
| `""` is empty and an unquoted cell is null, as in PostgreSQL | Programs that quote every cell would turn nulls into text, and a spreadsheet drops the difference |
| `\N` is null | People's files use the empty cell |
| **`'` is empty text** | Chosen. It is the formula escape, applied to one more case |

Stripping every leading apostrophe on import would damage `'s-Hertogenbosch`. Export therefore adds
one exactly if the text matches `'*([=+\-@\t\r]|$)`, and import removes one only if the rest matches.
A property test checks that this round-trips.

Binary keys are marked per cell with `\x`. A flag or a header suffix would need to know in advance
whether any key is binary, which an export learns only at its end.

## Duplicate keys

The server lets the last write win, but in a file a repeated key usually means the wrong `--key`, or
tracking numbers that a spreadsheet rounded to `1.23E+17`. A hash set would report it at once, for
at least twice the memory and a cache miss per row. A vector of 16-byte (hash, line) entries is
sorted once at the end, which is 1% of the client's CPU time. Only the vector was built.

## Variants of a sample

A CSV and a JSON Lines sample were rewritten in 122 ways, as people and spreadsheets save files.

- One was misread silently: a `Total` row became a shipment. It is refused now, and an export writes
  such a key in hexadecimal so that it still round-trips.
- Two ordinary forms stay refused on purpose. `1.2E+03` is how a spreadsheet prints a number whose
  digits it has dropped. An unknown field may be a misspelt column; an option skips it.
- `N/A` and title rows were refused with messages that did not name the fix. They do now.

## Speed

One thread reads, parses and encodes; the main thread sends. The baseline is a client that writes
prepared bytes to the socket (0.13 s of CPU).

| Load average | Protocol, seconds | `import` of CSV, seconds |
|---|---|---|
| 89 to 99 | 2.20, 2.28, 6.00 | 2.05, 4.28, 2.15 |
| 23 to 44 | 1.91, 0.98, 1.25, 1.17, 1.33 | 1.07, 1.07, 1.17, 1.22, 1.69 |
| Idle | 1.37, 1.00, 1.08 | 1.27, 1.19, 1.16 |
| Idle, at 78f9cb5 | 1.07, 0.94, 0.99 | 1.20, 1.20, 1.16 |

The client uses 1.27 s of CPU, two thirds of it on the parsing thread. That thread is thus the limit
only if the server takes under 0.85 s, and misses the goal of 1.5 times the protocol's time only
below about 0.6 s. The next step would be to split parsing from encoding; it was not needed.

An export takes twice as long as an import. Two thirds of its CPU time are on the thread that parses
replies into reference-counted values, which is where to start if that matters.

The Python client's import fell from 14.0 s to 8.1 s (medians of the two series above, so partly
from the lower load) when it began to call `hiredis.pack_command` itself: redis-py first converts
each argument in Python. Back to back on 200,000 rows, the change gave 2.41 s against 1.66 s.

## Variants of saved files

A tool rewrote one CSV file and one JSON Lines file with all column types in 123 ways in which people and spreadsheets save them. None imported with a wrong value.
Three ordinary forms were refused: a missing final newline and an unknown column on purpose, each naming its option, and `1.250E+01`. An exponent is now accepted if its digits reach
the column's scale. `1.25E+01` stays refused in a `DECIMAL(2)` column, because it may be 12.53 as a spreadsheet displays it. Five messages did not name their cause: `−7`, which is now
accepted, `(7)`, `7-`, `NaN` in JSON, and JSON Lines with CR alone.

## One million rows, on several threads

One million unsorted rows of 200 bytes, on a primary with one follower on 16 reserved cores of a busy 32-core VM: three
alternating runs of `benchmarks/clients/run.py transfer`. Both commands use several threads.

| Operation | Seconds |
|---|---|
| The protocol alone, sending prepared bytes | 0.76, 0.55, 0.61 |
| `import`, 203 MB of CSV | 0.92, 0.89, 0.60 |
| `import`, 278 MB of JSON Lines | 0.72, 0.70, 0.64 |
| Python client's `Import.put` | 4.85, 5.59, 5.22 |
| `export`, CSV | 0.58, 0.78, 0.52 |
| `export`, JSON Lines | 0.56, 0.71, 0.70 |

Running an import again reads every row back, which takes about four times as long as the import.
`benchmarks/clients/features.py` times other shapes of keys and rows, gzip and merging imports.
