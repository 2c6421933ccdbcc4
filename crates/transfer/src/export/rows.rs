//! Formats rows as lines of text. Every column appears in every row, so that an import of the
//! file omits none.

use std::borrow::Cow;

use anyhow::Result;
use waybill_client::RowPage;

use super::fields::RowFields;
use crate::Format;
use crate::ambiguity::{is_header, may_enclose_rows};
use crate::notation::{escape_cell, format_bytes, needs_quotes, parse_key, write_json_string};
use crate::values::FieldValue as Value;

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

pub struct RowFormatter {
    format: Format,
    options: CsvOptions,
    fields: RowFields,
    /// The bytes that precede the value of each field in a JSON object.
    json_prefixes: Vec<Vec<u8>>,
}

impl RowFormatter {
    pub fn new(format: Format, options: CsvOptions, fields: RowFields) -> Self {
        let json_prefixes = fields.names.iter().enumerate().map(|(index, name)| {
            let mut prefix = vec![if index == 0 { b'{' } else { b',' }];
            write_json_string(&mut prefix, name);
            prefix.push(b':');
            prefix
        });
        Self {
            format,
            options,
            json_prefixes: json_prefixes.collect(),
            fields,
        }
    }

    /// Returns the last bytes of every line, without which an import refuses the line.
    pub fn get_terminator(&self) -> &'static [u8] {
        match self.format {
            Format::Jsonl => b"}\n",
            _ => b"\n",
        }
    }

    /// Returns the header line, which is empty for a format that has none.
    pub fn format_header(&self) -> Vec<u8> {
        let mut output = Vec::new();
        if self.format != Format::Jsonl {
            if self.options.byte_order_mark {
                output.extend_from_slice(BYTE_ORDER_MARK.as_bytes());
            }
            let names = self
                .fields
                .names
                .iter()
                .map(|name| Value::Text(name.into()));
            self.write_line(&mut output, &names.collect::<Vec<_>>());
        }
        output
    }

    /// Returns one line for each row of `page`.
    pub fn format_page(&self, page: &RowPage) -> Result<Vec<u8>> {
        let mut output = Vec::with_capacity(page.get_length());
        self.fields.visit_rows(page, |values| {
            if self.format != Format::Jsonl
                && is_header(
                    values.iter().map(Value::as_bytes),
                    self.fields.names.iter().map(String::as_str),
                )
                && let Value::Text(part) = &values[0]
            {
                values[0] = Value::Text(format_bytes(&parse_key(part)?).into());
            }
            self.write_line(&mut output, values);
            Ok(())
        })?;
        Ok(output)
    }

    fn write_line(&self, output: &mut Vec<u8>, values: &[Value]) {
        match self.format {
            Format::Csv => self.write_cells(output, values, b','),
            Format::Tsv => self.write_cells(output, values, b'\t'),
            Format::Jsonl => self.write_members(output, values),
            Format::Parquet => unreachable!("Parquet has no lines"),
        }
        output.extend_from_slice(self.get_terminator());
    }

    fn write_cells(&self, output: &mut Vec<u8>, values: &[Value], delimiter: u8) {
        // Without the file's name, an import assumes commas if the header has no delimiter.
        let delimiter = if values.len() == 1 { b',' } else { delimiter };
        // A quoted first cell tells an import that the quotes of such a row are no data.
        let has_whole_rows = || {
            values.iter().enumerate().any(|(index, value)| {
                matches!(value, Value::Text(text) if may_enclose_rows(text, delimiter, index, values.len()))
            })
        };
        for (index, value) in values.iter().enumerate() {
            if index > 0 {
                output.push(delimiter);
            }
            let cell = match value {
                Value::Null => continue,
                Value::Digits(_) | Value::Keyword(_) | Value::Formatted(_) => {
                    output.extend_from_slice(value.as_bytes());
                    continue;
                }
                Value::Text(text) if self.options.verbatim => Cow::Borrowed(&**text),
                Value::Text(text) => escape_cell(text),
            };
            if needs_quotes(&cell, delimiter) || (index == 0 && has_whole_rows()) {
                write_quoted_cell(output, cell.as_bytes());
            } else {
                output.extend_from_slice(cell.as_bytes());
            }
        }
    }

    fn write_members(&self, output: &mut Vec<u8>, values: &[Value]) {
        for (prefix, value) in self.json_prefixes.iter().zip(values) {
            output.extend_from_slice(prefix);
            value.write_json(output);
        }
    }
}

/// Appends `cell` in quotes, and doubles those that it contains.
fn write_quoted_cell(output: &mut Vec<u8>, cell: &[u8]) {
    output.push(b'"');
    let mut start = 0;
    for index in memchr::memchr_iter(b'"', cell) {
        output.extend_from_slice(&cell[start..=index]);
        start = index;
    }
    output.extend_from_slice(&cell[start..]);
    output.push(b'"');
}
