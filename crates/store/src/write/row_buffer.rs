//! The rows of one table between the writer and the thread that inserts them.

use waybill_entry::{EntryValue, MergeOperator};
use waybill_memtable::Entry;

use super::deduplication::remove_superseded_entries;
use crate::SequenceNumber;

/// The memory of a memtable's record and tree slot, besides the key and the value.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// The lengths of a [`RowBuffer`], which the next one of its table is likely to reach.
#[derive(Clone, Copy, Default)]
pub(super) struct BufferLengths {
    row_count: usize,
    byte_count: usize,
}

struct RowHeader {
    version: u64,
    sequence_number: SequenceNumber,
    key_length: u32,
    value_length: EntryValue<u32>,
}

/// Owns copies of the rows, which are in the order of their sequence numbers. No view lies between them.
pub(super) struct RowBuffer {
    headers: Vec<RowHeader>,
    /// The key and the value of each row.
    bytes: Vec<u8>,
    /// The longest value in the table's memtable once these rows are inserted.
    pub max_value_bytes: u64,
    /// An upper bound of the memory that the rows take in the memtable.
    pub memory_bytes: u64,
}

impl RowBuffer {
    /// `max_value_bytes` is the longest value that precedes the rows in their memtable.
    pub fn new(expected: BufferLengths, max_value_bytes: u64) -> Self {
        Self {
            headers: Vec::with_capacity(expected.row_count * 3 / 2),
            bytes: Vec::with_capacity(expected.byte_count * 3 / 2),
            max_value_bytes,
            memory_bytes: 0,
        }
    }

    /// Returns the increase of `memory_bytes`.
    #[inline]
    pub fn add_entry(&mut self, entry: Entry<'_>) -> u64 {
        let value = entry.value.into_bytes().unwrap_or_default();
        self.headers.push(RowHeader {
            version: entry.version,
            sequence_number: entry.sequence_number,
            key_length: entry.key.len() as u32,
            value_length: entry.value.map(|value| value.len() as u32),
        });
        self.bytes.extend_from_slice(entry.key);
        self.bytes.extend_from_slice(value);
        self.max_value_bytes = self.max_value_bytes.max(value.len() as u64);
        // The insert of an operand copies its row.
        let stored_bytes = match entry.value.is_operand() {
            true => self.max_value_bytes,
            false => value.len() as u64,
        };
        let memory_bytes = ENTRY_OVERHEAD_BYTES + entry.key.len() as u64 + stored_bytes;
        self.memory_bytes += memory_bytes;
        memory_bytes
    }

    pub fn get_row_count(&self) -> usize {
        self.headers.len()
    }

    pub fn get_lengths(&self) -> BufferLengths {
        BufferLengths {
            row_count: self.headers.len(),
            byte_count: self.bytes.len(),
        }
    }

    pub fn get_last_sequence(&self) -> Option<SequenceNumber> {
        self.headers.last().map(|header| header.sequence_number)
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        let mut bytes = &self.bytes[..];
        self.headers.iter().map(move |header| {
            let (key, rest) = bytes.split_at(header.key_length as usize);
            let value_length = header.value_length.into_bytes().unwrap_or(0);
            let value;
            (value, bytes) = rest.split_at(value_length as usize);
            Entry {
                key,
                version: header.version,
                value: header.value_length.map(|_| value),
                sequence_number: header.sequence_number,
            }
        })
    }

    /// Returns the entries without most of those that later ones supersede.
    pub fn list_needed_entries(&self, operator: &dyn MergeOperator) -> Vec<Entry<'_>> {
        let mut entries = Vec::from_iter(self.iter_entries());
        remove_superseded_entries(&mut entries, operator);
        entries
    }
}
