# A repeated header in another order swapped columns

An independent tester (a model) found it. `cat depot-*.csv | waybill import` stored the second header as a row, and the rows
after it with swapped values.

## Cause

The check for a repeated header compared cells by position.

## Fix

It compares the sets of names. An export uses the same function, and writes the key of such a row in hexadecimal.

## Test

`refuses_a_repeated_header_in_another_order` in `crates/transfer/src/import/tests.rs`.
