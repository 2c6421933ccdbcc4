# Repeated merges in one import exhausted the memory of all nodes

**Found by** two independent testers (models).

**Symptom.** One `IMPORT.PART` with a `PUT` of 400 KiB and 5,000 `MERGE`s of that key took 1,970 MiB on the primary and on each follower, at a limit of 512 MiB.

**Cause.** As [in replay](bug-replay-of-patches-exceeds-memory.md), each operand copies its row. A staging inserted a whole frame before it checked its budget.

**Fix.** If the operands of a frame may copy over 4 MiB, the entries of each key are folded first, and the budget is checked after each key.

That was the testers' proposal, and it is not enough: with one `MERGE` per part, each frame still copies the row. The budget then seals memtables that are nearly all garbage,
and staging never waits for a flush. So a staged memtable is also rebuilt once three quarters of it are replaced rows, which keeps its memory proportional to its input.

**Test.** `memory::repeated_merges_into_a_large_imported_row_need_no_flush` in `crates/engine/tests`, with one part and with 2,000. The tester's nodes peak at 30 and 27 MiB.

**Cost.** Such frames are sorted and inserted row by row. Other imports pay two passes over the entries of a frame. Not timed.
