# Range tombstones were outside the memory limit

**Found by** a review (by a model) of the documents, of which one promised a bound for any data and another excluded these.

**Cause.** A range tombstone stays in memory until a merge includes the table's oldest run. On a large table that takes hours, and nothing slowed the range deletes meanwhile.

**Fix.** A table whose tombstones take four times the memory at which that merge is due refuses `DELETERANGE` with `TRYAGAIN`. Other writes continue, which back-pressure on the store would not allow.
On a low disk nothing is refused, because a range delete may be what lets the merge run.

**Test.** `memory::range_deletes_are_refused_while_their_tombstones_wait_for_a_merge` in `crates/engine/tests`, which withholds the merges.
A real node did not show it: on a table of 600 MB, its merges kept up with 800 MB of range deletes, at 332 of 512 MiB.

**What remains.** The bound is per table. Many tables that each stay below their share of 1/16 are neither merged nor refused.

**Expected failure.** `memory::range_deletes_over_many_tables_are_refused_while_their_tombstones_wait_for_a_merge`, with 20 tables. It too withholds the merges, and counts the accepted bytes.
