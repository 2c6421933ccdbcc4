# An import stored garbled text for some encodings

An independent tester (a model) found it. With `--encoding windows-1252`, a UTF-8 file with a byte order mark stored `KÃ¶ln`.
Invalid bytes in any encoding but UTF-8 were stored as U+FFFD. A zeroed sector in a UTF-16 file dropped 6 of 200 rows. All
three exited with 0.

## Cause

`encoding_rs_io` keeps the explicit decoder after a UTF-8 mark when it passes UTF-8 through, and it always replaces malformed
input. The check for 512 NUL bytes ran after decoding, which makes 256 of them.

## Fix

`decoder.rs` calls `encoding_rs` directly. A malformed sequence becomes the byte `FF`, so the UTF-8 check reports its line
and column; searching for U+FFFD would refuse files that really contain it. The NUL check uses 256 for UTF-16.

## Test

`byte_order_mark_overrides_the_encoding_option`, `refuses_malformed_characters_of_any_encoding` and
`refuses_a_zeroed_sector_in_utf16` in `crates/transfer/src/import/tests.rs`.
