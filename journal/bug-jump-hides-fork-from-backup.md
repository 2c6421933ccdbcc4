# An LSN jump hid a fork from a backup

An independent tester (a model) found it. A primary returned to an old snapshot, and a lossy promotion followed before it had
reached the archived end. The next backup exited with 0, and its restore with 3.

## Cause

If the node had jumped over the last archived LSN, only the database id was compared.

## Fix

The backup finds the node's last frame before the jump, and compares its epoch with the archived one at that LSN. If the jump
is later than the node's checkpoint, that costs one more read of the log in between.

## Test

`backup::promotions::forked_history_is_refused_also_behind_jump`.
