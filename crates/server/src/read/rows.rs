//! Encodes stored rows for a reply.

use smallvec::SmallVec;
use waybill_engine::{Table, Value, decode_row};
use waybill_protocol::ReplyWriter;
use waybill_query::SelectedColumn;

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

/// Writes the key, the version, and the value or null of each of `columns`, which ascend by id.
pub fn write_packed_row(
    writer: &mut ReplyWriter<'_>,
    columns: &[SelectedColumn],
    key: &[u8],
    version: u64,
    row: &[u8],
) {
    let mut values = SmallVec::<[_; 16]>::from_elem(None, columns.len());
    let mut remaining_columns = columns.iter().peekable();
    for (id, value) in decode_row(row) {
        while let Some(column) = remaining_columns.next_if(|column| column.id <= id) {
            values[column.position] = (column.id == id).then_some((column.column_type, value));
        }
    }
    writer.reserve_long_reply(row.len());
    writer.write_packed_value(Some(key));
    writer.write_packed_value(Some(itoa::Buffer::new().format(version).as_bytes()));
    for value in values {
        match value {
            Some((_, Value::Bytes(bytes))) => writer.write_packed_value(Some(bytes)),
            Some((column_type, Value::Integer(integer))) => {
                writer.write_packed_value(Some(&column_type.format_integer(integer)));
            }
            None => writer.write_packed_value(None),
        }
    }
}
