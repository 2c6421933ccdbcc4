# A forged table file aborts the node that reads it (open)

**Found by** a reviewer (a model), from the note that the fuzzer does not recompute the checksums of table files.

**Symptom.** A block whose lengths are wrong and whose checksum was recomputed makes a read panic. Damage cannot do that, as each block has a
salted CRC-64. It takes someone who can write to a data directory or a backup repository, or who has the admin password and serves a seed.
Each of them can already replace every row.

**Cause.** The reader trusts the layout of a verified block. Its accesses are checked, so the effect is an abort and not a
violation of memory safety. Its only `unsafe` call, the decompression, gets full symbol tables and asserts on a truncated escape.

**Why it is open.** We designed a check for seeds and restores, and did not build it: decode each block with checked arithmetic, encode it again, and compare.

- It would tie released files to today's encoder. Any later change to where blocks end would make valid backups unrestorable.
- It would not end the aborts. The symbol table, the operands and the column indexes of each row are trusted as well, and the last need the
  catalog, which the verification of a single file does not have.

A full fix makes the decoding of blocks, operands and rows fallible on every read path.

**Test.** `forged_files::block_with_a_valid_checksum_and_an_invalid_length_is_reported_as_corrupt`, in `waybill-sstable`, is an expected failure.
