# Expiry by a column

## The problem

`TABLE.EXPIRE ... AGE` measures the time since a row's last write. In a trial as a carrier's ledger, a backfill of one column therefore restarted the retention period of every shipment.
A row that a backfill changes must get a new version, so no change to imports can fix that.

## Options

| Option | Verdict |
|---|---|
| A logged predicate that reads and merges apply, like the expiry LSN | One commit, but every read would decode a column, indexes would go stale, the feed would need a new change that consumers evaluate, and there is no count |
| One import of `DELETE`s | Atomic, but blind: it deletes a row whose time was corrected after the scan |
| A loop in each client | Stock drivers would have to write it |
| The primary finds a page, and deletes it with `IF ... RETURN ... DELETE` | Chosen. It reuses `FIND` and the commit path, and the non-null returned values are the exact count |

## Details

- **The id** belongs to a last commit that only stores the reply. A resend must be recognized before the first step, without fencing the id. The sequencer looks an id up before it reports that a
  commit is invalid, so a deliberately invalid commit is that probe.
- **A client's timeout** would end a scan of a large table again and again, each time from its start. So `TIMEOUT` returns a cursor. Without it, the command finishes, because a job that sends it once must not delete only a part.
- **An index** helps only if it has that one column: a composite one omits the rows in which another column is null.
- **A step** is bounded by 256 rows and by 1 MiB, because `IF` reads the row, and a commit may read only 64 MiB.
