//! The entries of an index.
//!
//! ```text
//! not unique: key = values, row key    value is empty
//! unique:     key = values             value = row key
//! ```
//!
//! The values are encoded so that keys sort as they do, and none is a prefix of another. An integer is
//! 8 big-endian bytes with the sign bit inverted. Bytes end with 0, and have 1 1 for a 0 and 1 2 for a 1.
//! A `/` follows the first value, so that the store's prefix filters skip the runs that lack it.

use std::ops::{ControlFlow, Range};

use waybill_protocol::limits::MAX_KEY_BYTES;
use waybill_protocol::{Error, Value};
use waybill_store::{IoMode, ReadError, ScanOptions};

use super::Index;
use crate::format::row::get_column;
use crate::{Table, View};

const TERMINATOR: u8 = 0;
const ESCAPE: u8 = 1;
const PREFIX_DELIMITER: u8 = b'/';

/// Appends `value`, of the index's column at `position`, to the key of an entry.
#[inline]
pub fn append_indexed_value(key: &mut Vec<u8>, position: usize, value: Value<'_>) {
    match value {
        Value::Integer(integer) => key.extend_from_slice(&(integer ^ i64::MIN).to_be_bytes()),
        Value::Bytes(bytes) => {
            append_indexed_prefix(key, bytes);
            key.push(TERMINATOR);
        }
    }
    if position == 0 {
        key.push(PREFIX_DELIMITER);
    }
}

/// Appends the bytes with which [`append_indexed_value`] starts for exactly the values with `prefix`.
#[inline]
pub fn append_indexed_prefix(key: &mut Vec<u8>, mut prefix: &[u8]) {
    while let Some(offset) = prefix.iter().position(|&byte| byte <= ESCAPE) {
        key.extend_from_slice(&prefix[..offset]);
        key.extend_from_slice(&[ESCAPE, prefix[offset] + 1]);
        prefix = &prefix[offset + 1..];
    }
    key.extend_from_slice(prefix);
}

/// An entry as the store has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IndexEntry<'a> {
    /// Orders the entries.
    pub key: &'a [u8],
    /// Empty, unless the index is unique.
    pub value: &'a [u8],
}

impl Index {
    /// Returns the entry of the stored `row`, whose key it builds in `buffer`, or `None` if an indexed
    /// column is null. Fails if the entry exceeds the limit.
    #[inline]
    pub(crate) fn encode_entry<'a>(
        &self,
        row_key: &'a [u8],
        row: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<IndexEntry<'a>>, Error> {
        self.encode_values(row_key, |id| get_column(row, id), buffer)
    }

    /// As [`Self::encode_entry`], for a row whose columns `get_value` returns.
    #[inline]
    pub(crate) fn encode_values<'a, 'v>(
        &self,
        row_key: &'a [u8],
        get_value: impl Fn(usize) -> Option<Value<'v>>,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<IndexEntry<'a>>, Error> {
        buffer.clear();
        for (position, &id) in self.column_ids.iter().enumerate() {
            match get_value(id) {
                None => return Ok(None),
                // The excess is not copied, and makes the entry too long unless a later column is null.
                Some(Value::Bytes(bytes)) if bytes.len() > MAX_KEY_BYTES => {
                    append_indexed_value(buffer, position, Value::Bytes(&bytes[..MAX_KEY_BYTES]));
                }
                Some(value) => append_indexed_value(buffer, position, value),
            }
        }
        if buffer.len() + row_key.len() > MAX_KEY_BYTES {
            return Err(Error::invalid(format_args!(
                "the key and the values for index {} exceed {MAX_KEY_BYTES} bytes",
                self.name
            )));
        }
        let value = if self.is_unique {
            row_key
        } else {
            buffer.extend_from_slice(row_key);
            &[]
        };
        Ok(Some(IndexEntry { key: buffer, value }))
    }

    /// Returns the key of the row that `entry` names, or `None` if it is malformed.
    #[inline]
    pub fn get_row_key<'a>(&self, table: &Table, entry: IndexEntry<'a>) -> Option<&'a [u8]> {
        if self.is_unique {
            return Some(entry.value);
        }
        let mut rest = entry.key;
        for (position, &id) in self.column_ids.iter().enumerate() {
            let length = match table.get_column(id)?.column_type.is_integer() {
                true => size_of::<i64>(),
                false => rest.iter().position(|&byte| byte == TERMINATOR)? + 1,
            };
            rest = rest.get(length + usize::from(position == 0)..)?;
        }
        Some(rest)
    }

    /// Returns whether both stored `rows` have the same value, or null, in each indexed column.
    #[inline]
    pub(crate) fn has_equal_values(&self, rows: [&[u8]; 2]) -> bool {
        (self.column_ids.iter()).all(|&id| get_column(rows[0], id) == get_column(rows[1], id))
    }

    /// Returns whether the stored `row` with `row_key` has the entry with `entry_key`.
    #[inline]
    pub fn is_entry_of_row(
        &self,
        entry_key: &[u8],
        row_key: &[u8],
        row: &[u8],
        buffer: &mut Vec<u8>,
    ) -> bool {
        matches!(self.encode_entry(row_key, row, buffer), Ok(Some(entry)) if entry.key == entry_key)
    }
}

/// Consecutive entries of an index, copied so that the lookups of their rows can overlap.
#[derive(Default)]
pub struct EntryBatch {
    bytes: Vec<u8>,
    /// The key of each entry, and that of its row.
    entries: Vec<[Range<usize>; 2]>,
}

impl EntryBatch {
    /// Bounds the memory of a batch of long entries.
    const MAX_BYTES: usize = 128 << 10;

    /// Replaces the entries with the first ones of `scan`. Returns whether the range may have more.
    pub fn load_entries(
        &mut self,
        view: &View,
        (table, index): (&Table, &Index),
        scan: ScanOptions<'_>,
        io_mode: IoMode,
    ) -> Result<bool, ReadError> {
        self.bytes.clear();
        self.entries.clear();
        view.scan(index.id, scan, io_mode, |key, _, value| {
            // A malformed entry is that of no row, also not of the one with the empty key.
            let row_key = (index.get_row_key(table, IndexEntry { key, value })).unwrap_or_default();
            self.entries.push([key, row_key].map(|bytes| {
                self.bytes.extend_from_slice(bytes);
                self.bytes.len() - bytes.len()..self.bytes.len()
            }));
            match self.bytes.len() < Self::MAX_BYTES {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        Ok(self.entries.len() == scan.limit || self.bytes.len() >= Self::MAX_BYTES)
    }

    /// Returns the number of entries.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the key of the entry at `position`.
    #[inline]
    pub fn get_entry_key(&self, position: usize) -> &[u8] {
        &self.bytes[self.entries[position][0].clone()]
    }

    /// Returns the key of the row that the entry at `position` names.
    #[inline]
    pub fn get_row_key(&self, position: usize) -> &[u8] {
        &self.bytes[self.entries[position][1].clone()]
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    fn generate_bytes() -> impl Strategy<Value = Vec<u8>> {
        vec(select(&[0, 1, 2, b'/', 255][..]), 0..4)
    }

    fn encode_key((first, second, row_key): &(Vec<u8>, i64, Vec<u8>)) -> Vec<u8> {
        let mut key = Vec::new();
        append_indexed_value(&mut key, 0, Value::Bytes(first));
        append_indexed_value(&mut key, 1, Value::Integer(*second));
        [key, row_key.clone()].concat()
    }

    proptest! {
        #[test]
        fn keys_have_the_order_and_the_prefixes_of_their_values(
            rows in vec((generate_bytes(), prop_oneof![-1..2_i64, any::<i64>()], generate_bytes()), 2),
        ) {
            prop_assert_eq!(encode_key(&rows[0]).cmp(&encode_key(&rows[1])), rows[0].cmp(&rows[1]));
            let mut prefix = Vec::new();
            append_indexed_prefix(&mut prefix, &rows[1].0);
            prop_assert_eq!(encode_key(&rows[0]).starts_with(&prefix), rows[0].0.starts_with(&rows[1].0));
        }
    }
}
