//! Writes rows in either format. Every column appears in every row, so that an import of the
//! file omits none.

use std::borrow::Cow;
use std::io::{BufWriter, Write};

use anyhow::{Result, bail};
use waybill_client::{ColumnType, Row, TableDefinition};

use crate::notation::{escape_cell, format_bytes, format_key};
use crate::{Format, choose_key_name};

const BUFFER_BYTES: usize = 256 << 10;
/// A JSON parser that uses doubles, as JavaScript's does, rounds integers above this magnitude.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

enum Value<'a> {
    Null,
    Digits(&'a str),
    Text(Cow<'a, str>),
}

pub fn write_rows(
    output: impl Write,
    format: Format,
    table: &TableDefinition,
    rows: impl Iterator<Item = Row>,
) -> Result<()> {
    let key_name = choose_key_name(table);
    let mut names = vec![&*key_name];
    names.extend(table.columns.iter().map(|(name, _)| &**name));
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    match format {
        Format::Csv => write_csv(&mut output, b',', table, &names, rows)?,
        Format::Tsv => write_csv(&mut output, b'\t', table, &names, rows)?,
        Format::Jsonl => write_json_lines(&mut output, table, &names, rows)?,
    }
    Ok(output.flush()?)
}

fn write_csv(
    output: &mut impl Write,
    delimiter: u8,
    table: &TableDefinition,
    names: &[&str],
    rows: impl Iterator<Item = Row>,
) -> Result<()> {
    let mut builder = csv::WriterBuilder::new();
    let mut writer = builder.delimiter(delimiter).from_writer(output);
    let mut record: csv::ByteRecord = (names.iter())
        .map(|name| escape_cell(name).into_owned())
        .collect();
    writer.write_byte_record(&record)?;
    for row in rows {
        record.clear();
        for value in get_values(&row, table, names[0])? {
            match value {
                Value::Null => record.push_field(b""),
                Value::Digits(digits) => record.push_field(digits.as_bytes()),
                Value::Text(text) => record.push_field(escape_cell(&text).as_bytes()),
            }
        }
        // As an `io::Error`, a closed pipe is recognized by the caller.
        writer
            .write_byte_record(&record)
            .map_err(extract_io_error)?;
    }
    Ok(writer.flush()?)
}

fn extract_io_error(error: csv::Error) -> std::io::Error {
    match error.into_kind() {
        csv::ErrorKind::Io(error) => error,
        kind => unreachable!("records of equal length can only fail to be written: {kind:?}"),
    }
}

fn write_json_lines(
    output: &mut impl Write,
    table: &TableDefinition,
    names: &[&str],
    rows: impl Iterator<Item = Row>,
) -> Result<()> {
    let names_in_json = names.iter().map(serde_json::to_vec);
    let names_in_json = names_in_json.collect::<Result<Vec<_>, _>>()?;
    let mut line = Vec::new();
    for row in rows {
        line.clear();
        for (name, value) in names_in_json.iter().zip(get_values(&row, table, names[0])?) {
            line.push(if line.is_empty() { b'{' } else { b',' });
            line.extend(name);
            line.push(b':');
            match value {
                Value::Null => line.extend(b"null"),
                Value::Digits(digits) => match digits.parse::<i64>()?.unsigned_abs() {
                    ..=MAX_SAFE_INTEGER => line.extend(digits.as_bytes()),
                    _ => serde_json::to_writer(&mut line, digits)?,
                },
                Value::Text(text) => serde_json::to_writer(&mut line, &text)?,
            }
        }
        line.extend(b"}\n");
        output.write_all(&line)?;
    }
    Ok(())
}

/// Returns the key and then the value of each column. A reply lists columns in the table's order.
fn get_values<'a>(row: &'a Row, table: &TableDefinition, key_name: &str) -> Result<Vec<Value<'a>>> {
    let mut values = Vec::with_capacity(1 + table.columns.len());
    values.push(Value::Text(format_key(&row.key, key_name)));
    let mut stored = row.columns.iter().peekable();
    for (column, column_type) in &table.columns {
        let value = stored.next_if(|(name, _)| name == column);
        values.push(match (value, column_type) {
            (None, _) => Value::Null,
            (Some((_, bytes)), ColumnType::Int) => Value::Digits(str::from_utf8(bytes)?),
            (Some((_, bytes)), ColumnType::Text) => Value::Text(str::from_utf8(bytes)?.into()),
            (Some((_, bytes)), ColumnType::Bytes) => Value::Text(format_bytes(bytes).into()),
        });
    }
    if let Some((name, _)) = stored.next() {
        let name = String::from_utf8_lossy(name);
        bail!("column {name} was added as the export began; run it again");
    }
    Ok(values)
}
