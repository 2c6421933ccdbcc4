# A forged table file aborted the node that read it

**Found by** a reviewer (a model), from the note that the fuzzer does not recompute the checksums of table files.

**Symptom.** A block whose lengths are wrong and whose checksum was recomputed made a read panic. Damage cannot do that, as each block has a
salted CRC-64. It takes someone who can write to a data directory or a backup repository, or who has the admin password and serves a seed.
Each of them can already replace every row.

**Cause.** The reader trusted the layout of a verified block. Its accesses are checked, so the effect was an abort and not a
violation of memory safety.

**Fix.** Each block is validated whenever it is read from its file: offsets, lengths, kinds, the order and range of its keys, compressed values, and the children
of the index. So are the footer and the order of adjacent blocks. A violation is corruption, so a seed, a restore and the scrub reject the file. A merge ignores invalid symbols.

Decoding each block, encoding it again and comparing was rejected: it would tie released files to today's encoder.

**Test.** `forged_files` in `waybill-sstable`, for both format versions. The fuzz target `table_files` recomputes the checksums too.

**Cost.** In `sstable_benchmark`, uniform reads with a small cache took 0.3 to 1.7 µs more than the former 4.8 to 7.7 µs (one run, on a busy machine). A cached block is not validated again.

## Forged rows

A table file does not interpret its values, so a forged row or operand in a valid block still aborted the node. We first believed that a check must make the folding of operands fallible on every read path.

**Fix.** Each value that is decoded goes to a validator, which the engine builds from the catalog of the checkpoint. It checks the encoding, the order, indexes and types of the columns,
and the trailer. Nothing after it needs to fail. Every file from a backup, a seed or an earlier process is opened with that checkpoint.

**Tests.** `forged_rows` in the engine, and `row_validator::tests::accepted_operands_fold_into_accepted_values`.

**Cost.** At first, an uncached read of such a file decompressed and decoded every row of its block, and such reads [became 40% slower](cost-of-fixes.md#reads-that-miss-the-caches).
Now [only the decoded values are validated](value-validation.md).

**Limits.** A restore or a seed accepts the file, and the first read of the row or the scrub reports it. The files that a process has written itself are trusted until it restarts:
whoever can change them can also kill it.

## Forged rows of commit ids

**Found by** a developer (a model), by reading.

**Symptom.** In the hidden tables of commit ids, a segment count of 0, a row without a record and an operand each caused a panic. A short key made the start loop forever.

**Fix.** These tables have validators too, and the start checks the keys that list the generations. All four are reported as corruption.

**Tests.** `commit_ids::tests::forged_*` in the engine.
