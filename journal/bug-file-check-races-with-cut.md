# The check for deleted segments raced with a cut of the log

**Found by:** An independent tester (a model), with delayed system calls.

## Symptom

A former primary that cut its log to rejoin exited with status 3: `the file was deleted or moved while the log was open`.

## Cause

A cut lists its new segment before the file exists. The check looked up the file during the cut, and took the lock that excludes cuts only after the cut had ended.

## Fix

A failed check is repeated while that lock is held.

## Test

`wal::segment_that_a_cut_is_creating_does_not_count_as_deleted` pauses the checking thread after its lookup. A first attempt, four checking threads beside 3,000 cuts, passed without the fix and was dropped.

## Cost

None.
