//! A row is its non-null columns in ascending index order. Each is a varint of
//! `index << 1 | is_bytes`, followed by a zigzag varint or by a length and bytes.

use waybill_protocol::limits::{MAX_COLUMN_COUNT, MAX_ROW_BYTES};
use waybill_protocol::{Column, ColumnType, Error, Quoted};

use super::{Decoder, FormatError, append_bytes, append_varint};

const VALID_ROW_REASON: &str = "the engine encoded this checksummed row";

/// The value of a non-null column. Values of one type are ordered as `cmp` defines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Value<'a> {
    /// An `INT`.
    Integer(i64),
    /// A `TEXT` or `BYTES`.
    Bytes(&'a [u8]),
}

impl<'a> Value<'a> {
    /// Converts an argument to the type of `column`.
    #[inline]
    pub(crate) fn parse(column: &Column, argument: &'a [u8]) -> Result<Self, Error> {
        let value = match column.column_type {
            ColumnType::Int => str::from_utf8(argument)
                .ok()
                .and_then(|text| text.parse().ok())
                .map(Self::Integer),
            ColumnType::Text => str::from_utf8(argument)
                .is_ok()
                .then_some(Self::Bytes(argument)),
            ColumnType::Bytes => Some(Self::Bytes(argument)),
        };
        value.ok_or_else(|| {
            let expected = match column.column_type {
                ColumnType::Int => "a signed 64-bit integer",
                _ => "valid UTF-8",
            };
            let (name, column_type) = (&column.name, column.column_type.as_str());
            Error::invalid(format_args!(
                "column {name} has type {column_type}, and {} is not {expected}",
                Quoted(argument)
            ))
        })
    }
}

/// Appends a column, whose `index` must be above those already in the row.
#[inline]
pub fn append_column(row: &mut Vec<u8>, index: usize, value: Value<'_>) {
    match value {
        Value::Integer(integer) => {
            append_varint(row, (index as u64) << 1);
            append_varint(row, ((integer << 1) ^ (integer >> 63)) as u64);
        }
        Value::Bytes(bytes) => {
            append_varint(row, (index as u64) << 1 | 1);
            append_bytes(row, bytes);
        }
    }
}

#[inline(always)]
fn take_column<'a>(decoder: &mut Decoder<'a>) -> Result<(usize, Value<'a>), FormatError> {
    let tag = decoder.take_varint()?;
    let value = if tag & 1 == 0 {
        let zigzag = decoder.take_varint()?;
        Value::Integer((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    } else {
        Value::Bytes(decoder.take_bytes()?)
    };
    Ok(((tag >> 1) as usize, value))
}

/// Returns the index and value of each non-null column of a stored row.
#[inline]
pub fn decode_row(row: &[u8]) -> impl Iterator<Item = (usize, Value<'_>)> + Clone {
    let mut decoder = Decoder(row);
    std::iter::from_fn(move || {
        (!decoder.0.is_empty()).then(|| take_column(&mut decoder).expect(VALID_ROW_REASON))
    })
}

/// Returns whether [`decode_row`] accepts `row`, and finds only indexes below `column_count`.
pub fn is_valid_row(row: &[u8], column_count: usize) -> bool {
    let mut decoder = Decoder(row);
    while !decoder.0.is_empty() {
        if !take_column(&mut decoder).is_ok_and(|(index, _)| index < column_count) {
            return false;
        }
    }
    true
}

/// Returns the value of the column at `index`, or `None` if it is null.
#[inline]
pub fn get_column(row: &[u8], index: usize) -> Option<Value<'_>> {
    split_row(row, index).1
}

/// Appends `base` to `output`, with the columns of `patch` replacing its own.
#[inline]
pub fn merge_rows<'a>(
    base: &[u8],
    patch: impl IntoIterator<Item = (usize, Value<'a>)>,
    output: &mut Vec<u8>,
) {
    let mut rest = base;
    for (index, value) in patch {
        let (unchanged, _, following) = split_row(rest, index);
        output.extend_from_slice(unchanged);
        append_column(output, index, value);
        rest = following;
    }
    output.extend_from_slice(rest);
}

/// Returns the encoded columns below `index`, the value at `index`, and the encoded columns above.
#[inline]
fn split_row(row: &[u8], index: usize) -> (&[u8], Option<Value<'_>>, &[u8]) {
    let mut decoder = Decoder(row);
    while !decoder.0.is_empty() {
        let (preceding, rest) = row.split_at(row.len() - decoder.0.len());
        let (column_index, value) = take_column(&mut decoder).expect(VALID_ROW_REASON);
        if column_index == index {
            return (preceding, Some(value), decoder.0);
        } else if column_index > index {
            return (preceding, None, rest);
        }
    }
    (row, None, &row[row.len()..])
}

/// Checks that the values of `row` add up to at most [`MAX_ROW_BYTES`].
#[inline]
pub fn check_row_size(row: &[u8]) -> Result<(), Error> {
    if row.len() + MAX_COLUMN_COUNT * size_of::<i64>() <= MAX_ROW_BYTES {
        return Ok(());
    }
    let get_size = |(_, value)| match value {
        Value::Integer(_) => size_of::<i64>(),
        Value::Bytes(bytes) => bytes.len(),
    };
    match decode_row(row).map(get_size).sum() {
        0..=MAX_ROW_BYTES => Ok(()),
        size => Err(Error::invalid(format_args!(
            "the row has {size} bytes, the limit is {MAX_ROW_BYTES}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;

    type Model = BTreeMap<usize, Result<i64, Vec<u8>>>;

    fn get_columns(model: &Model) -> Vec<(usize, Value<'_>)> {
        let columns = model.iter().map(|(&index, value)| match value {
            Ok(integer) => (index, Value::Integer(*integer)),
            Err(bytes) => (index, Value::Bytes(bytes)),
        });
        columns.collect()
    }

    fn generate_model() -> impl Strategy<Value = Model> {
        btree_map(
            prop_oneof![0..6usize, 60..70usize],
            any::<Result<i64, Vec<u8>>>(),
            0..8,
        )
    }

    proptest! {
        #[test]
        fn merge_equals_map_union(mut base in generate_model(), patch in generate_model()) {
            let (mut base_row, mut merged_row) = (Vec::new(), Vec::new());
            merge_rows(&[], get_columns(&base), &mut base_row);
            merge_rows(&base_row, get_columns(&patch), &mut merged_row);
            base.extend(patch);
            prop_assert_eq!(decode_row(&merged_row).collect::<Vec<_>>(), get_columns(&base));
        }
    }
}
