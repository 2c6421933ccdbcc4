# Values from a commit

## The problem

A commit returned only its LSN. Gapless invoice numbers therefore needed a read, a `CHECK` and a retry. In a trial with 16 threads that gave 214 numbers per second,
with 5.3 conflicts each, against 3,780 from PostgreSQL's `RETURNING`.

Computing the values is easy, as the sequencer has the rows. The hard part is the resend: a client whose reply was lost must get the same number, from any later primary.

## Where a resend finds them

| Option | Verdict |
|---|---|
| Read the commit's frame again | The log may be truncated, a seeded node never had it, and a patch or an unchanged row is not in it |
| Lengthen the id's record | Records have a fixed 25 bytes, by which the index locates them. Every commit would pay |
| A record in the commit, which replay stores in a hidden table under the commit LSN | Chosen. Checkpoints, seeds and backups carry it, and it expires with the ids |

Only a request whose id is found reads that table, so a first attempt pays nothing for it. The values are stored as text. A resend then needs no catalog, and is answered even after the table was dropped.

## Semantics

`RETURN` is an operation at its position, not a clause at the end. So one commit can return a value before and after its change. Under a false `IF` it gives nulls, which keeps the index of every other value fixed.

The limit of 16 KiB bounds the memory that a pipelined connection is charged for replies that do not exist yet, and what each id can retain for ten minutes.

The speculative execution keeps only the final image of each row. So the sequencer repeats the operations on the returned rows, and reuses the others.
