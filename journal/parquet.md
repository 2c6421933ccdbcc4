# Parquet

**Decision.** `export` and `import` use the `parquet` crate's column interface, without its Arrow feature. A row group is
encoded on one thread, and several are encoded at once, as the pages of a CSV file are.

**Alternatives.** Arrow would add a dozen crates for types that a table cannot hold. A writer of our own would be short,
but a reader of other programs' files would not: they choose among many encodings.

**Cost.** The binary grows by 2.9 MB, and a build by about two minutes of one core.

**Limits.** The footer is at the end of a file, so an import from a pipe first copies it into the temporary directory.
The tests read and write with DuckDB only. No fuzz target covers the reader.
