//! The payload of data and index extents: sorted entries in groups of eight.
//!
//! ```text
//! entry_count: u16 | prefix_length: u16 | values_offset: u16 | first_key_length: u16
//! | first_version: u64 | first key | restarts: [head: u32, record_offset: u16, value_offset: u16]
//! | records | values
//! ```
//!
//! A [record](record) is coded against the previous one, or at the start of a group against the first
//! key and version of the block. Each group has a restart, whose offsets count from the first record
//! and the first value. All keys share their first `prefix_length` bytes. A head is the next four
//! bytes of a group's first key as a big-endian number, padded with zeros.
//!
//! A search thus reads the restarts and one group of records, which are a few cache lines.

mod builder;
mod record;
mod validation;
pub mod version_1;

use std::cmp::Ordering;
use std::ops::Range;

use arrayvec::ArrayVec;

use crate::extent::{self, read_array, read_u16};

pub use builder::BlockBuilder;
pub use record::{PackedValue, Record};
pub use validation::KeyBuffer;

const ENTRY_COUNT_OFFSET: usize = extent::HEADER_BYTES;
const PREFIX_LENGTH_OFFSET: usize = ENTRY_COUNT_OFFSET + 2;
const VALUES_OFFSET_OFFSET: usize = PREFIX_LENGTH_OFFSET + 2;
const FIRST_KEY_LENGTH_OFFSET: usize = VALUES_OFFSET_OFFSET + 2;
const FIRST_VERSION_OFFSET: usize = FIRST_KEY_LENGTH_OFFSET + 2;
const FIRST_KEY_OFFSET: usize = FIRST_VERSION_OFFSET + 8;
const RESTART_BYTES: usize = 8;
const GROUP_LENGTH: usize = 8;

/// The decoded records of one group.
pub type Group = ArrayVec<Record, GROUP_LENGTH>;

/// Returns the number of leading bytes that `left` and `right` share.
#[inline]
pub fn get_common_length(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
        let difference = u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    let pairs = left[length..].iter().zip(&right[length..]);
    length + pairs.take_while(|(left, right)| left == right).count()
}

#[inline]
fn get_head(suffix: &[u8]) -> u32 {
    match suffix.first_chunk() {
        Some(head) => u32::from_be_bytes(*head),
        None => u32::from_be_bytes(std::array::from_fn(|index| {
            *suffix.get(index).unwrap_or(&0)
        })),
    }
}

/// Selects the keys of a block that are below `key`, or equal to it if `is_inclusive`.
#[derive(Clone, Copy)]
pub struct Search<'a> {
    key: &'a [u8],
    is_inclusive: bool,
    /// The number of leading bytes that `key` shares with the last selected key.
    pub common_length: usize,
    /// Whether the last selected key equals `key`.
    pub is_exact: bool,
}

impl Search<'_> {
    /// Returns whether the key of `record` is selected. Its predecessor is the last selected key.
    #[inline(always)]
    fn select_record(&mut self, block: &[u8], record: &Record) -> bool {
        let shared_length = record.get_shared_length();
        if shared_length != self.common_length {
            // The record repeats the byte that put its predecessor below `key`, or raises an equal one.
            return shared_length > self.common_length;
        }
        self.select_suffix(record.get_suffix(block))
    }

    /// Returns whether the key that continues the common bytes with `suffix` is selected.
    #[inline(always)]
    fn select_suffix(&mut self, suffix: &[u8]) -> bool {
        let rest = &self.key[self.common_length..];
        let length = get_common_length(suffix, rest);
        let ordering = suffix.get(length).cmp(&rest.get(length));
        let is_selected = match ordering {
            Ordering::Equal => self.is_inclusive,
            ordering => ordering.is_lt(),
        };
        if is_selected {
            self.common_length += length;
            self.is_exact = ordering.is_eq();
        }
        is_selected
    }
}

/// A view of a verified block, which has at least one entry.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    bytes: &'a [u8],
    entry_count: usize,
    restarts_offset: usize,
}

impl<'a> Block<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let first_key_length = read_u16(bytes, FIRST_KEY_LENGTH_OFFSET);
        Self {
            bytes,
            entry_count: read_u16(bytes, ENTRY_COUNT_OFFSET).into(),
            restarts_offset: FIRST_KEY_OFFSET + usize::from(first_key_length),
        }
    }

    #[inline]
    pub fn get_group_count(self) -> usize {
        self.entry_count.div_ceil(GROUP_LENGTH)
    }

    /// Starts a search. Returns it with the groups in one of which its last key is, or `None` if it
    /// selects no key. Reads no record.
    #[inline]
    pub fn begin_search(
        self,
        key: &[u8],
        is_inclusive: bool,
    ) -> Option<(Search<'_>, Range<usize>)> {
        let mut search = Search {
            key,
            is_inclusive,
            common_length: 0,
            is_exact: false,
        };
        if !search.select_suffix(self.get_first_key()) {
            return None;
        }
        let prefix_length = read_u16(self.bytes, PREFIX_LENGTH_OFFSET).into();
        let restarts = &self.get_restarts()[1..];
        if search.common_length < prefix_length {
            return Some((search, restarts.len()..restarts.len() + 1));
        }
        let head = get_head(&key[prefix_length..]);
        let read_head = |restart: &[u8; RESTART_BYTES]| u32::from_le_bytes(read_array(restart, 0));
        let low = restarts.partition_point(|restart| read_head(restart) < head);
        let ties = (restarts[low..].iter()).take_while(|restart| read_head(restart) == head);
        Some((search, low..low + 1 + ties.count()))
    }

    /// Returns the group that has the last key of `search`, given the result of [`Self::begin_search`].
    #[inline]
    pub fn find_group(self, search: Search<'_>, groups: Range<usize>) -> usize {
        let (mut low, mut high) = (groups.start, groups.end - 1);
        while low < high {
            let middle = high - (high - low) / 2;
            match { search }.select_record(self.bytes, &self.read_first_record(middle)) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        low
    }

    /// Returns the last record that `search` selects, given the result of [`Self::find_group`].
    #[inline]
    pub fn find_last_record(self, search: &mut Search<'_>, group_index: usize) -> Record {
        let mut record = self.read_first_record(group_index);
        search.select_record(self.bytes, &record);
        for _ in 1..self.get_group_length(group_index) {
            let next = record.read_next(self.bytes);
            if !search.select_record(self.bytes, &next) {
                break;
            }
            record = next;
        }
        record
    }

    /// Returns how many records `search` selects in `group`, the result of [`Self::find_group`].
    #[inline]
    pub fn count_selected_records(self, mut search: Search<'_>, group: &Group) -> usize {
        let records = group.iter();
        (records.take_while(|record| search.select_record(self.bytes, record))).count()
    }

    /// Replaces the contents of `group`.
    #[inline]
    pub fn read_group(self, group_index: usize, group: &mut Group) {
        let mut record = self.get_group_predecessor(group_index);
        group.clear();
        for _ in 0..self.get_group_length(group_index) {
            record = record.read_next(self.bytes);
            group.push(record);
        }
    }

    /// Returns the records of those of `groups` that exist.
    #[inline]
    pub fn get_record_bytes(self, groups: Range<usize>) -> &'a [u8] {
        let get_offset = |group_index: usize| match self.get_restarts().get(group_index) {
            Some(restart) => self.get_records_offset() + usize::from(read_u16(restart, 4)),
            None => self.get_values_offset(),
        };
        &self.bytes[get_offset(groups.start)..get_offset(groups.end)]
    }

    #[inline]
    fn read_first_record(self, group_index: usize) -> Record {
        self.get_group_predecessor(group_index)
            .read_next(self.bytes)
    }

    #[inline]
    fn get_group_predecessor(self, group_index: usize) -> Record {
        let restart = &self.get_restarts()[group_index];
        Record::create_predecessor(
            u64::from_le_bytes(read_array(self.bytes, FIRST_VERSION_OFFSET)),
            self.get_records_offset() + usize::from(read_u16(restart, 4)),
            self.get_values_offset() + usize::from(read_u16(restart, 6)),
        )
    }

    #[inline]
    fn get_group_length(self, group_index: usize) -> usize {
        GROUP_LENGTH.min(self.entry_count - group_index * GROUP_LENGTH)
    }

    #[inline]
    pub fn get_first_key(self) -> &'a [u8] {
        &self.bytes[FIRST_KEY_OFFSET..self.restarts_offset]
    }

    #[inline]
    fn get_restarts(self) -> &'a [[u8; RESTART_BYTES]] {
        self.bytes[self.restarts_offset..self.get_records_offset()]
            .as_chunks()
            .0
    }

    #[inline]
    fn get_records_offset(self) -> usize {
        self.restarts_offset + self.get_group_count() * RESTART_BYTES
    }

    #[inline]
    fn get_values_offset(self) -> usize {
        read_u16(self.bytes, VALUES_OFFSET_OFFSET).into()
    }
}

/// Writes the key of the last of `records`, which start a group, to `key`, whose first
/// `valid_length` bytes are right already.
#[inline]
pub fn copy_key(block: &[u8], records: &[Record], key: &mut [u8], valid_length: usize) {
    let mut end = key.len();
    for record in records.iter().rev() {
        let start = record.get_shared_length();
        if start < end {
            key[start..end].copy_from_slice(&record.get_suffix(block)[..end - start]);
            end = start;
        }
        if end <= valid_length {
            return;
        }
    }
    key[..end].copy_from_slice(&block[FIRST_KEY_OFFSET..][..end]);
}
