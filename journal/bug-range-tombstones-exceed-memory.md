# Range tombstones were outside the memory limit

**Found by** a review (by a model) of the documents, of which one promised a bound for any data and another excluded these.

**Cause.** A range tombstone stays in memory until a merge includes the table's oldest run. On a large table that takes hours, and nothing slowed the range deletes meanwhile.

**Fix.** A table whose tombstones take four times the memory at which that merge is due refuses `DELETERANGE` with `TRYAGAIN`. Other writes continue, which back-pressure on the store would not allow.
On a low disk nothing is refused, because a range delete may be what lets the merge run.

**Test.** `memory::range_deletes_are_refused_while_their_tombstones_wait_for_a_merge` in `crates/engine/tests`, which withholds the merges.
A real node did not show it: on a table of 600 MB, its merges kept up with 800 MB of range deletes, at 332 of 512 MiB.

**Many tables.** That bound was per table, so many tables that each stayed below it were neither merged nor refused. Both thresholds now apply to the sum over all tables.
Above one, it affects each table that has more than an equal part of it, so a table with few range deletes is not refused because of another.
The test is `memory::range_deletes_over_many_tables_are_refused_while_their_tombstones_wait_for_a_merge`.

**Cost.** Many range deletes on one table can make another table with range deletes merge all of its runs earlier. Not timed.
