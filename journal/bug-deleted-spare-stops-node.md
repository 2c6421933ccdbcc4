# Deleting a spare segment stopped the primary

**Found by:** An independent tester (a model).

## Symptom

After `rm wal/spare/*`, which an operator with a low disk might try, the next rotation exited with status 1.

## Cause

The pool still listed the files, and the writer took the failed `open` for a failed log write. Likewise, a deleted `wal/reserve` was never created again.

## Fix

The pool skips missing spares and creates its directory again. The disk check creates the reserve file again. An exceeded quota gets the same short segment as a full disk. A deletion within the few milliseconds in which the writer turns a spare into a segment still stops the node, without loss.

## Test

`wal::log_continues_after_its_spares_are_deleted`, `engine::deleted_reserve_file_is_created_again`.

## Cost

One lookup per rotation and per disk check.
