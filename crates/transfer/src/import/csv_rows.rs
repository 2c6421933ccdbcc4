//! Reads a CSV file's header and rows.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::io::Read;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use encoding_rs::{Encoding, UTF_16BE, UTF_16LE};
use smallvec::smallvec;

use super::blocks::{BLOCK_BYTES, Block, encode_blocks};
use super::csv_records::{Record, RecordReader};
use super::decode_text;
use super::encoder::{EncodedRows, RowEncoder, RowVec, describe_location};
use super::fields::Field;
use super::options::{Escapes, ImportOptions, Quoting};
use crate::ambiguity::{is_header, may_enclose_rows};
use crate::notation::{
    PLAIN_DELIMITERS, format_bytes, is_rounded_number, is_total_label, may_be_escaped,
    needs_quotes, quote_excerpt, unescape_cell,
};
use crate::{Format, postgres_text};

/// In ascending order of preference.
const DELIMITERS: [u8; 4] = *b"|\t;,";
/// A disk sector that a crashed or incomplete copy has not written.
const UNWRITTEN_SECTOR: [u8; 512] = [0; 512];
/// Keeps occasional large rows from enlarging every buffer of a block.
const MAX_REUSED_RECORD_BYTES: usize = 4 << 10;

/// Reads all rows of `input`, which starts with `sample`.
pub fn read_rows(
    input: impl Read + Send,
    sample: &[u8],
    encoding: &Encoding,
    format: Option<Format>,
    encoder: &RowEncoder,
    consume_rows: impl FnMut(EncodedRows) -> Result<()>,
) -> Result<()> {
    let options = encoder.options;
    let is_postgres_text = options.escapes == Some(Escapes::Postgres);
    ensure!(
        !is_postgres_text || options.quoting != Some(Quoting::Csv),
        "--escapes postgres reads quotes as data, so it excludes --quoting csv"
    );
    let is_quoting_enabled = options.quoting != Some(Quoting::None) && !is_postgres_text;
    let delimiter = choose_delimiter(sample, encoder, format, is_quoting_enabled);
    let mut reader = RecordReader::new(input, delimiter, is_quoting_enabled);
    let header = read_header(&mut reader)?;
    let names = get_names(&header, options)?;
    let names: Vec<&str> = names.iter().map(Cow::as_ref).collect();
    let fields = encoder.matcher.match_fields(&names);
    let fields = fields.with_context(|| match is_postgres_text {
        true => format!("line {}, which COPY writes only WITH (HEADER)", header.line),
        false => format!("line {}", header.line),
    })?;
    check_termination(&header, options)?;
    // A header such as `key, status` shows that the spaces belong to the delimiter.
    let is_padded = names.len() > 1 && names[1..].iter().all(|name| name.starts_with(' '));
    let layout = Layout {
        fields,
        delimiter,
        is_trimmed: is_padded || options.trim,
        // A quoted header shows that the file's writer quotes cells without need.
        is_quoting_uncertain: options.quoting.is_none() && header.quoted_indexes.is_empty(),
        are_escapes_uncertain: options.escapes.is_none() && header.quoted_indexes.is_empty(),
        unwritten_sector: match [UTF_16LE, UTF_16BE].contains(&encoding) {
            true => &UNWRITTEN_SECTOR[..UNWRITTEN_SECTOR.len() / 2],
            false => &UNWRITTEN_SECTOR,
        },
        first_row: OnceLock::new(),
    };
    let create_block = || RecordBlock {
        layout: &layout,
        records: Vec::new(),
        record_count: 0,
    };
    encode_blocks(reader, create_block, encoder, consume_rows)
}

/// What the header says about the rows.
struct Layout {
    fields: Vec<Field>,
    delimiter: u8,
    is_trimmed: bool,
    is_quoting_uncertain: bool,
    are_escapes_uncertain: bool,
    /// [`UNWRITTEN_SECTOR`] after its conversion to UTF-8.
    unwritten_sector: &'static [u8],
    /// The number of cells and the line of the row after the header.
    first_row: OnceLock<(usize, u64)>,
}

struct RecordBlock<'a> {
    layout: &'a Layout,
    /// Those after `record_count` are kept for their buffers.
    records: Vec<Record>,
    record_count: usize,
}

impl<R: Read> Block<RecordReader<R>> for RecordBlock<'_> {
    fn read_rows(&mut self, reader: &mut RecordReader<R>) -> Result<bool> {
        self.records
            .retain(|record| record.cells.as_slice().len() <= MAX_REUSED_RECORD_BYTES);
        self.record_count = 0;
        let mut length = 0;
        while length < BLOCK_BYTES {
            if self.record_count == self.records.len() {
                self.records.push(Record::default());
            }
            let record = &mut self.records[self.record_count];
            if !reader.read_record(record)? {
                return Ok(false);
            }
            (self.layout.first_row).get_or_init(|| (record.cells.len(), record.line));
            length += record.cells.as_slice().len() + record.cells.len() * size_of::<usize>();
            self.record_count += 1;
        }
        Ok(true)
    }

    fn encode_rows(&mut self, encoder: &RowEncoder, output: &mut EncodedRows) -> Result<()> {
        let mut records = self.records[..self.record_count].iter();
        records.try_for_each(|record| self.layout.encode_record(record, encoder, output))
    }
}

impl Layout {
    fn encode_record(
        &self,
        record: &Record,
        encoder: &RowEncoder,
        output: &mut EncodedRows,
    ) -> Result<()> {
        let (fields, options) = (&self.fields, encoder.options);
        check_nul_runs(record, self.unwritten_sector, options)?;
        check_quotes(record, fields)?;
        check_termination(record, options)?;
        if record.is_blank() {
            return Ok(());
        }
        if options.escapes == Some(Escapes::Postgres) {
            return self.encode_postgres_record(record, encoder, output);
        }
        if self.are_escapes_uncertain {
            check_backslashes_are_data(record, fields, self.delimiter, options)?;
        }
        check_cells(record, fields)?;
        self.check_surplus_cells(record)?;
        if self.is_quoting_uncertain {
            check_quotes_are_syntax(record, fields, self.delimiter, options)?;
        }
        let unescaped_cells: RowVec<_> = smallvec![OnceCell::new(); fields.len()];
        let is_literal = |index| options.verbatim && record.is_quoted(index);
        encoder.add_row(output, record.line, fields, is_literal, |index| {
            let mut cell = decode_text(record.cells.get(index).unwrap_or_default())?;
            if self.is_trimmed {
                ensure!(
                    !cell.starts_with(' ') || !cell.trim_start().starts_with('"'),
                    "a space precedes the opening quote; remove it"
                );
                cell = cell.trim();
            }
            ensure!(
                !fields[index].is_key() || !is_total_label(cell),
                "{cell:?} marks a row of sums; remove it, or write the key as {}",
                format_bytes(cell.as_bytes())
            );
            if options.verbatim {
                return Ok((!cell.is_empty() || record.is_quoted(index)).then_some(cell));
            }
            ensure!(
                fields[index].is_key() || !is_rounded_number(cell),
                "{cell:?} is a number that a spreadsheet has rounded; format the column as text \
                 and fill it from the original, or pass --verbatim if it is the intended text"
            );
            Ok((!cell.is_empty())
                .then(|| &**unescaped_cells[index].get_or_init(|| unescape_cell(cell))))
        })
    }

    /// No spreadsheet writes this format, so its cells get none of those checks.
    fn encode_postgres_record(
        &self,
        record: &Record,
        encoder: &RowEncoder,
        output: &mut EncodedRows,
    ) -> Result<()> {
        if record
            .cells
            .iter()
            .eq([postgres_text::END_MARKER.as_bytes()])
        {
            return Ok(());
        }
        let values = record.cells.iter().enumerate().map(|(index, cell)| {
            if !cell.contains(&b'\\') {
                return Ok(Cow::Borrowed(cell));
            }
            let value = postgres_text::unescape_cell(cell).with_context(|| {
                let location = describe_location(record.line, &self.fields, index);
                format!("{location}: the cell ends with a backslash; write the file with tabs as delimiters")
            })?;
            Ok(value.into())
        });
        let values = values.collect::<Result<RowVec<_>>>()?;
        check_cells(record, &self.fields)?;
        self.check_surplus_cells(record)?;
        encoder.add_row(
            output,
            record.line,
            &self.fields,
            |_| false,
            |index| {
                let is_value = |_: &_| record.cells[index] != *postgres_text::NULL_CELL.as_bytes();
                (values.get(index).filter(is_value))
                    .map(|value| decode_text(value))
                    .transpose()
            },
        )
    }

    /// An unquoted delimiter in a value also adds an empty cell, if the row's last value is empty.
    fn check_surplus_cells(&self, record: &Record) -> Result<()> {
        let current = (record.cells.len(), record.line);
        let first = *self.first_row.get().expect("a row was read");
        let ((cell_count, line), (other_count, other_line)) =
            (current.max(first), current.min(first));
        ensure!(
            cell_count == other_count || cell_count <= self.fields.len(),
            "line {line}: the row has {cell_count} cells, but the header has {} and line \
             {other_line} has {other_count}; quote any value that contains {:?}, or remove the \
             empty cells at the end",
            self.fields.len(),
            char::from(self.delimiter)
        );
        Ok(())
    }
}

/// The cells before and after an unwritten range of the file can form a valid row.
fn check_nul_runs(record: &Record, sector: &[u8], options: &ImportOptions) -> Result<()> {
    let bytes = record.cells.as_slice();
    ensure!(
        bytes.len() < sector.len()
            || options.allow_nul_runs
            || memchr::memchr(0, bytes).is_none()
            || memchr::memmem::find(bytes, sector).is_none(),
        "line {}: the row has {} consecutive NUL bytes, so the file may be an incomplete copy; \
         if they are data, pass --allow-nul-runs",
        record.line,
        UNWRITTEN_SECTOR.len()
    );
    Ok(())
}

/// A cut inside the last cell leaves a valid row, so only the line break shows that it is whole.
fn check_termination(record: &Record, options: &ImportOptions) -> Result<()> {
    ensure!(
        record.is_terminated || options.allow_missing_final_newline,
        "line {}: the input ends without a final newline, so it may be truncated; if it is \
         complete, add the newline or pass --allow-missing-final-newline",
        record.line
    );
    Ok(())
}

/// Fails if the record is also plausible in the text format of PostgreSQL, with other values.
fn check_backslashes_are_data(
    record: &Record,
    fields: &[Field],
    delimiter: u8,
    options: &ImportOptions,
) -> Result<()> {
    if memchr::memchr(b'\\', record.cells.as_slice()).is_none() {
        return Ok(());
    }
    for (index, cell) in record.cells.iter().enumerate() {
        ensure!(
            !may_be_escaped(cell, delimiter)
                || record.is_quoted(index)
                || options.null.as_deref().map(str::as_bytes) == Some(cell)
                || fields
                    .get(index)
                    .is_some_and(|field| field.is_ignored(options)),
            "{}: the backslash in {} may be an escape, as in a text dump of PostgreSQL; --escapes \
             postgres reads such a file, and --escapes none keeps the backslash",
            describe_location(record.line, fields, index),
            quote_excerpt(&String::from_utf8_lossy(cell))
        );
    }
    Ok(())
}

/// Fails if the record is also plausible in a file whose quotes are data.
fn check_quotes_are_syntax(
    record: &Record,
    fields: &[Field],
    delimiter: u8,
    options: &ImportOptions,
) -> Result<()> {
    let is_plain = PLAIN_DELIMITERS.contains(&delimiter) && fields.len() > 1;
    let get_cell = |index: usize| String::from_utf8_lossy(&record.cells[index]);
    // A quote in each of two rows, such as a ditto mark, encloses whole rows.
    let has_whole_rows = |&index: &usize| {
        let unnamed_fields = fields
            .iter()
            .rev()
            .take_while(|field| field.name.is_empty());
        may_enclose_rows(
            &get_cell(index),
            delimiter,
            index,
            fields.len() - unnamed_fields.count(),
        )
    };
    // An export quotes the first cell of such a row, which shows that the file's writer quotes.
    if let [0, other_indexes @ ..] = &record.quoted_indexes[..]
        && !has_whole_rows(&0)
        && other_indexes.iter().any(has_whole_rows)
    {
        return Ok(());
    }
    for &index in &record.quoted_indexes {
        let cell = get_cell(index);
        let is_ambiguous = if is_plain {
            let is_needed =
                needs_quotes(&cell, delimiter) && (options.verbatim || !cell.is_empty());
            !is_needed || has_whole_rows(&index)
        } else {
            has_whole_rows(&index) && has_literal_quotes(&cell, &get_cell(0), delimiter, index)
        };
        ensure!(
            !is_ambiguous,
            "{}: the quotes around {} may be part of the data; --quoting none keeps them, and \
             --quoting csv removes them",
            describe_location(record.line, fields, index),
            quote_excerpt(&cell)
        );
    }
    Ok(())
}

/// Tells the rows that a quoted `cell` at `index` encloses from text such as a postal address. Either
/// each quote would be a cell of its own, or the second is an inch mark in a row like the first.
fn has_literal_quotes(cell: &str, first_cell: &str, delimiter: u8, index: usize) -> bool {
    let boundaries = [char::from(delimiter), '\r', '\n'];
    let list_character_classes = |text: &str| {
        let characters = text
            .chars()
            .take_while(|character| !boundaries.contains(character));
        let classes =
            characters.map(|character| (character.is_alphabetic(), character.is_numeric()));
        classes.collect::<Vec<_>>()
    };
    let last_line = cell.rsplit(['\r', '\n']).next().unwrap_or_default();
    (cell.starts_with(boundaries) && cell.ends_with(boundaries))
        || (index >= 2
            && matches!(
                cell.bytes().rev().take_while(u8::is_ascii_digit).count(),
                1..=3
            )
            && list_character_classes(last_line) == list_character_classes(first_cell))
}

/// Returns the delimiter with which the header has the most known names, and then the most cells.
/// The `format` decides for a header with one cell.
fn choose_delimiter(
    sample: &[u8],
    encoder: &RowEncoder,
    format: Option<Format>,
    is_quoting_enabled: bool,
) -> u8 {
    let get_score = |&delimiter: &u8| {
        let header = read_header(&mut RecordReader::new(
            sample,
            delimiter,
            is_quoting_enabled,
        ))
        .ok()?;
        let names = get_names(&header, encoder.options).ok()?;
        let matcher = &encoder.matcher;
        let known_count = names.iter().filter(|name| matcher.is_known(name)).count();
        Some((
            known_count,
            names.len(),
            delimiter == b'\t' && format == Some(Format::Tsv),
        ))
    };
    let best = DELIMITERS.into_iter().max_by_key(get_score);
    best.expect("DELIMITERS is not empty")
}

/// Skips a line such as `sep=;`, which tells a spreadsheet the delimiter.
fn read_header(reader: &mut RecordReader<impl Read>) -> Result<Record> {
    let mut header = Record::default();
    while reader.read_record(&mut header)? {
        if !header.is_blank()
            && !matches!(
                header.cells.as_slice().strip_prefix(b"sep="),
                Some([] | [_])
            )
        {
            return Ok(header);
        }
    }
    bail!("the file is empty; expected a header")
}

fn get_names<'a>(header: &'a Record, options: &ImportOptions) -> Result<Vec<Cow<'a, str>>> {
    check_quotes(header, &[])?;
    let get_name = |(index, cell)| {
        let name = decode_text(cell).with_context(|| describe_location(header.line, &[], index))?;
        ensure!(
            !name.contains('\0'),
            "the header has NUL bytes; for UTF-16 without a byte order mark, pass --encoding \
             utf-16le or utf-16be"
        );
        if options.verbatim {
            return Ok(name.into());
        }
        Ok(unescape_cell(name))
    };
    header.cells.iter().enumerate().map(get_name).collect()
}

fn check_quotes(record: &Record, fields: &[Field]) -> Result<()> {
    match record.misquoted_index {
        None => Ok(()),
        Some(index) => bail!(
            "{}: the closing quote is missing or is followed by text; a quote inside quotes is \
             written \"\", and --quoting none reads a file whose quotes are data",
            describe_location(record.line, fields, index)
        ),
    }
}

/// Only empty cells beyond the last named field may be added or left out.
fn check_cells(record: &Record, fields: &[Field]) -> Result<()> {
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
    // Concatenated files repeat their header, perhaps with a byte order mark.
    ensure!(
        !is_header(record.cells.iter(), fields.iter().map(|field| &*field.name)),
        "line {}: the row repeats the header; import the rows after it as a separate file",
        record.line
    );
    Ok(())
}
