//! Encodes stored rows for a reply.

use waybill_engine::{Table, Value, decode_row};
use waybill_protocol::{ReplyWriter, TableDefinition};

/// Writes the key, the version and the columns of `row`.
pub fn write_row(
    writer: &mut ReplyWriter<'_>,
    table: &Table,
    key: &[u8],
    version: u64,
    row: &[u8],
) {
    writer.reserve_long_reply(row.len());
    writer.begin_array(3);
    writer.write_bytes(key);
    writer.write_integer(version);
    write_columns(writer, &table.definition, row);
}

/// Writes the map of the non-null columns of `row`.
#[inline(always)]
pub fn write_columns(writer: &mut ReplyWriter<'_>, table: &TableDefinition, row: &[u8]) {
    let columns = decode_row(row);
    writer.begin_map(columns.clone().count());
    for (index, value) in columns {
        writer.write_bytes(table.columns[index].name.as_bytes());
        write_value(writer, value);
    }
}

/// Writes the value of a column.
#[inline(always)]
pub fn write_value(writer: &mut ReplyWriter<'_>, value: Value<'_>) {
    match value {
        Value::Integer(integer) => writer.write_decimal(integer),
        Value::Bytes(bytes) => writer.write_bytes(bytes),
    }
}
