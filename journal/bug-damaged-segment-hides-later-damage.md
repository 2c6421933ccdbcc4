# A damaged segment hid all later log from the scrub

**Found by:** An independent tester (a model).

## Symptom

A bit flipped in a segment, and the node took a checkpoint past it. While that segment was retained, a bit flipped in a later one that recovery needed. The node never noticed, acknowledged more commits, and halted at its restart.

## Cause

The scrub repeated the failed read until the segment was truncated.

## Fix

After damage, the pass continues at the next segment, whose header has its start position. Each pass reports each damaged segment.

## Test

`log_damage::scrub_finds_damage_after_a_damaged_segment` in the engine.

## Cost

None.
