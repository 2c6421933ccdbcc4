# Concurrent merges of large rows exceeded the memory limit

**Found by** a developer (a model), who tested the documents' statement that merge buffers are outside `--memory-limit`.

**Symptom.** After an import of 300 rows of 4,000 KiB into four tables, the node took 651 MiB at a limit of 512 MiB. With one table it took 305 MiB.

**Cause.** A merge holds the current row of each of up to 64 runs, and four threads merge at once.

**Fix.** The scheduler estimates that memory from the mean row length of each run. Merges that need over 1/16 of the store's memory run one at a time. Other merges still run beside them.

**Test.** `merges_with_large_buffers_run_one_at_a_time_and_delay_no_others` in `crates/store`. The import above peaks at 206 MiB.

**Cost.** Tables with very large rows are merged by one thread. One such merge can still take 256 MiB, which the caches give up.
