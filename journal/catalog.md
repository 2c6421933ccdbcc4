# A versioned catalog with stable column ids

## The problem

A trial of Waybill as a carrier's ledger renamed a column in the only way there was: add, export, import with `merge`. That
overwrote 1,143 of 1,211 concurrent corrections. A review of the code then listed what stood in the way of a real rename, of types and of indexes:

- The catalog and the schema changes were positional postcard. Each new field had been appended behind the whole checkpoint, and a short input meant "absent".
- The sequencer checked only that the table of a commit still existed.
- Schema versions lived in the sequencer's memory, and travelled as text inside commit ids.
- The digest hashed stored bytes. Equal rows gave different digests under the two log modes, because a patched row ends in a trailer.

## The stored form

| Option | Verdict |
|---|---|
| More trailing postcard fields | A field of a table would be stored apart from its table, and damage would read as a default |
| A numbered postcard layout per release | One full copy of all types per release |
| Protocol Buffers with `prost` derives | Chosen. No build step, and a new field is one line. An unknown kind of change or type halts replay |

Protocol Buffers skip unknown fields, so a field that changes a result still needs a new format version. The released layouts are read by two files named
`postcard_layout.rs`, and never written. The metadata had no version of its own. The new form starts with eight bytes `0xff`, which as a varint would be an LSN above 2^55.

A column's id is its position among all columns that the table has ever had. Rows already stored that number, so no row needs a migration.
A separate id with a map to the position would have cost a lookup per value in every reply.

## Commits that were bound before a schema change

| Option | Cost |
|---|---|
| Keep each request's bytes, and bind them again | A copy of every request, and twice the memory for pending commits, for a case that arises once per schema change |
| Send the batch through the backlog, which loads it again | One serial turn per connection with a commit in flight |
| Check the bound ids against the current catalog | Chosen. One comparison of versions per commit |

The first two were not built. I expected to need one of them for a name that moves to another column. It is not so: right after a rename or a drop the name does not exist,
and that moment lies between the request and its reply. So "no such column" is a correct answer, and a bound commit either still means the same or fails.

## Delayed schema commands

[The earlier fix](bug-delayed-schema-change.md) needed a refusal before every change, a text convention inside ids, and a fence after each lost attempt. Now a version is the LSN of a
schema command and is stored, so any recent LSN serves as `VERSION`, the first attempt usually succeeds, and a restart invalidates nothing.

- **`AFTER` as the version** would have saved an option. But released clients send a stale `AFTER` with `TABLE.DROP`, and would conflict with their own `TABLE.CREATE`.
- **One version per table** lets a fleet that repeats `TABLE.CREATE` at each start starve an `ADDCOLUMN`. So each command compares only with those that it could undo.
- **A repeated definition used to log nothing**, so no stored version could show it. With an id it now logs a frame. `TABLE.GUARD` thereby records its id like any
  commit, and the clients lost their separate fence: one function sends every schema command.
- **Absent tables** keep the LSN of their last drop, for the last 4,096 names. Older names share one version, which can only cause one more attempt.

## The digest

It hashes the definitions as clients see them, and the values that a read returns. Nodes may then purge dropped values at different times.

## Cost

Release builds of `13509e9` and `f369494`, which has all of this and other work, ran at the same time on tmpfs. The machine had a load of 30 to 90 on 32 cores, so the figures are rough.
One connection pipelined 300,000 commits of five operations, and then 300,000 reads of a row and ten events. The table has the server's user CPU time in µs, for seven runs.

| | `13509e9` | `f369494` |
|---|---|---|
| Commit | 7.57, 7.63, 8.93, 8.83, 8.07, 10.00, 9.40 | 8.47, 7.37, 9.33, 8.80, 8.27, 10.60, 8.40 |
| Read | 1.57, 1.90, 2.87, 1.53, 1.87, 1.97, 1.40 | 1.47, 2.57, 1.27, 1.33, 2.73, 1.80, 1.37 |

The means for a commit are 8.63 and 8.75, a difference far below the noise. Three alternating runs of `waybill bench` at 30,000 commits/s were noisier still: 28.8, 30.9 and 38.4 against 31.0, 37.9 and 35.0.
Instructions could not be counted: the VM has no such counter, and both builds crash at their start under Valgrind.
