# Exact booleans, timestamps and decimals, and required columns

## The problem

In a trial as a carrier's ledger, money and times had to be `TEXT`. `REQUIRE balance GE 10.00` then passed for `9.50`, and `12:00:00.500Z` sorted before
`12:00:00Z`, so a delivery was ignored. `INCR` on a mistyped key created an invoice without a customer.

## Storage

All three types are stored as the signed 64-bit integer that rows already have. So rows, patches, comparisons, `INCR` and index keys needed no change, and only the
two ends convert text. `crates/protocol/src/value/` has both directions.

| Choice | Alternative | Why |
|---|---|---|
| A decimal has a fixed scale and 64 bits | 128 bits, or a scale per value | Either needs a third kind of stored value, and an order-preserving key encoding. With two digits after the point, 64 bits reach 9.2e16 |
| A timestamp has microseconds | Nanoseconds | Those span only 1678 to 2262, so the usual "never", 9999-12-31, would not fit. Python's `datetime` and PostgreSQL have microseconds too |
| Replies have six fraction digits | The shortest text | A consumer that sorts the text would repeat the trial's error |
| A leap second is refused | Map it to a neighbor | Two texts would be one value, or compare in the wrong order |

`chrono` parses RFC 3339. Its source shows that it skips digits after the ninth, and accepts second 60, so both are checked apart. The decimal parser is 20 lines:
`rust_decimal` accepts `_` between digits, and its 96 bits would need the same range check. The Rust client does use it, because users want its arithmetic.
It has its own `Timestamp` rather than `SystemTime`, whose `now()` has nanoseconds and would nearly always be refused.

## Files

Spreadsheets and PostgreSQL write `9,5`, `t` and `+01`, so an import converts those. It refuses `1,200`, and `1.200` for a scale below 3, where the three digits more likely are thousands.
A time without an offset is refused, because no default zone is right. JSON Lines has decimals as strings, since JavaScript would round them.

## Required columns

A whole row is checked when it is bound. A patch cannot make a required column null, so the executor checks only an update of an absent row. A table without
required columns pays for one empty list.

An import does not read rows. Its `MERGE` must therefore set every required column. A default value per column would lift that, but would again create rows for mistyped keys.

The Python client does not derive `REQUIRED` from fields without `| None`. Existing programs create such rows by `INCR`, and repeat their definitions at each start.

`TABLE.LIST` keeps its shape, which released clients unpack strictly. The query `SCHEMA` reports the required columns, at the LSN of its read.
