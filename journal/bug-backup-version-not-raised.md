# An earlier release restored a newer backup, and then expired rows early

A developer (a model) found it by reading. `154fe1c` restored a backup of `22bc090` with status 0. `TABLE.EXPIRE ... AGE 8s` then
deleted a row whose commit had been acknowledged 2 s before, after a wait of 12 s.

## Cause

A barrier frame records such a wait in a payload, which `154fe1c` ignores. Segments got version 3 for that, but backups hold plain
frames and kept version 2.

## Fix

Backups have version 3. A backup rewrites an existing head before its first upload, because a restore also uses the objects after the
head. The cost is that `154fe1c` refuses a repository which this release has continued, also for its older states.

## Test

`format_fixtures::backup_of_format_2_gets_the_current_version_before_new_frames`.

## What remains

An independent tester (a model) got the same early expiry with both `backup` and `restore` of `154fe1c` against upgraded nodes. That repository
keeps version 2, and holds every frame unchanged. The wait is lost only when `154fe1c` replays those frames, which is a downgrade. Refusing its
`backup` would stop a running backup during a rolling upgrade, so nothing was changed: restore with the release of the nodes.
