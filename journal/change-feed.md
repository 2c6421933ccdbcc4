# Change feed

## The problem

Consumers need committed transactions in order, from any node, in bounded replies. The log has the
after-images, but an import's rows lie far before its commit frame, between other commits, and rows carry
table ids and column indexes instead of names. The options were compared by reasoning; only the chosen ones
were built.

## Where the changes come from

| Option | Verdict |
|---|---|
| The replayer publishes to subscribers | Work and a queue on the commit path, and still needs the log for any consumer that falls behind |
| Read forwards and buffer open imports | Up to gigabytes per consumer, and a cursor would have to name every open import |
| Send import rows as they are logged | Shows uncommitted data |
| **At a commit frame, go back and read its chain** | No state on the server. The log that an import spans is read twice |

So any LSN is a valid cursor, also one inside a chain. A cursor inside a transaction adds the frame and
offset of the next record. An LSN needs no history id beside it, because discarded LSNs are jumped over:
a cursor inside a jump is `DIVERGED`.

A page also ends after 32 MiB of log. Otherwise one request could read the whole span of a slow import.
It never ends inside a record, so a 4 MiB row always makes progress.

## Cursors are input

The offset lets a client start decoding at any byte. `decode_row` panics on a malformed row, which is right
for checksummed data and would here let a reader stop the node. A checksum in the cursor only stops
accidents, so the feed validates each row instead, and bounds the bytes of an unfinished record.
`invalid_cursors_leave_node_serving` tries 200 offsets.

## Names of dropped tables

Table ids are never reused and columns are only appended, so the newest definition of a table decodes all of
its rows. No catalog history is needed, only the definitions of dropped tables. Searching the log for the
`CreateTable` record fails once that is truncated, so the catalog keeps the last 4,096.

## A mistake

The feed added the error code `TRUNCATED` while a hand-written list of all codes was added for the error
counters. Each change passed its tests alone; together, counting an error indexed past the counters and
stopped the node. The list is now derived from the enum.

## Measurement

`waybill tail --after 0 --once` over 551 MB of log from the ledger load, with one 200 MB import: 3,762,174
changes. Release build, three runs, on a machine with a load average of 46.

| | Runs | Per change |
|---|---|---|
| Server CPU time | 3.4, 3.1, 3.4 s | 0.9 µs |
| `tail` CPU time | 9.7, 8.8, 9.9 s | 2.5 µs |
| Wall time | 17.5, 19.2, 14.6 s | |

One consumer thus read about 200,000 changes/s. The target's 40,000 commits/s are about 160,000 changes/s, so
one `tail` keeps up with that load but not with ten times as much: it requests, parses and prints in turn.

## Speed of `tail`

With a primary and one follower on 16 reserved cores of a busy 32-core VM, and their data on tmpfs:

| Command | Result |
|---|---|
| `waybill tail --after 0 --once` over an import of one million rows with four columns | 1.07, 0.98 and 0.88 s |
| `waybill tail` beside `waybill bench --commit-rate 60000`, one run of 8 s | 240,000 lines/s. A sampled line followed its commit by 9 ms at the median, and at most 118 ms |
