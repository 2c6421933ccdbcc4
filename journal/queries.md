# Queries that filter, project and count

## The problem

`SCAN` returned whole rows, so a count or a filter moved the whole range to the client. A filter could not be added to it: the store counted `LIMIT`, clients took
a short page for the end of the range, and the reads were written against RESP replies. A filter that matches nothing would also have had no bound on its work.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a read run? | In the `query` crate, on one view, into a row sink | In the server: any other protocol would repeat it |
| New options or a new query? | `FIND`, whose reply has a cursor | Options on `SCAN`: existing callers take a short page for the end |
| What ends a page? | `LIMIT`, 100,000 examined rows, 64 MiB examined, or 32 MiB of reply | A time limit: pages would differ between runs, and the simulation could not repeat them |
| What is a cursor? | The position with a checksum, as URL-safe text | State on the server: it expires, costs memory, and is lost in a failover |
| How do clients get one state? | One request, and a snapshot only if its page is incomplete | Always a snapshot: more round trips for the common small answer |

The first bound on a page counted the bytes of stored rows. Column names can make a reply much larger than its rows, so the bound now counts the reply.

## The existing reads are no slower

Server CPU time in µs, in three runs on a busy machine. The difference is within the noise.

| Read | Before | On the `query` crate |
|---|---|---|
| A shipment with its events | 3.24, 2.88, 4.54 | 2.74, 3.32, 3.97 |
| A scan of 1,000 rows | 179, 272, 214 | 162, 209, 246 |

## Large answers are bound by the client

47,560 rows took 1,081 ms from Python, against 292 ms from PostgreSQL. I first blamed the construction of the dataclasses, but a generated decoder gained only about 15%.
`hiredis` alone spent 270 ms on a map with column names for each row. `TUPLES` omits the names, and the answer takes 507 ms, of which the server and the
socket need 62 to 129 ms. That is still slower than PostgreSQL. The rest would need a decoder in C, or a reply by columns.

### One packed string

The answer was still twice as slow as PostgreSQL's. These decoders were timed on a prepared reply, in ms of CPU time on a very busy machine, where all figures are about twice their quiet value:

| Reply and decoder | ms |
|---|--:|
| `TUPLES` | 581 |
| The same without the garbage collector | 365 |
| The same, freeing each batch, and setting the slots of `Row` directly | 433 |
| One RESP array per column | 372 |
| One JSON array per column | 283 |

The list that `hiredis` builds for each row is what the collector keeps visiting, and each value was created twice, as bytes and then as text. So `PACKED` replaced `TUPLES`: one string with a separator, which `str.split` turns into
final values. Unlike JSON it needs no other escapes, and carries any bytes. Decoding it whole kept twelve long lists alive for the collector to visit; in pieces of 32 kB, the rows took 185 ms on that machine, and the columns alone 106.

The comparison was also uneven: psycopg returned tuples, and this client a dataclass in a `Row`. It now times both forms for both, and `find_columns` is the form without an object per row.

## Not built

There is no sum, grouping or `OR`. The tutorial keeps revenue in a counter, and counts depots with one `FIND` each in a single `READ`.
