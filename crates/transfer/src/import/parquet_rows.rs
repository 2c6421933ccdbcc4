//! Reads the rows of a Parquet file.
//!
//! Each value becomes the text that JSON Lines would have, so one set of rules decides what fits a column.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parquet::basic::{Compression, ConvertedType, LogicalType, TimeUnit};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{ByteArray, DataType, Int96};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;
use waybill_client::{ColumnType, Timestamp};

use super::blocks::{BLOCK_BYTES, Block, encode_blocks};
use super::encoder::{EncodedRows, RowEncoder, RowVec};
use super::fields::Field;
use super::parquet_panics::run_decoder;
use crate::notation::{format_bytes, format_key};

/// The first and the last bytes of a file.
pub const SIGNATURE: &[u8] = b"PAR1";
const MAX_BLOCK_ROW_COUNT: usize = 2048;
const NANOS_PER_DAY: i128 = 86_400_000_000_000;
/// The Julian day of 1970-01-01, from which an `INT96` counts.
const UNIX_EPOCH_DAY: i128 = 2_440_588;

/// A value as the file stores it.
enum Cell {
    Null,
    Bool(bool),
    Integer(i128),
    Float(f32),
    Double(f64),
    Bytes(ByteArray),
}

/// What the stored values of a column mean.
#[derive(Clone, Copy)]
enum Meaning {
    Plain,
    Text,
    Uuid,
    Unsigned { bit_count: u32 },
    Decimal { scale: u32 },
    Date,
    Timestamp { unit_nanos: i128, is_utc: bool },
}

/// `input` is copied to a temporary file, because its description is at its end.
pub fn read_rows(
    mut input: impl Read,
    path: &Path,
    encoder: &RowEncoder,
    consume_rows: impl FnMut(EncodedRows) -> Result<()>,
) -> Result<()> {
    let mut file = tempfile::tempfile().context("cannot create a temporary file")?;
    io::copy(&mut input, &mut file).context("cannot copy the file to the temporary directory")?;
    let file = run_decoder(path, || SerializedFileReader::new(file))
        .context("the file is not Parquet, or is truncated")?;
    let schema = file.metadata().file_metadata().schema_descr_ptr();
    let names = Vec::from_iter(
        schema
            .root_schema()
            .get_fields()
            .iter()
            .map(|field| field.name()),
    );
    let fields = encoder.matcher.match_fields(&names)?;
    // The index of the column of each field that is not ignored, and its meaning.
    let mut columns = vec![None; fields.len()];
    for (index, column) in schema.columns().iter().enumerate() {
        let field_index = schema.get_column_root_idx(index);
        if !fields[field_index].is_ignored(encoder.options) {
            let meaning =
                find_meaning(column).with_context(|| format!("field {:?}", names[field_index]))?;
            for group in file.metadata().row_groups() {
                let codec = match group.columns().get(index).map(|chunk| chunk.compression()) {
                    Some(Compression::BROTLI(_)) => "BROTLI",
                    Some(Compression::LZO) => "LZO",
                    _ => continue,
                };
                bail!(
                    "field {:?} is compressed with {codec}, which an import cannot read; write the \
                     file with Zstandard, Snappy, gzip or LZ4",
                    names[field_index]
                );
            }
            columns[field_index] = Some((index, meaning));
        }
    }
    let rows = RowReader {
        file,
        next_group_index: 0,
        readers: Vec::new(),
        remaining_count: 0,
        block_row_count: 0,
        row_count: 0,
    };
    let create_block = || ColumnBlock {
        path,
        fields: &fields,
        columns: &columns,
        cells: Vec::new(),
        row_numbers: 0..0,
    };
    encode_blocks(rows, create_block, encoder, consume_rows)
}

/// Old writers state only the converted type.
fn find_meaning(column: &ColumnDescriptor) -> Result<Meaning> {
    ensure!(
        column.path().parts().len() == 1 && column.max_rep_level() == 0,
        "a list, a map or a struct fits no column; convert it to text"
    );
    let describe_time = |unit_nanos, is_utc| Meaning::Timestamp { unit_nanos, is_utc };
    Ok(match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(time)), _) => match time.unit {
            TimeUnit::MILLIS => describe_time(1_000_000, time.is_adjusted_to_u_t_c),
            TimeUnit::MICROS => describe_time(1000, time.is_adjusted_to_u_t_c),
            TimeUnit::NANOS => describe_time(1, time.is_adjusted_to_u_t_c),
        },
        (Some(LogicalType::Uuid), _) => Meaning::Uuid,
        (_, ConvertedType::TIMESTAMP_MILLIS) => describe_time(1_000_000, true),
        (_, ConvertedType::TIMESTAMP_MICROS) => describe_time(1000, true),
        (_, ConvertedType::UTF8 | ConvertedType::ENUM | ConvertedType::JSON) => Meaning::Text,
        (_, ConvertedType::DATE) => Meaning::Date,
        (_, ConvertedType::DECIMAL) if let Ok(scale @ ..=38) = column.type_scale().try_into() => {
            Meaning::Decimal { scale }
        }
        (_, ConvertedType::UINT_8 | ConvertedType::UINT_16 | ConvertedType::UINT_32) => {
            Meaning::Unsigned { bit_count: 32 }
        }
        (_, ConvertedType::UINT_64) => Meaning::Unsigned { bit_count: 64 },
        (
            _,
            ConvertedType::INT_8
            | ConvertedType::INT_16
            | ConvertedType::INT_32
            | ConvertedType::INT_64,
        ) => Meaning::Plain,
        (None, ConvertedType::NONE) if column.physical_type() == parquet::basic::Type::INT96 => {
            describe_time(1, true)
        }
        // `Unknown` is the type of a column that has only nulls.
        (None | Some(LogicalType::Unknown), ConvertedType::NONE) => Meaning::Plain,
        (Some(logical_type), _) => {
            bail!("the type {logical_type:?} fits no column; convert it to text")
        }
        (None, converted_type) => {
            bail!("the type {converted_type} fits no column; convert it to text")
        }
    })
}

struct RowReader {
    file: SerializedFileReader<File>,
    next_group_index: usize,
    /// For each field, in the current row group.
    readers: Vec<Option<ColumnReader>>,
    /// The rows of that group that are not read yet.
    remaining_count: usize,
    block_row_count: usize,
    row_count: u64,
}

struct ColumnBlock<'a> {
    path: &'a Path,
    fields: &'a [Field],
    columns: &'a [Option<(usize, Meaning)>],
    /// For each field, a cell per row, or none if it is ignored.
    cells: Vec<Vec<Cell>>,
    row_numbers: std::ops::Range<u64>,
}

impl ColumnBlock<'_> {
    fn decode_rows(&mut self, input: &mut RowReader) -> Result<bool> {
        self.row_numbers = 0..0;
        while input.remaining_count == 0 {
            if input.next_group_index == input.file.num_row_groups() {
                return Ok(false);
            }
            let group = input.file.get_row_group(input.next_group_index)?;
            let open_column = |(index, _): (usize, Meaning)| {
                let column = group.metadata().schema_descr().column(index);
                group
                    .get_column_page_reader(index)
                    .map(|pages| get_column_reader(column, pages))
            };
            let readers = self
                .columns
                .iter()
                .map(|column| column.map(open_column).transpose());
            input.readers = readers.collect::<Result<_, _>>()?;
            input.remaining_count = group.metadata().num_rows().try_into()?;
            let row_bytes = group.metadata().total_byte_size().unsigned_abs() as usize
                / input.remaining_count.max(1);
            input.block_row_count = (BLOCK_BYTES / row_bytes.max(1)).clamp(1, MAX_BLOCK_ROW_COUNT);
            input.next_group_index += 1;
        }
        let count = input.remaining_count.min(input.block_row_count);
        let read_column = |reader: &mut Option<_>| {
            reader
                .as_mut()
                .map_or(Ok(Vec::new()), |reader| read_column(reader, count))
        };
        let cells = input
            .readers
            .iter_mut()
            .map(read_column)
            .collect::<Result<_>>();
        self.cells =
            cells.with_context(|| format!("the file is damaged after row {}", input.row_count))?;
        input.remaining_count -= count;
        input.row_count += count as u64;
        self.row_numbers = input.row_count + 1 - count as u64..input.row_count + 1;
        Ok(true)
    }
}

impl Block<RowReader> for ColumnBlock<'_> {
    fn read_rows(&mut self, input: &mut RowReader) -> Result<bool> {
        run_decoder(self.path, || self.decode_rows(input))
    }

    fn encode_rows(&mut self, encoder: &RowEncoder, output: &mut EncodedRows) -> Result<()> {
        for (row_index, number) in self.row_numbers.clone().enumerate() {
            let format_field = |index: usize| match self.columns[index] {
                Some((_, meaning)) => {
                    let field = &self.fields[index];
                    format_cell(
                        &self.cells[index][row_index],
                        meaning,
                        field,
                        encoder.get_column_type(field),
                    )
                }
                None => Ok(None),
            };
            let texts: RowVec<_> = (0..self.fields.len()).map(format_field).collect();
            encoder.add_row(
                output,
                number,
                self.fields,
                |_| false,
                |index| match &texts[index] {
                    Ok(text) => Ok(text.as_deref()),
                    Err(error) => bail!("{error}"),
                },
            )?;
        }
        Ok(())
    }
}

fn read_column(reader: &mut ColumnReader, row_count: usize) -> Result<Vec<Cell>> {
    let convert_time = |time: Int96| {
        let [low, high, day] = [0, 1, 2].map(|index| i128::from(time.data()[index]));
        Cell::Integer((day - UNIX_EPOCH_DAY) * NANOS_PER_DAY + (high << 32 | low))
    };
    match reader {
        ColumnReader::BoolColumnReader(reader) => read_cells(reader, row_count, Cell::Bool),
        ColumnReader::Int32ColumnReader(reader) => {
            read_cells(reader, row_count, |value| Cell::Integer(value.into()))
        }
        ColumnReader::Int64ColumnReader(reader) => {
            read_cells(reader, row_count, |value| Cell::Integer(value.into()))
        }
        ColumnReader::Int96ColumnReader(reader) => read_cells(reader, row_count, convert_time),
        ColumnReader::FloatColumnReader(reader) => read_cells(reader, row_count, Cell::Float),
        ColumnReader::DoubleColumnReader(reader) => read_cells(reader, row_count, Cell::Double),
        ColumnReader::ByteArrayColumnReader(reader) => read_cells(reader, row_count, Cell::Bytes),
        ColumnReader::FixedLenByteArrayColumnReader(reader) => {
            read_cells(reader, row_count, |value| Cell::Bytes(value.into()))
        }
    }
}

fn read_cells<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    row_count: usize,
    convert: impl Fn(T::T) -> Cell,
) -> Result<Vec<Cell>> {
    let (mut levels, mut values) = (Vec::new(), Vec::new());
    let (read_count, ..) = reader.read_records(row_count, Some(&mut levels), None, &mut values)?;
    ensure!(
        read_count == row_count,
        "a column has fewer rows than its row group"
    );
    // A required column has no levels.
    levels.resize(row_count, 1);
    let mut values = values.into_iter().map(convert);
    let cells = levels.into_iter().map(|level| {
        if level == 0 {
            Some(Cell::Null)
        } else {
            values.next()
        }
    });
    cells
        .collect::<Option<_>>()
        .context("a column has too few values")
}

/// Returns the text of `cell`, for a key or for a column of `column_type`.
fn format_cell<'a>(
    cell: &'a Cell,
    meaning: Meaning,
    field: &Field,
    column_type: Option<ColumnType>,
) -> Result<Option<std::borrow::Cow<'a, str>>> {
    let is_typed = column_type.is_some_and(ColumnType::is_integer);
    Ok(Some(match (cell, meaning) {
        (Cell::Null, _) => return Ok(None),
        (Cell::Bool(flag), _) => flag.to_string().into(),
        (Cell::Float(_) | Cell::Double(_), _) if field.is_key() => {
            bail!(
                "the key is a floating-point number, which may have been rounded; write it as text or an integer"
            )
        }
        (&Cell::Float(number), _) => format_float(number, f32::MANTISSA_DIGITS, is_typed)?.into(),
        (&Cell::Double(number), _) => format_float(number, f64::MANTISSA_DIGITS, is_typed)?.into(),
        (&Cell::Integer(integer), Meaning::Unsigned { bit_count }) => {
            integer.rem_euclid(1 << bit_count).to_string().into()
        }
        (&Cell::Integer(units), Meaning::Decimal { scale }) => {
            format_decimal(units, scale, is_typed).into()
        }
        (&Cell::Integer(days), Meaning::Date) => {
            let mut text = format_time(days * NANOS_PER_DAY, true)?;
            text.truncate("2027-03-01".len());
            text.into()
        }
        (&Cell::Integer(count), Meaning::Timestamp { unit_nanos, is_utc }) => {
            ensure!(
                is_utc || !is_typed,
                "the time has no time zone; write it with one, such as TIMESTAMPTZ in DuckDB"
            );
            format_time(count * unit_nanos, is_utc)?.into()
        }
        (Cell::Integer(integer), _) => integer.to_string().into(),
        (Cell::Bytes(bytes), Meaning::Decimal { scale }) => {
            let bytes = bytes.data();
            let sign = bytes
                .first()
                .map_or(0, |&byte| i128::from(byte.cast_signed() >> 7));
            let units = bytes.iter().try_fold(sign, |units, &byte| {
                Some(units.checked_mul(256)? | i128::from(byte))
            });
            format_decimal(
                units.context("the decimal number exceeds 128 bits")?,
                scale,
                is_typed,
            )
            .into()
        }
        (Cell::Bytes(bytes), Meaning::Uuid)
            if column_type != Some(ColumnType::Bytes) && bytes.len() == 16 =>
        {
            [0..4, 4..6, 6..8, 8..10, 10..16]
                .map(|range| hex::encode(&bytes.data()[range]))
                .join("-")
                .into()
        }
        (Cell::Bytes(bytes), Meaning::Text) => str::from_utf8(bytes.data()).context("the string is not UTF-8, which Parquet requires")?.into(),
        (Cell::Bytes(bytes), _) if field.is_key() => format_key(bytes.data()),
        (Cell::Bytes(bytes), _) if column_type == Some(ColumnType::Bytes) => {
            format_bytes(bytes.data()).into()
        }
        (Cell::Bytes(bytes), _) => str::from_utf8(bytes.data()).context("the binary value is not UTF-8; import it into a BYTES column, or convert it to a string")?.into(),
    }))
}

/// Returns the shortest text that gives `number` back. A data frame stores integers with nulls as such numbers.
fn format_float(
    number: impl Copy + Into<f64> + ToString,
    mantissa_bit_count: u32,
    is_typed: bool,
) -> Result<String> {
    let text = number.to_string();
    ensure!(
        !is_typed || number.into().abs() < (1_u64 << mantissa_bit_count) as f64,
        "the floating-point number {text} is not exact; write it as an integer or a decimal"
    );
    Ok(text)
}

/// Omits the trailing zeros if `is_typed`, so that the number fits a column with a smaller scale.
fn format_decimal(mut units: i128, mut scale: u32, is_typed: bool) -> String {
    while is_typed && scale > 0 && units % 10 == 0 {
        (units, scale) = (units / 10, scale - 1);
    }
    let (magnitude, divisor, width) = (units.unsigned_abs(), 10_u128.pow(scale), scale as usize);
    let sign = if units < 0 { "-" } else { "" };
    match scale {
        0 => units.to_string(),
        _ => format!(
            "{sign}{}.{:0width$}",
            magnitude / divisor,
            magnitude % divisor
        ),
    }
}

fn format_time(unix_nanos: i128, is_utc: bool) -> Result<String> {
    let micros = i64::try_from(unix_nanos.div_euclid(1000)).ok();
    let time = micros.and_then(|micros| Timestamp::from_unix_microseconds(micros).ok());
    let mut text = String::from_utf8(
        time.context("the time is outside the years 1 to 9999")?
            .format()
            .to_vec(),
    )?;
    text.pop();
    if let nanos @ 1.. = unix_nanos.rem_euclid(1000) {
        text += &format!("{nanos:03}");
    }
    Ok(text + if is_utc { "Z" } else { "" })
}
