# Parquet

**Decision.** `export` and `import` use the `parquet` crate's column interface, without its Arrow feature. A row group is
encoded on one thread, and several are encoded at once, as the pages of a CSV file are.

**Alternatives.** Arrow would add a dozen crates for types that a table cannot hold. A writer of our own would be short,
but a reader of other programs' files would not: they choose among many encodings.

**Cost.** The binary grows by 2.9 MB, and a build by about two minutes of one core.

**Speed.** The target was to be as fast as CSV, and is missed by 11%. Five million rows with five types went to tmpfs, in six alternating runs on a quiet 32-core VM at fb233ede. Parquet took 1.62 to 1.89 s (median 1.84)
and 5.9 to 6.6 s of CPU time for 132 MB. CSV took 1.54 to 1.91 s (median 1.66) and 4.3 to 4.9 s for 504 MB. On a busy machine Parquet was faster: 3.0 to 3.3 s against 3.4 to 4.0.
The difference is about what one thread needs for the last row group, so it may be constant. That was not tested.
The [faster client](parallel-export.md#towards-half-of-the-disks-rate) widened the gap: at d837e66c, 4 million varied rows took 1.5 to 2.0 s as Parquet and 0.8 to 1.5 s as CSV, in three runs. Only four row groups wait or are encoded at once.

**Panics.** The crate panics on some damaged files, and a release build aborts on a panic, so `catch_unwind` would work only in tests. Unwinding for the whole
binary would change how a node fails, and a child process would need a protocol for the rows. So `waybill import` has a panic hook: while a thread decodes, it
reports a damaged file and exits with status 1. The node then aborts the open import at its timeout, as after a kill.

**Errors.** An independent tester got "Disabled feature at compile time" for Brotli, and advice to use `--encoding`, which Parquet ignores, for a binary value.
The codecs are now checked before the first row, and both errors say what to change.

**Limits.** The footer is at the end of a file, so an import from a pipe first copies it into the temporary directory.
The tests read and write with DuckDB only. No fuzz target covers the reader.
