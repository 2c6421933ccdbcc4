# Open table files could use up the mappings of the process

**Found by** an independent tester (a model), by reading. It was not reproduced, because the machine allows only 20,000 open files.

**Cause.** On overlayfs, NFS and tmpfs, each open table file that is read has a mapping. Up to 65,536 could be open, and the default `vm.max_map_count` is 65,530.
The next mapping for the heap would abort the node.

**Fix.** At most 32,768 files have a mapping. A read of any other file on such a file system counts as a miss. The first fix limited the open files instead, which sent four fifths of the cold reads at 10 TB to blocking threads on every file system.

**Test.** The vfs's `mappings_leave_room_for_the_heap`.

**Cost.** Files are opened on demand from half as much data on.
