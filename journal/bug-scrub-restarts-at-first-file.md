# A node that restarted often never scrubbed its last files

**Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it in the engine.

## Symptom

A pass over 2 TB takes about 36 hours. A node that restarts daily verified the same first files each time, and never noticed damage in the others.

## Cause

Each pass went by ascending file number, and its position is only in memory.

## Fix

Each start chooses the first file at random, and a pass wraps around. A stored position would be exact, but needs another file.

The retained log still comes first, because a restart may need it. A node that never runs long enough to read that at 16 MB/s verifies no table file.

## Test

`scrub::scrub_reaches_the_last_file_although_each_start_ends_before_a_whole_pass` in the engine.

## Cost

None.
