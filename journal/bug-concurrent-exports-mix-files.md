# Concurrent exports left files of two snapshots

- **Found by:** an independent tester (a model), by reading. `strace --inject` with a delay of one export's syncs reproduced it.
- **Symptom:** two exports of the same two tables to the same files exited with 0, and left one file of each.
- **Cause:** nothing ordered their renames.
- **Fix:** an export of several files locks `.waybill-export-lock` in each directory during its renames, and then removes it.
  A lock on the directory itself would deadlock under `flock DIRECTORY waybill export`.
- **Faults of the first fix,** found by another independent tester (a model): a waiting export ignored signals, and another user could not open the lock file. An export that started while the files were absent also replaced a link, and dropped the group's access.
  The wait now polls, the lock file has mode 0666, a dangling link is followed, and the access of a file that was absent is copied under the lock.
  A third tester (a model) found that the first form of that change missed a dangling link to another listed file, a switched directory link, and a file that a consumer had moved away.
- **Tests:** `concurrent_exports_leave_the_files_of_one`, `export_that_starts_while_the_file_is_absent_keeps_its_link_and_access`, `wait_for_the_lock_can_be_cancelled` and `other_users_can_open_the_lock_file`.
  With a blocking lock the third one never ends, and without the change of mode the fourth one fails.
- **Cost:** an export that is paused during its renames blocks the other exports of several files into that directory. The last to rename wins,
  even with the older snapshot. Where the lock cannot be taken, as on a file system without locks or between another user's creation of the file and its change of mode, the export warns and proceeds without it.
