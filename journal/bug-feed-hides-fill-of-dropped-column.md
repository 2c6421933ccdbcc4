# The feed hid the fill of a dropped column

**Symptom.** In the [final check](final-check.md), a copy that was built from the feed lacked rows that all nodes had. It failed five runs with faults, and reproduces without any.

**Cause.** An import had a `FILL` of a column, which was dropped before the import's commit. Where that column was null, the row got the import's version.
The feed names no dropped column, so its `fill` was empty, and the copy kept the old version. A later expiry then deleted the row from the copy alone.

The same case had already needed two exceptions, in the purge and in the online repair. Each had treated one observer of a value that should no longer matter.

| Option | Verdict |
|---|---|
| Name the dropped column in the feed | The copy has dropped it too, and cannot tell whether it was null |
| Ignore dropped columns when a fill is applied | Fills are folded lazily in the store, which has no catalog. One that committed before the drop must still count |
| The drop aborts the import | It would discard a whole backfill for one of its columns |
| **The drop gets `TRYAGAIN` while an open import fills that column** | Chosen, as `TABLE.SETLOG` does. A part that was encoded before the drop is refused. The repair's exception is deleted |

**Tests.** `drop_waits_for_an_import_that_fills_the_column` and `part_is_refused_if_its_filled_column_is_dropped_while_it_waits` both failed before the fix.
