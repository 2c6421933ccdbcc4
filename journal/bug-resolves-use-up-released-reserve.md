# Requests that a low disk allows used up the space that a start needs

**Found by** an independent tester (a model). Another had seen it once, and had suspected the unfinished checkpoint below from the code.

**Symptom.** After a restart on a full disk, a few thousand `COMMIT.RESOLVE`s stopped the node with `ENOSPC`. After up to six such exits, no start succeeded.

**Cause.** Each request takes a 4 KiB block of log, and these had no lower bound on the free space. The released `wal/reserve` came back only above `--disk-reserve`.
A start also wrote to the log before it removed the files of an unfinished checkpoint.

**Fix.** Resolves get `TRYAGAIN` once the log would leave less than half of the reserve file's length free, and range deletes and expiries at a quarter.
Resolves therefore cannot lock out a remedy. Drops and aborts are always accepted, as their number is bounded. The reserve file returns as soon as three times its length is free.
A segment that the writer must create itself takes at most an eighth of the free space, or the minimum length.
A start that runs out of space removes the reserve file and the unlisted table files, and tries again.

**Tests.** In `engine::disk_space`: `requests_that_a_low_disk_allows_leave_space_for_a_remedy_and_a_restart`,
`start_frees_the_files_of_a_checkpoint_that_took_the_released_reserve` and `reserve_file_is_created_on_a_low_disk_that_has_room_for_it`.

**Cost.** On a disk with a few MiB free, these requests can have to wait for a checkpoint.

**Limit.** If another program takes the released reserve too, the next start needs space from the operator.
