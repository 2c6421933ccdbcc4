//! A row is its non-null columns in ascending index order. Each is a varint of
//! `index << 1 | is_bytes`, followed by a zigzag varint or by a length and bytes.

pub use waybill_protocol::Value;

use super::{Decoder, FormatError, append_bytes, append_varint};

/// The index of the [trailer](super::trailer), which follows all columns.
pub(crate) const TRAILER_INDEX: usize = 8191;
const VALID_ROW_REASON: &str = "the engine encoded this checksummed row";

#[inline]
pub(super) fn append_value(output: &mut Vec<u8>, value: Value<'_>) {
    match value {
        Value::Integer(integer) => append_varint(output, ((integer << 1) ^ (integer >> 63)) as u64),
        Value::Bytes(bytes) => append_bytes(output, bytes),
    }
}

#[inline(always)]
pub(super) fn take_value<'a>(
    decoder: &mut Decoder<'a>,
    is_bytes: bool,
) -> Result<Value<'a>, FormatError> {
    if is_bytes {
        return decoder.take_bytes().map(Value::Bytes);
    }
    let zigzag = decoder.take_varint()?;
    Ok(Value::Integer(
        (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64),
    ))
}

/// Appends a column, whose `index` must be above those already in the row.
#[inline]
pub fn append_column(row: &mut Vec<u8>, index: usize, value: Value<'_>) {
    append_column_tag(row, index, value.is_bytes());
    append_value(row, value);
}

#[inline]
pub(super) fn append_column_tag(row: &mut Vec<u8>, index: usize, is_bytes: bool) {
    append_varint(row, (index as u64) << 1 | u64::from(is_bytes));
}

#[inline(always)]
pub(crate) fn take_column<'a>(
    decoder: &mut Decoder<'a>,
) -> Result<(usize, Value<'a>), FormatError> {
    let tag = decoder.take_varint()?;
    Ok(((tag >> 1) as usize, take_value(decoder, tag & 1 == 1)?))
}

/// Returns the index and value of each non-null column of a stored row.
#[inline]
pub fn decode_row(row: &[u8]) -> impl Iterator<Item = (usize, Value<'_>)> + Clone {
    let mut decoder = Decoder(row);
    std::iter::from_fn(
        #[inline(always)]
        move || {
            if decoder.0.is_empty() {
                return None;
            }
            let column = take_column(&mut decoder).expect(VALID_ROW_REASON);
            (column.0 != TRAILER_INDEX).then_some(column)
        },
    )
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
    decode_column(split_row(row, index).1)
}

/// Returns the value of one encoded column, or `None` if `column` is empty.
#[inline]
pub(super) fn decode_column(column: &[u8]) -> Option<Value<'_>> {
    (!column.is_empty()).then(|| take_column(&mut Decoder(column)).expect(VALID_ROW_REASON).1)
}

/// Returns the encoded columns below `index`, at `index`, and above it.
#[inline]
pub(super) fn split_row(row: &[u8], index: usize) -> (&[u8], &[u8], &[u8]) {
    let mut rest = row;
    while let (column_index, length) = measure_first_column(rest)
        && column_index <= index
    {
        let (column, following) = rest.split_at(length);
        if column_index == index {
            return (&row[..row.len() - rest.len()], column, following);
        }
        rest = following;
    }
    (&row[..row.len() - rest.len()], &[], rest)
}

/// Returns the index and the encoded length of the first column of `row`, without decoding its
/// value. An empty row has the index `usize::MAX`.
#[inline(always)]
pub(super) fn measure_first_column(row: &[u8]) -> (usize, usize) {
    if row.is_empty() {
        return (usize::MAX, 0);
    }
    let mut decoder = Decoder(row);
    let tag = decoder.take_varint().expect(VALID_ROW_REASON);
    let value_length = match tag & 1 {
        1 => decoder.take_varint().expect(VALID_ROW_REASON) as usize,
        _ => 1 + decoder.0.iter().take_while(|&&byte| byte >= 0x80).count(),
    };
    (
        (tag >> 1) as usize,
        row.len() - decoder.0.len() + value_length,
    )
}
