//! Encodes the columns of a table for a reply.

use waybill_engine::Table;
use waybill_protocol::{Column, ReplyWriter};

/// Writes the result of a `SCHEMA` query.
pub fn write_schema(writer: &mut ReplyWriter<'_>, table: &Table) {
    writer.begin_array(3);
    writer.write_integer(table.get_columns_version());
    let columns = table.iter_columns().map(|(_, column)| column);
    write_column_types(writer, columns.clone());
    let required_columns = columns.filter(|column| column.is_required);
    writer.begin_array(required_columns.clone().count());
    required_columns.for_each(|column| writer.write_bytes(column.name.as_bytes()));
}

/// Writes the map from the name of each column to its type.
pub fn write_column_types<'a>(
    writer: &mut ReplyWriter<'_>,
    columns: impl Iterator<Item = &'a Column> + Clone,
) {
    writer.begin_map(columns.clone().count());
    columns.for_each(|column| write_column_definition(writer, column));
}

/// Writes the name and the type of `column`.
pub fn write_column_definition(writer: &mut ReplyWriter<'_>, column: &Column) {
    writer.write_bytes(column.name.as_bytes());
    writer.write_bytes(column.column_type.as_str().as_bytes());
}
