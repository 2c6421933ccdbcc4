//! Converts the columns of a request into a row or a patch.

use smallvec::SmallVec;
use waybill_protocol::limits::{MAX_COLUMN_COUNT, MAX_MERGED_VALUE_BYTES, MAX_ROW_BYTES};
use waybill_protocol::{Arguments, Assignments, Column, Error};

use crate::catalog::{ColumnId, Table};
use crate::format::patch::{Assignment, append_assignment};
use crate::format::row::{Value, append_column, decode_row};

/// Appends the row that consists of `pairs` to `output`.
#[inline]
pub fn encode_row(table: &Table, pairs: Arguments<'_>, output: &mut Vec<u8>) -> Result<(), Error> {
    bind_row(table, pairs, get_value_bytes, output)
}

/// As [`encode_row`], but accepts every row that merging imports can create.
#[inline]
pub fn encode_imported_row(
    table: &Table,
    pairs: Arguments<'_>,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    bind_row(table, pairs, get_unmergeable_bytes, output)
}

#[inline]
fn bind_row(
    table: &Table,
    pairs: Arguments<'_>,
    measure_value: impl Fn(Value<'_>) -> usize,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let start = output.len();
    bind_columns(table, pairs, [], measure_value, |column| {
        append_non_null(output, column)
    })?;
    check_required_columns(table, decode_row(&output[start..]).map(|column| column.0))
}

/// As [`encode_row`], for columns that are added to a row, and so need not include the required ones.
pub fn encode_partial_row(
    table: &Table,
    pairs: Arguments<'_>,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    bind_columns(table, pairs, [], get_value_bytes, |column| {
        append_non_null(output, column)
    })
}

#[inline]
fn append_non_null(row: &mut Vec<u8>, (id, value): Assignment<'_>) {
    append_column(row, id, value.expect("no column is null"));
}

/// Checks that `ids`, which ascend, include each required column of `table`.
#[inline]
pub fn check_required_columns(
    table: &Table,
    mut ids: impl Iterator<Item = ColumnId>,
) -> Result<(), Error> {
    let mut required_ids = table.get_required_ids().iter();
    match required_ids.find(|&&required_id| !ids.any(|id| id == required_id)) {
        None => Ok(()),
        Some(&id) => Err(reject_null(
            table.get_column(id).expect("the column is required"),
        )),
    }
}

#[cold]
fn reject_null(column: &Column) -> Error {
    Error::invalid(format_args!(
        "column {} is required, and would be null",
        column.name
    ))
}

/// Appends the patch that consists of `assignments` to `output`.
#[inline]
pub fn encode_patch(
    table: &Table,
    assignments: Assignments<'_>,
    output: &mut Vec<u8>,
) -> Result<(), Error> {
    let append = |assignment| append_assignment(output, assignment);
    bind_columns(
        table,
        assignments.pairs,
        assignments.null_columns,
        get_value_bytes,
        append,
    )
}

/// Calls `append` with each column in ascending index order.
#[inline]
fn bind_columns<'a>(
    table: &Table,
    mut pairs: Arguments<'a>,
    null_columns: impl IntoIterator<Item = &'a [u8]>,
    measure_value: impl Fn(Value<'_>) -> usize,
    append: impl FnMut(Assignment<'a>),
) -> Result<(), Error> {
    let mut columns: SmallVec<[Assignment<'_>; 8]> = SmallVec::new();
    let mut row_bytes = 0;
    while let (Some(name), Some(argument)) = (pairs.next(), pairs.next()) {
        let (index, column) =
            table.find_column(name, columns.last().map_or(0, |last| last.0 + 1))?;
        let value = column.parse_value(argument)?;
        row_bytes += measure_value(value);
        columns.push((index, Some(value)));
    }
    for name in null_columns {
        let (index, column) = table.find_column(name, 0)?;
        if column.is_required {
            return Err(reject_null(column));
        }
        columns.push((index, None));
    }
    if !columns.is_sorted_by(|left, right| left.0 < right.0) {
        columns.sort_unstable_by_key(|column| column.0);
        if let Some(pair) = columns.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(Error::invalid(format_args!(
                "column {} is given twice",
                table
                    .get_column(pair[0].0)
                    .expect("the column was found")
                    .name
            )));
        }
    }
    if row_bytes > MAX_ROW_BYTES {
        return Err(Error::invalid(format_args!(
            "the row has {row_bytes} bytes, the limit is {MAX_ROW_BYTES}"
        )));
    }
    columns.iter().copied().for_each(append);
    Ok(())
}

/// Checks that the values of `row`, an update of `old_row`, add up to at most [`MAX_ROW_BYTES`]. If an
/// import has made `old_row` larger than that, the limit of imports applies instead.
#[inline]
pub fn check_row_size(row: &[u8], old_row: &[u8]) -> Result<(), Error> {
    if row.len() + MAX_COLUMN_COUNT * size_of::<i64>() <= MAX_ROW_BYTES {
        return Ok(());
    }
    let measure_row = |row, measure_value: fn(Value<'_>) -> usize| -> usize {
        decode_row(row).map(|column| measure_value(column.1)).sum()
    };
    let row_bytes = match measure_row(old_row, get_value_bytes) {
        ..=MAX_ROW_BYTES => measure_row(row, get_value_bytes),
        _ => measure_row(row, get_unmergeable_bytes),
    };
    if row_bytes > MAX_ROW_BYTES {
        // `row_bytes` includes stored values, which the writer may have no right to read.
        return Err(Error::invalid(format_args!(
            "the updated row has too many bytes, the limit is {MAX_ROW_BYTES}"
        )));
    }
    Ok(())
}

/// Returns what `value` counts toward [`MAX_ROW_BYTES`].
#[inline]
pub fn get_value_bytes(value: Value<'_>) -> usize {
    match value {
        Value::Integer(_) => size_of::<i64>(),
        Value::Bytes(bytes) => bytes.len(),
    }
}

/// As [`get_value_bytes`], but 0 for a value that an import can merge, which it does without reading the row.
#[inline]
fn get_unmergeable_bytes(value: Value<'_>) -> usize {
    match get_value_bytes(value) {
        ..=MAX_MERGED_VALUE_BYTES => 0,
        value_bytes => value_bytes,
    }
}
