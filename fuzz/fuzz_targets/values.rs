//! Any text is refused, or is a value whose own text reads back as that value.

#![no_main]

use libfuzzer_sys::fuzz_target;
use waybill_protocol::limits::MAX_DECIMAL_SCALE;
use waybill_protocol::{ColumnType, Value};

fuzz_target!(|text: &[u8]| {
    let decimals = (0..=MAX_DECIMAL_SCALE).map(|scale| ColumnType::Decimal { scale });
    for column_type in decimals.chain([ColumnType::Int, ColumnType::Bool, ColumnType::Timestamp]) {
        if let Ok(Value::Integer(integer)) = column_type.parse_value(text) {
            let formatted = column_type.format_integer(integer);
            assert_eq!(
                column_type.parse_value(&formatted),
                Ok(Value::Integer(integer))
            );
        }
    }
});
