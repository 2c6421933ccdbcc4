//! Formats rows in either format. Every column appears in every row, so that an import of the
//! file omits none.

use std::borrow::Cow;

use anyhow::{Context, Result, bail, ensure};
use memchr::memmem;
use waybill_client::{ColumnType, RowPage, RowRef};

use crate::ambiguity::{is_header, may_enclose_rows};
use crate::job::Job;
use crate::notation::{
    escape_cell, format_bytes, format_text, is_same_name, needs_quotes, parse_key, quote_excerpt,
    write_json_string, write_quoted,
};
use crate::typed_cells::parse_typed_cell;
use crate::values::FieldValue as Value;
use crate::{Format, VERSION_FIELD};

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
    job: Job,
    /// For each column, the part of the key whose field has its name and so stands for both.
    key_part_indexes: Vec<Option<usize>>,
    field_names: Vec<String>,
    has_versions: bool,
    /// The bytes that precede the value of each field in a JSON object.
    json_prefixes: Vec<Vec<u8>>,
}

impl RowFormatter {
    pub fn new(format: Format, options: CsvOptions, job: &Job, has_versions: bool) -> Result<Self> {
        let columns = job.table.columns.iter().map(|(name, _)| name);
        let find_key_part =
            |name: &String| job.key_names.iter().position(|key_name| key_name == name);
        let other_columns = columns.clone().filter(|name| find_key_part(name).is_none());
        let mut field_names: Vec<_> = job.key_names.iter().chain(other_columns).cloned().collect();
        if has_versions {
            ensure!(
                !(field_names.iter()).any(|name| is_same_name(name, VERSION_FIELD)),
                "--row-versions adds the field {VERSION_FIELD}, which table {} already has",
                job.table.name
            );
            field_names.push(VERSION_FIELD.to_owned());
        }
        let json_prefixes = field_names.iter().enumerate().map(|(index, name)| {
            let mut prefix = vec![if index == 0 { b'{' } else { b',' }];
            write_json_string(&mut prefix, name);
            prefix.push(b':');
            prefix
        });
        Ok(Self {
            format,
            options,
            job: job.clone(),
            key_part_indexes: columns.map(find_key_part).collect(),
            json_prefixes: json_prefixes.collect(),
            field_names,
            has_versions,
        })
    }

    /// Returns the last bytes of every line, without which an import refuses the line.
    pub fn get_terminator(&self) -> &'static [u8] {
        match self.format {
            Format::Csv | Format::Tsv => b"\n",
            Format::Jsonl => b"}\n",
        }
    }

    /// Returns the header line, which is empty for a format that has none.
    pub fn format_header(&self) -> Vec<u8> {
        let mut output = Vec::new();
        if self.format != Format::Jsonl {
            if self.options.byte_order_mark {
                output.extend_from_slice(BYTE_ORDER_MARK.as_bytes());
            }
            let names = self.field_names.iter().map(|name| Value::Text(name.into()));
            self.write_line(&mut output, &names.collect::<Vec<_>>());
        }
        output
    }

    /// Returns one line for each row of `page`.
    pub fn format_page(&self, page: &RowPage) -> Result<Vec<u8>> {
        let mut output = Vec::with_capacity(page.get_length());
        let mut values = Vec::new();
        page.visit_rows(|row| {
            values.clear();
            (self.collect_values(row, &mut values))
                .with_context(|| format!("row {}", quote_excerpt(&format_text(row.key))))?;
            self.write_line(&mut output, &values);
            anyhow::Ok(())
        })?;
        Ok(output)
    }

    fn write_line(&self, output: &mut Vec<u8>, values: &[Value]) {
        match self.format {
            Format::Csv => self.write_cells(output, values, b','),
            Format::Tsv => self.write_cells(output, values, b'\t'),
            Format::Jsonl => self.write_members(output, values),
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
                write_quoted(output, cell.replace('"', "\"\"").as_bytes());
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

    /// Appends the value of each field to `values`. A reply lists columns in the table's order.
    fn collect_values<'a>(&self, row: &RowRef<'a>, values: &mut Vec<Value<'a>>) -> Result<()> {
        self.split_key(row.key, values)?;
        let mut stored = row.columns.iter().peekable();
        let columns = self.job.table.columns.iter().zip(&self.key_part_indexes);
        for ((column, column_type), key_part_index) in columns {
            let entry = stored.next_if(|(name, _)| *name == column.as_bytes());
            let bytes = entry.map(|&(_, bytes)| bytes);
            let value = Value::from_column(*column_type, bytes)?;
            match key_part_index {
                None => values.push(value),
                Some(index) => ensure!(
                    is_same_value(&values[*index], *column_type, bytes),
                    "column {column} differs from the part of the key that has its name; give \
                     the part another name in --key"
                ),
            }
        }
        if let Some((name, _)) = stored.next() {
            let name = String::from_utf8_lossy(name);
            bail!("column {name} is not in the table's definition");
        }
        if self.has_versions {
            values.push(Value::Digits(row.version.to_string().into_bytes().into()));
        }
        if self.format != Format::Jsonl
            && is_header(
                values.iter().map(Value::as_bytes),
                self.field_names.iter().map(String::as_str),
            )
            && let Value::Text(part) = &values[0]
        {
            values[0] = Value::Text(format_bytes(&parse_key(part)?).into());
        }
        Ok(())
    }

    fn split_key<'a>(&self, mut key: &'a [u8], values: &mut Vec<Value<'a>>) -> Result<()> {
        let separator = &self.job.key_separator;
        for _ in 1..self.job.key_names.len() {
            let length = memmem::find(key, separator.as_bytes()).with_context(|| {
                let part_count = self.job.key_names.len();
                format!("the key does not have {part_count} parts separated by {separator:?}")
            })?;
            values.push(Value::from_key(&key[..length]));
            key = &key[length + separator.len()..];
        }
        values.push(Value::from_key(key));
        Ok(())
    }
}

/// Returns whether an import of the field `key_part` would give a column the value `bytes`.
fn is_same_value(key_part: &Value, column_type: ColumnType, bytes: Option<&[u8]>) -> bool {
    let (Value::Text(part), Some(bytes)) = (key_part, bytes) else {
        return false;
    };
    match column_type {
        ColumnType::Text | ColumnType::Bytes => parse_key(part).is_ok_and(|part| *part == *bytes),
        _ => parse_typed_cell(column_type, part)
            .is_ok_and(|integer| *column_type.format_integer(integer) == *bytes),
    }
}
