# On a disk without any free byte, a drop frees no space (open)

**Found by:** an independent tester (a model), following the runbook for a nearly full disk.

## Symptom

Another program filled the disk completely. `TABLE.DROP` and `TABLE.EXPIRE` were acknowledged, but writes stayed refused until a restart.

## Cause

Files are removed only after a checkpoint, whose manifest needs space. The node releases `wal/reserve` at a start, but not for a checkpoint.

## Fix

None has been tried. Releasing the reserve for a checkpoint would give it to a program that is still writing, and the node could then not start again.
A fix should release only a part, as the write of the node file does.

## Test

`engine::drop_frees_space_on_a_disk_without_any_free_byte` is an expected failure.
