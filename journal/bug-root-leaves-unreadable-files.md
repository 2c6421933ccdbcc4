# A repair by root left files that the node could not read

An independent tester (a model) found it. `sudo waybill repair` exited with 0, and the service then failed with `Permission
denied`.

## Cause

New files have mode 0600 and belong to the process that creates them. `serve` and `backup` had the same effect.

## Fix

All three refuse to run as root among another user's files. A temporary file shows who would own new files, since some mounts
map root to that user. Changing owners afterwards would leave a window for a crash. `init` and `restore` are not refused: a
container that runs as root on a volume of another user works.

## Test

`cluster_commands::root_is_refused_among_the_files_of_another_user`.
