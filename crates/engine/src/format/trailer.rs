//! A row that results from an operand ends in a trailer, which tells the next update what its
//! cumulative patch must cover. Rows in the log have none, and clients never see one.
//!
//! A trailer is a `BYTES` column at [`TRAILER_INDEX`]. It is empty, or holds varints: the base
//! version, and the index of each patched column in ascending order.

use waybill_wal::Lsn;

use super::patch::decode_patch;
use super::row::{
    TRAILER_INDEX, Value, append_column, append_column_tag, decode_column, split_row,
};
use super::{Decoder, append_varint};

/// How a stored row relates to the last whole row that was logged for its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lineage<'a> {
    /// It is that row.
    Whole,
    /// It differs from that row, which had `base_version`, at most in the columns at `indexes`.
    Patched {
        base_version: Lsn,
        indexes: &'a [u8],
    },
    /// An import has changed it without reading it.
    Unknown,
}

/// Returns the columns of a stored row, and what its trailer says.
#[inline]
pub fn split_trailer(row: &[u8]) -> (&[u8], Lineage<'_>) {
    let (columns, trailer, _) = split_row(row, TRAILER_INDEX);
    let Some(Value::Bytes(trailer)) = decode_column(trailer) else {
        return (row, Lineage::Whole);
    };
    let mut decoder = Decoder(trailer);
    let lineage = decoder
        .take_varint()
        .map_or(Lineage::Unknown, |base_version| Lineage::Patched {
            base_version,
            indexes: decoder.0,
        });
    (columns, lineage)
}

/// Returns whether `trailer` is empty, or has a version and ascending indexes below `column_count`.
pub(crate) fn is_valid_trailer(trailer: &[u8], column_count: usize) -> bool {
    let (mut decoder, mut min_index) = (Decoder(trailer), 0);
    if decoder.take_varint().is_err() {
        return trailer.is_empty();
    }
    while !decoder.0.is_empty() {
        match decoder.take_varint() {
            Ok(index) if (min_index..column_count as u64).contains(&index) => min_index = index + 1,
            _ => return false,
        }
    }
    true
}

/// Appends the trailer of a row that results from the cumulative `patch`.
#[inline]
pub(super) fn append_patched_trailer(row: &mut Vec<u8>, base_version: Lsn, patch: &[u8]) {
    append_column_tag(row, TRAILER_INDEX, true);
    let start = row.len();
    append_varint(row, base_version);
    for (index, _) in decode_patch(patch) {
        append_varint(row, index as u64);
    }
    // The length precedes the fields.
    let length = row.len() - start;
    append_varint(row, length as u64);
    row[start..].rotate_left(length);
}

/// Appends the trailer of [`Lineage::Unknown`].
pub(super) fn append_unknown_trailer(row: &mut Vec<u8>) {
    append_column(row, TRAILER_INDEX, Value::Bytes(&[]));
}
