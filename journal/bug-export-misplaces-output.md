# An export exited with 0 although its output was deleted, or had another name

- **Found by:** an independent tester (a model).
- **Symptom:** an export of several files deleted an output named `.waybill-export-lock`. An export to another process's `/proc/PID/fd/N` of a
  deleted file created the file `NAME (deleted)`.
- **Cause:** both came with the [lock of exports](bug-concurrent-exports-mix-files.md). Its release removes the file of that name, and the
  resolution of dangling links took the kernel's description of a descriptor for a path.
- **Fix:** both are refused before a file is replaced. The name is reserved for an export of one file too, because a later export would remove it.
  A check of the link count would have missed a deleted file that has another name, so the inodes are compared.
- **Tests:** `name_of_the_lock_file_is_refused` and `deleted_file_of_another_process_is_refused`.
- **Cost:** one reserved file name.
