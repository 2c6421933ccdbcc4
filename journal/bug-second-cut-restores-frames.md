# A crash in a second cut restored the frames of the first

**Found by:** A reviewer (a model), by reading. The test below is its first reproduction.

## Symptom

A log was cut at LSN 2 and then at LSN 1. After a crash inside the second cut, recovery ended at LSN 3.

## Cause

A cut writes no existing segment: an empty successor marks the end. The second cut removed the marker of the first before it wrote its own, and recovery keeps valid frames above the witness.

## Fix

The marker is written before later segments are removed. Recovery already removes segments that follow an empty one.

## Test

`wal::crash_in_a_second_deeper_cut_does_not_restore_the_frames_of_the_first`, with a kill and a power loss at every step.

## Cost

None.
