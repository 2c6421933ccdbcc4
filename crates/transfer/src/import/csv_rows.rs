//! Reads a CSV file's header and rows.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};

use super::csv_records::{Record, RecordReader};
use super::decode_text;
use super::encoder::{RowEncoder, describe_location};
use super::fields::{Field, FieldMatcher};
use crate::notation::{TOTAL_LABELS, format_bytes, unescape_cell};

/// In ascending order of preference.
const DELIMITERS: [u8; 4] = *b"|\t;,";

/// Reads all rows of `input`, which starts with `sample`.
pub fn read_rows(input: impl Read, sample: &[u8], encoder: &mut RowEncoder) -> Result<()> {
    let mut reader = RecordReader::new(input, choose_delimiter(sample, &encoder.matcher));
    let header = read_header(&mut reader)?;
    let names = get_names(&header)?;
    let fields = encoder.matcher.match_fields(&names);
    let fields = fields.with_context(|| format!("line {}", header.line))?;
    // A header such as `key, status` shows that the spaces belong to the delimiter.
    let is_padded = names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' '));
    let is_trimmed = is_padded || encoder.options.trim;

    let mut record = Record::default();
    while reader.read_record(&mut record)? {
        check_cells(&record, &header, &fields)?;
        encoder.add_row(record.line, &fields, |index| {
            let mut cell = decode_text(record.cells.get(index).unwrap_or_default())?;
            if is_trimmed {
                ensure!(
                    !cell.starts_with(' ') || !cell.trim_start().starts_with('"'),
                    "a space precedes the opening quote; remove it"
                );
                cell = cell.trim();
            }
            ensure!(
                !fields[index].is_key || !TOTAL_LABELS.contains(&cell),
                "{cell:?} marks a row of sums; remove it, or write the key as {}",
                format_bytes(cell.as_bytes())
            );
            Ok((!cell.is_empty()).then(|| unescape_cell(cell)))
        })?;
    }
    Ok(())
}

/// Returns the delimiter with which the header has the most known names, and then the most cells.
fn choose_delimiter(sample: &[u8], matcher: &FieldMatcher) -> u8 {
    let get_score = |&delimiter: &u8| {
        let header = read_header(&mut RecordReader::new(sample, delimiter)).ok()?;
        let names = get_names(&header).ok()?;
        let known_count = names.iter().filter(|name| matcher.is_known(name)).count();
        Some((known_count, names.len()))
    };
    let best = DELIMITERS.into_iter().max_by_key(get_score);
    best.expect("DELIMITERS is not empty")
}

/// Skips a line such as `sep=;`, which tells a spreadsheet the delimiter.
fn read_header(reader: &mut RecordReader<impl Read>) -> Result<Record> {
    let mut header = Record::default();
    while reader.read_record(&mut header)? {
        if !matches!(
            header.cells.as_slice().strip_prefix(b"sep="),
            Some([] | [_])
        ) {
            return Ok(header);
        }
    }
    bail!("the file is empty; expected a header")
}

fn get_names(header: &Record) -> Result<Vec<&str>> {
    check_quotes(header, &[])?;
    let get_name = |(index, cell)| {
        let name = decode_text(cell).with_context(|| describe_location(header.line, &[], index))?;
        ensure!(
            !name.contains('\0'),
            "the header has NUL bytes; for UTF-16 without a byte order mark, pass --encoding \
             utf-16le or utf-16be"
        );
        Ok(unescape_cell(name))
    };
    header.cells.iter().enumerate().map(get_name).collect()
}

fn check_quotes(record: &Record, fields: &[Field]) -> Result<()> {
    match record.misquoted_index {
        None => Ok(()),
        Some(index) => bail!(
            "{}: the closing quote is missing or is followed by text; a quote inside quotes is \
             written \"\"",
            describe_location(record.line, fields, index)
        ),
    }
}

/// Only empty cells beyond the last named field may be added or left out.
fn check_cells(record: &Record, header: &Record, fields: &[Field]) -> Result<()> {
    check_quotes(record, fields)?;
    let (cell_count, field_count) = (record.cells.len(), fields.len());
    let is_needed = |index: &usize| match fields.get(*index) {
        Some(field) => !field.name.is_empty(),
        None => !record.cells[*index].trim_ascii().is_empty(),
    };
    if let Some(index) = (cell_count.min(field_count)..cell_count.max(field_count)).find(is_needed)
    {
        let location = describe_location(record.line, fields, index);
        bail!("{location}: the row has {cell_count} cells, but the header has {field_count}");
    }
    ensure!(
        record.cells.as_slice() != header.cells.as_slice() || record.cells != header.cells,
        "line {}: the row repeats the header; remove it",
        record.line
    );
    Ok(())
}
