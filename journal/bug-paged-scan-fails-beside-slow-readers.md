# Paged scans, `export` and a piped `import` failed beside slow readers

**Found by** an independent tester (a model). It is a regression of [letting slow readers stay](bug-slow-reader-disconnected.md).

**Symptom.** Beside three slow readers, `export` failed after 30 s with `TRYAGAIN the node has no memory for another large reply`.
So did the comparison of an `import` from a pipe.

**Cause.** The node refuses replies above 256 KiB while memory is short. The paged scans of both clients and the comparison requested fewer rows only
after the error for the size limit. After `TRYAGAIN`, the router resent the same request until its retry timeout.

**Fix.** The router returns this refusal at once to a caller that can request fewer rows, and that caller requests a quarter. A request for one row is retried.
A row above 256 KiB then still failed `export`, `tail` and the comparison after 30 s, so these tools now warn and keep retrying.

**Tests.** In `contention`: `export_requests_smaller_pages_beside_a_slow_reader`, `piped_import_compares_fewer_rows_beside_a_slow_reader`
and `tools_wait_for_a_slow_reader_beyond_the_retry_timeout`.
In Python: `test_paged_scan_requests_fewer_rows_while_memory_is_short`.

**Cost.** A client's scan keeps its smaller pages until it ends. `export` aims at 1 MiB again for each page, so that refused requests precede each one while memory is short.
