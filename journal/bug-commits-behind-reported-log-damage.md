# Commits were acknowledged behind reported log damage

**Found by:** An independent tester (a model). **Partly open.**

## Symptom

A bit flipped in a frame after the checkpoint of a running primary. The scrub reported it, and `health` was `failing`. The node acknowledged 100 more commits and stopped with status 0. Its restart exited with status 3, so without a follower or a backup those commits were lost.

## Cause

The node had the right state in memory, but a report of damage did not lead to a checkpoint.

## Fix

The node remembers each file that the scrub, a sender or a feed reports. If it is a segment that recovery needs, maintenance schedules a checkpoint once the segment is closed and applied, and no import is open. The damage stays in `last_error`, and still stops every stream and every recovery that reads it.

The first plan was a checkpoint at the report. That does not help in the open segment, because recovery verifies the whole segment in which replay starts.

## Still open

Commits are acknowledged until that checkpoint is durable, and a restart before then halts. The window is long if the damage is in the open segment of a node with few writes, or while an import is open. A clean stop does not wait for the checkpoint.

A complete fix closes the segment, aborts the imports and refuses commits until the checkpoint is durable. It was not attempted, for lack of time to test it.

## Test

`process::commits_survive_reported_damage_in_closed_segment`. The expected failure is `process::commits_survive_reported_damage_in_open_segment`.

## Cost

One early checkpoint per damaged segment.
