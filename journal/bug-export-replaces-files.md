# An export replaced files that it should have kept

An independent tester (a model) found it. There were four cases:

- An export of two tables failed at the second file after it had replaced the first.
- A signal near the end gave `no file was changed` after the files were replaced.
- `export t /dev/stdout >> archive` replaced the archive.
- A file with an ACL was replaced by one that its whole group could read.

## Cause

Each file was synced and renamed in turn, and the snapshot was closed after that, while a signal could still cancel the
export. `/dev/stdout` was resolved like any link to a regular file. With an ACL, the group bits of a mode are its mask.

## Fix

All files are synced and the snapshot is closed before the first rename. A hard link keeps each previous file until all
renames are durable, and an error puts it back; without hard links, the error names the replaced file. A report that cannot
be printed does not change the exit status of an export or import. Paths that lead through `/proc/self/fd` are streams. An
ACL is copied.

A SIGKILL between two renames still leaves files of two snapshots, as no system call renames several files. The window is
microseconds instead of a sync.

## Test

`transfer::outputs`, and `failed_rename_restores_the_earlier_files` in `destination.rs`.
