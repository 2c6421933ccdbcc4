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

## A kill between two renames

That fix still left files of two snapshots, as no system call renames several files. `strace --inject` with SIGKILL at the
second rename reproduced it. Now all previous files but the first are renamed to temporary names, the first is replaced, and then
the others get their names, with a sync of the directories after each phase. An error undoes that in reverse order. At first a failed sync stopped
the undoing too, which a tester showed with an unreadable directory (`previous_files_return_although_their_directory_cannot_be_synced`).

The cost is that these files are absent for two syncs, and after a kill in that time until the next export. An export of one
file is unchanged. Switching all names through one symbolic link would avoid the absence, but a kill would leave links
where consumers expect files, and some file systems have none. That was not built.

## One directory

`--output-directory` writes a new directory, and exchanges it with the previous one by `renameat2(RENAME_EXCHANGE)`. That needs no lock and no undoing. Since it deletes the previous
directory, it refuses one with any entry that has no manifest, both at its start and just before the exchange; otherwise `--output-directory .` would delete a user's files.

A review by a model proposed to delete the lock and the renames above with that. They stay. Several unrelated paths are documented usage, and plain renames would again leave files of two
snapshots to a reader that ignores manifests. A single file now needs them too, for its manifest. So absent files remain a limit of that form (`only_the_first_file_exists_throughout_the_renames`).

## Test

`transfer::outputs`, and in `destination.rs` `failed_rename_restores_the_earlier_files` and
`previous_file_never_exists_beside_a_new_one`, which checks the directory after each rename.
