//! Encodes stored rows for a reply.

use waybill_engine::Table;
use waybill_protocol::ReplyWriter;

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
    write_columns(writer, table, row);
}

/// Writes the map of the non-null columns of `row`.
#[inline(always)]
pub fn write_columns(writer: &mut ReplyWriter<'_>, table: &Table, row: &[u8]) {
    let columns = table.decode_row(row);
    writer.begin_map(columns.clone().count());
    for (_, column, value) in columns {
        writer.write_bytes(column.name.as_bytes());
        writer.write_value(column.column_type, value);
    }
}
