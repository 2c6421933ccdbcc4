# A burst of cold reads took the log's descriptors

**Found by** an independent tester (a model).

**Symptom.** With 1,024 descriptors and 250 table files, 375 clients that each pipelined 32 cold reads made the primary exit
with `Too many open files`, in 6 of 6 runs.

**Cause.** A recorded cache miss holds its file until the read completes, and the queue of such reads has no bound on
descriptors. The descriptor cache meanwhile evicted the file and opened it again, so evicted descriptors stayed open and uncounted.

**Fix.** Only a file with a pinned descriptor records misses. A cold read of any other file goes to a blocking thread, which
holds the descriptor for one call. The descriptor plan bounds those threads at a quarter of what the log's share leaves.

A weak reference in the miss, upgraded at submission, was rejected on paper: eight rings can have 1,024 reads in flight.

**Test.** `cold_reads::burst_of_cold_reads_stays_within_the_descriptors_of_table_files` gets `Too many open files` from the earlier binary.

**Cost.** Files beyond half of the table files' share lose `io_uring` and read admission; their reads queue instead. With systemd's
default hard limit, that begins at 32,768 files. The effect on throughput was not measured.
