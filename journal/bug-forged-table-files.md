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

**Still open.** A table file does not interpret its values, so a forged row or operand in a valid block still aborts the node. Checking those needs the catalog, and makes
the folding of operands fallible on every read path; it was not built. `engine::row_with_a_valid_checksum_and_an_invalid_length_is_reported_as_corrupt` is an expected failure.
