# A repaired row that changed later

**Fixed.** The simulation's mode `repairs` found it in 1 of 400 seeds, and after a first fix again in one seed of a run that was stopped after 100 s. A row lost all columns but those of its last patch, some steps after a repair that had found nothing to correct.

## Cause

A repair corrects the keys whose salvaged entries fold to another row than the peer's. That assumed that equal rows stay equal. But a cumulative patch skips everything between itself and its base, so it hides the loss of an entry that other folds need.
In both seeds the base was older than an expiry, and the lost entry was the patch that had kept the row alive. Newest first:

| Entries | What exposed the loss |
|---|---|
| Patch, an import's operand, expiry marker, **lost patch**, base | A merge without the newest run applied the import's operand to an expired row, and so replaced the base |
| Patch, expiry marker, **lost patch**, base | A later import's operand combined with the patch, and the result obeys the marker |

## Options

| Option | Result |
|---|---|
| Correct every key of the lost range that has an operand | Not built: a wide range would move all updated rows |
| Correct a key whose patch lies directly above an import's operand | The first fix. It misses the second case, and a patch that is already combined with a newer operand |
| **Compare with a strict fold:** a patch obeys the markers, and any operand above an import's operand makes the key differ | Chosen. What passes is a chain of patches with at most one import's operand on top, and every grouping of that gives the same row |

The cost is that rows with stacked import operands in the lost range come from the peer even if they are intact.

The tests are in `table_repair/strict_merger.rs`. In the first seed, using the strict fold for that one repair alone added the missing correction, and the run passed.
With the final fix, the second seed and 423 fresh seeds of the workload `operands`, which had both failures, pass.
