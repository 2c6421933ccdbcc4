# Operands

An import could only replace whole rows, so it erased concurrent updates. An update of four integers also logged a 161-byte text
column again. Replay may not read the old row.

| Option | Assessment |
|---|---|
| Column groups | Not built. Something must choose the groups, and they cannot express insert-if-absent |
| A plain patch per update | Not built. A cold read would visit every run that holds an update of the row |
| Blind operands for imports | Built and in use. Memtables fold them on insert, and reads and merges in layer order |
| A patch that is cumulative against a base row | Built in `903cdcd`. A lookup reads the newest patch and the base, and skips runs by their lowest version |

## Cumulative patches are not logged yet

The commit after `903cdcd` takes them out of `commit/executor.rs`. With them, the engine tests, the process tests and the other simulation
modes pass, but `old-disks` seed 82 does not converge: a restarted asynchronous primary waits for a follower that was a
destroyed clone. Seeds 729 and 744 waited for a destroyed clone without patches, so shorter frames probably only change the schedule. That wait is
unresolved, and comes first.

## Wrong guesses

- An operand may not precede a range delete of its own commit: the memtable has already folded it into the deleted row. The store's
  model test found this. The engine logs range deletes first.
- The lowest version of a run must count overwritten entries. Otherwise a lookup skips the run in which the base was folded.
