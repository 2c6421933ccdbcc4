# Open table files could use up the mappings of the process

**Found by** an independent tester (a model), by reading. It was not reproduced, because the machine allows only 20,000 open files.

**Cause.** On overlayfs, NFS and tmpfs, each open table file that is read has a mapping. Up to 65,536 could be open, and the default `vm.max_map_count` is 65,530.
The next mapping for the heap would abort the node.

**Fix.** At most 32,768 table files are open.

**Test.** The server's `open_table_files_leave_mappings_for_the_heap`, which fails with the earlier limit. It checks the descriptor plan, and opens no file.

**Cost.** Files are opened on demand from half as much data on.
