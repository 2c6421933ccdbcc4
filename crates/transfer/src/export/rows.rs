//! Writes rows in either format. Every column appears in every row, so that an import of the
//! file omits none.
//!
//! The end of each line is written only with the next line, or by [`RowWriter::finish`]. An import
//! therefore refuses what a failed export leaves in a pipe.

use std::borrow::Cow;
use std::io::{self, BufWriter, Write};

use anyhow::{Context, Result, bail, ensure};
use memchr::memmem;
use waybill_client::{ColumnType, Row};

use crate::Format;
use crate::job::Job;
use crate::notation::{
    escape_cell, format_bytes, format_key, format_text, needs_quotes, parse_integer, quote_excerpt,
};

const BUFFER_BYTES: usize = 256 << 10;
/// A JSON parser that uses doubles, as JavaScript's does, rounds integers above this magnitude.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;
const BYTE_ORDER_MARK: &str = "\u{feff}";

/// The options that say how CSV and TSV are written.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct CsvOptions {
    /// Write text as it is, for a program such as PostgreSQL's COPY, and empty text as "". A
    /// spreadsheet would run text that starts as a formula does.
    #[arg(long)]
    verbatim: bool,
    /// Start CSV or TSV with a byte order mark, without which Excel misreads UTF-8.
    #[arg(long)]
    byte_order_mark: bool,
}

enum Value<'a> {
    Null,
    Digits(&'a str),
    Text(Cow<'a, str>),
}

pub struct RowWriter<W: Write> {
    output: BufWriter<W>,
    format: Format,
    options: CsvOptions,
    job: Job,
    /// For each column, the part of the key whose field has its name and so stands for both.
    key_part_indexes: Vec<Option<usize>>,
    /// The name of each field, as a JSON string.
    json_names: Vec<String>,
    /// The end of the last line.
    pending_terminator: &'static [u8],
}

impl<W: Write> RowWriter<W> {
    /// Writes the header, if the format has one.
    pub fn start(output: W, format: Format, options: CsvOptions, job: &Job) -> Result<Self> {
        let columns = job.table.columns.iter().map(|(name, _)| name);
        let find_key_part =
            |name: &String| job.key_names.iter().position(|key_name| key_name == name);
        let other_columns = columns.clone().filter(|name| find_key_part(name).is_none());
        let names: Vec<_> = job.key_names.iter().chain(other_columns).collect();
        let json_names = names.iter().map(serde_json::to_string);
        let mut writer = Self {
            output: BufWriter::with_capacity(BUFFER_BYTES, output),
            format,
            options,
            job: job.clone(),
            key_part_indexes: columns.map(find_key_part).collect(),
            json_names: json_names.collect::<Result<_, _>>()?,
            pending_terminator: b"",
        };
        if format != Format::Jsonl {
            if options.byte_order_mark {
                writer.output.write_all(BYTE_ORDER_MARK.as_bytes())?;
            }
            let header = names.into_iter().map(|name| Value::Text(name.into()));
            writer.write_csv_line(&header.collect::<Vec<_>>())?;
        }
        Ok(writer)
    }

    pub fn write_row(&mut self, row: &Row) -> Result<()> {
        let values = self.get_values(row);
        let values =
            values.with_context(|| format!("row {}", quote_excerpt(&format_text(&row.key))))?;
        self.output.write_all(self.pending_terminator)?;
        if self.format == Format::Jsonl {
            return self.write_json_line(&values);
        }
        Ok(self.write_csv_line(&values)?)
    }

    /// Ends the last line, which marks the output as complete.
    pub fn finish(mut self) -> io::Result<W> {
        self.output.write_all(self.pending_terminator)?;
        (self.output.into_inner()).map_err(io::IntoInnerError::into_error)
    }

    fn write_csv_line(&mut self, values: &[Value]) -> io::Result<()> {
        let delimiter = if self.format == Format::Tsv {
            b'\t'
        } else {
            b','
        };
        for (index, value) in values.iter().enumerate() {
            if index > 0 {
                self.output.write_all(&[delimiter])?;
            }
            let cell = match value {
                Value::Null => continue,
                Value::Digits(digits) => Cow::Borrowed(*digits),
                Value::Text(text) if self.options.verbatim => Cow::Borrowed(&**text),
                Value::Text(text) => escape_cell(text),
            };
            if needs_quotes(&cell, delimiter) {
                write!(self.output, "\"{}\"", cell.replace('"', "\"\""))?;
            } else {
                self.output.write_all(cell.as_bytes())?;
            }
        }
        self.pending_terminator = b"\n";
        Ok(())
    }

    fn write_json_line(&mut self, values: &[Value]) -> Result<()> {
        let output = &mut self.output;
        for (index, (name, value)) in self.json_names.iter().zip(values).enumerate() {
            output.write_all(if index == 0 { b"{" } else { b"," })?;
            output.write_all(name.as_bytes())?;
            output.write_all(b":")?;
            match value {
                Value::Null => output.write_all(b"null")?,
                Value::Digits(digits) => match digits.parse::<i64>()?.unsigned_abs() {
                    ..=MAX_SAFE_INTEGER => output.write_all(digits.as_bytes())?,
                    _ => write!(output, "\"{digits}\"")?,
                },
                // As an `io::Error`, a closed pipe is recognized by the caller.
                Value::Text(text) => {
                    serde_json::to_writer(&mut *output, text).map_err(io::Error::from)?;
                }
            }
        }
        self.pending_terminator = b"}\n";
        Ok(())
    }

    /// Returns the value of each field. A reply lists columns in the table's order.
    fn get_values<'a>(&self, row: &'a Row) -> Result<Vec<Value<'a>>> {
        let mut values = Vec::with_capacity(self.json_names.len());
        self.split_key(&row.key, &mut values)?;
        let mut stored = row.columns.iter().peekable();
        let columns = self.job.table.columns.iter().zip(&self.key_part_indexes);
        for ((column, column_type), key_part_index) in columns {
            let value = match (stored.next_if(|(name, _)| name == column), column_type) {
                (None, _) => Value::Null,
                (Some((_, bytes)), ColumnType::Int) => Value::Digits(str::from_utf8(bytes)?),
                (Some((_, bytes)), ColumnType::Text) => Value::Text(str::from_utf8(bytes)?.into()),
                (Some((_, bytes)), ColumnType::Bytes) => Value::Text(format_bytes(bytes).into()),
            };
            match key_part_index {
                None => values.push(value),
                Some(index) => ensure!(
                    is_same_value(&values[*index], &value),
                    "column {column} differs from the part of the key that has its name; give \
                     the part another name in --key"
                ),
            }
        }
        if let Some((name, _)) = stored.next() {
            let name = String::from_utf8_lossy(name);
            bail!("column {name} is not in the table's definition");
        }
        Ok(values)
    }

    fn split_key<'a>(&self, mut key: &'a [u8], values: &mut Vec<Value<'a>>) -> Result<()> {
        let separator = &self.job.key_separator;
        let (last_name, other_names) = (self.job.key_names.split_last()).expect("a key has a name");
        for name in other_names {
            let length = memmem::find(key, separator.as_bytes()).with_context(|| {
                let part_count = self.job.key_names.len();
                format!("the key does not have {part_count} parts separated by {separator:?}")
            })?;
            values.push(Value::Text(format_key(&key[..length], name)));
            key = &key[length + separator.len()..];
        }
        values.push(Value::Text(format_key(key, last_name)));
        Ok(())
    }
}

/// Returns whether an import of the field `key_part` would give a column the value `column`.
fn is_same_value(key_part: &Value, column: &Value) -> bool {
    match (key_part, column) {
        (Value::Text(part), Value::Text(text)) => part == text,
        (Value::Text(part), Value::Digits(digits)) => {
            parse_integer(part).is_ok_and(|integer| digits.parse() == Ok(integer))
        }
        _ => false,
    }
}
