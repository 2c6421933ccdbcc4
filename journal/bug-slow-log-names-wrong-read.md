# `SLOWLOG` named the wrong read of a pipeline

**Found by** an independent tester (a model).

**Symptom.** For 20 pipelines of a `GET` and a scan of 8,000 rows, it listed 20 `GET`s and no scan.

**Cause.** The time of a batch was recorded under its first read.

**Fix.** Each read is recorded with the time of its own reply, plus that of the batch's lookups, which are interleaved and cannot be divided.

**Test.** `monitoring::slow_log_names_each_slow_read_of_a_pipeline`.

**Cost.** One reading of the clock per read.
