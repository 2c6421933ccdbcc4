//! The payload of data and index extents: sorted entries with random access.
//!
//! ```text
//! block: entry_count: u16 | prefix_length: u16 | entries_length: u32
//!        | heads: [u32; entry_count] | entry offsets: [u16; entry_count] | entries
//! entry: key length, with a tombstone flag in bit 15 and an operand flag in bit 14: u16 | version: u64 | key | value
//! ```
//!
//! All keys of a block share their first `prefix_length` bytes. A head is the next four bytes of a
//! key as a big-endian number, padded with zeros, so a search reads an entry only to break a tie.
//! Keys are stored whole, so they are returned without a copy.

use std::ops::Range;

use waybill_entry::EntryValue;
use waybill_prefetch::{CACHE_LINE_BYTES, defer_prefetch};

use crate::extent::{self, PAGE_BYTES, read_array, read_u16};

const ENTRY_COUNT_OFFSET: usize = extent::HEADER_BYTES;
const PREFIX_LENGTH_OFFSET: usize = ENTRY_COUNT_OFFSET + 2;
const ENTRIES_LENGTH_OFFSET: usize = PREFIX_LENGTH_OFFSET + 2;
const HEADS_OFFSET: usize = ENTRIES_LENGTH_OFFSET + 4;
/// A head and an entry offset.
const SLOT_BYTES: usize = 6;
const ENTRY_HEADER_BYTES: usize = 10;
const TOMBSTONE_FLAG: u16 = 1 << 15;
const OPERAND_FLAG: u16 = 1 << 14;
const KEY_LENGTH_MASK: u16 = OPERAND_FLAG - 1;
/// About ten ledger events, the length of a typical scan.
const SCAN_PREFETCH_BYTES: usize = 1280;

/// A longer block takes no further entry, so a small row never shares a block with a huge one.
const MAX_SHARED_BLOCK_BYTES: usize = 32 * 1024;
/// A block grows by more pages rather than leave more than this fraction as padding.
const MAX_PADDING_DIVISOR: usize = 8;

const _: () = assert!(MAX_SHARED_BLOCK_BYTES <= u16::MAX as usize);
const _: () = assert!(crate::MAX_KEY_BYTES <= KEY_LENGTH_MASK as usize);

/// A key, its version, and its value.
pub type Entry<'a> = (&'a [u8], u64, EntryValue<&'a [u8]>);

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

/// Returns the key of the entry at `offset`.
#[inline]
fn read_key(entries: &[u8], offset: usize) -> &[u8] {
    let key_length = read_u16(entries, offset) & KEY_LENGTH_MASK;
    &entries[offset + ENTRY_HEADER_BYTES..][..key_length.into()]
}

/// The decoded header of an entry. It borrows nothing, so it can be stored beside its block.
#[derive(Clone, Debug)]
pub struct EntryHeader {
    pub version: u64,
    key: Range<usize>,
    value_end: EntryValue<usize>,
}

impl EntryHeader {
    /// Returns the entry, given the bytes of its block.
    #[inline]
    pub fn get_entry<'a>(&self, block: &'a [u8]) -> Entry<'a> {
        let value = self.value_end.map(|end| &block[self.key.end..end]);
        (&block[self.key.clone()], self.version, value)
    }
}

/// A view of a verified block, which has at least one entry.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    bytes: &'a [u8],
    entry_count: usize,
}

impl<'a> Block<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self {
            bytes,
            entry_count: read_u16(bytes, ENTRY_COUNT_OFFSET).into(),
        }
    }

    #[inline]
    pub fn get_entry_count(self) -> usize {
        self.entry_count
    }

    #[inline]
    pub fn get_entry_header(self, index: usize) -> EntryHeader {
        let start = self.get_entry_offset(index);
        let end = self.get_entry_boundary(index + 1);
        let flagged_length = read_u16(self.bytes, start);
        let key_start = start + ENTRY_HEADER_BYTES;
        EntryHeader {
            version: u64::from_le_bytes(read_array(self.bytes, start + 2)),
            key: key_start..key_start + usize::from(flagged_length & KEY_LENGTH_MASK),
            value_end: match flagged_length & !KEY_LENGTH_MASK {
                0 => EntryValue::Put(end),
                OPERAND_FLAG => EntryValue::Merge(end),
                _ => EntryValue::Delete,
            },
        }
    }

    /// Returns about ten entries that follow the first `entry_count`, or precede if `reverse`.
    #[inline]
    pub fn get_scan_bytes(self, entry_count: usize, reverse: bool) -> &'a [u8] {
        let offset = self.get_entry_boundary(entry_count);
        let end = self.bytes.len().min(offset + SCAN_PREFETCH_BYTES);
        match reverse {
            true => &self.bytes[offset.saturating_sub(SCAN_PREFETCH_BYTES)..offset],
            false => &self.bytes[offset..end],
        }
    }

    /// Defers the prefetch of the entry at `index`, if it has a typical length.
    #[inline]
    pub fn prefetch_entry(self, index: usize) {
        let entry = &self.bytes[self.get_entry_offset(index)..];
        defer_prefetch(&entry[..entry.len().min(4 * CACHE_LINE_BYTES)]);
    }

    /// Returns the indexes of the keys that their heads do not order relative to `key`. All earlier
    /// keys are below it, and all later ones above.
    pub fn find_ties(self, key: &[u8]) -> Range<usize> {
        let entries_offset = self.get_entries_offset();
        let prefix_length = read_u16(self.bytes, PREFIX_LENGTH_OFFSET).into();
        let prefix = &self.bytes[entries_offset + ENTRY_HEADER_BYTES..][..prefix_length];
        if get_common_length(key, prefix) < prefix_length {
            let index = if key < prefix { 0 } else { self.entry_count };
            return index..index;
        }

        let head = get_head(&key[prefix_length..]);
        let heads = &self.bytes[HEADS_OFFSET..].as_chunks().0[..self.entry_count];
        let low = heads.partition_point(|other| u32::from_le_bytes(*other) < head);
        let ties = heads[low..]
            .iter()
            .take_while(|other| **other == head.to_le_bytes());
        low..low + ties.count()
    }

    /// Returns the number of keys below `key`, counting `key` itself if `is_inclusive`, given the
    /// result of [`Self::find_ties`].
    pub fn count_in_ties(self, ties: Range<usize>, key: &[u8], is_inclusive: bool) -> usize {
        let (mut low, mut high) = (ties.start, ties.end);
        while low < high {
            let middle = low.midpoint(high);
            let ordering = read_key(self.bytes, self.get_entry_offset(middle)).cmp(key);
            if ordering.is_eq() {
                return middle + usize::from(is_inclusive);
            } else if ordering.is_lt() {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }

    /// Returns the offset at which the first `entry_count` entries end.
    #[inline]
    fn get_entry_boundary(self, entry_count: usize) -> usize {
        if entry_count < self.entry_count {
            return self.get_entry_offset(entry_count);
        }
        let entries_length = u32::from_le_bytes(read_array(self.bytes, ENTRIES_LENGTH_OFFSET));
        self.get_entries_offset() + entries_length as usize
    }

    #[inline]
    fn get_entries_offset(self) -> usize {
        HEADS_OFFSET + self.entry_count * SLOT_BYTES
    }

    #[inline]
    fn get_entry_offset(self, index: usize) -> usize {
        let offset = read_u16(self.bytes, HEADS_OFFSET + self.entry_count * 4 + index * 2);
        self.get_entries_offset() + usize::from(offset)
    }
}

/// Collects the entries of one block at a time.
#[derive(Debug, Default)]
pub struct BlockBuilder {
    offsets: Vec<u16>,
    entries: Vec<u8>,
}

impl BlockBuilder {
    pub fn get_entry_count(&self) -> usize {
        self.offsets.len()
    }

    /// Returns the length of the extent without padding.
    #[inline]
    pub fn get_length(&self) -> usize {
        HEADS_OFFSET + self.offsets.len() * SLOT_BYTES + self.entries.len()
    }

    #[inline]
    pub fn get_last_key(&self) -> Option<&[u8]> {
        Some(read_key(&self.entries, (*self.offsets.last()?).into()))
    }

    /// Returns whether an entry with `payload_length` bytes of key and value starts a new block.
    #[inline]
    pub fn is_full(&self, payload_length: usize) -> bool {
        let length = self.get_length();
        let padded_length = length.next_multiple_of(PAGE_BYTES);
        let grown_length = length + SLOT_BYTES + ENTRY_HEADER_BYTES + payload_length;
        length > MAX_SHARED_BLOCK_BYTES
            || (grown_length > padded_length
                && padded_length - length <= grown_length / MAX_PADDING_DIVISOR)
    }

    #[inline]
    pub fn add(&mut self, key: &[u8], version: u64, value: EntryValue<&[u8]>) {
        let offset = u16::try_from(self.entries.len()).expect("a full block takes no entry");
        self.offsets.push(offset);
        let flag = match value {
            EntryValue::Put(_) => 0,
            EntryValue::Merge(_) => OPERAND_FLAG,
            EntryValue::Delete => TOMBSTONE_FLAG,
        };
        self.entries
            .extend_from_slice(&(key.len() as u16 | flag).to_le_bytes());
        self.entries.extend_from_slice(&version.to_le_bytes());
        self.entries.extend_from_slice(key);
        self.entries
            .extend_from_slice(value.into_bytes().unwrap_or_default());
    }

    /// Appends the block to `output` and starts an empty one.
    pub fn drain_into(&mut self, output: &mut Vec<u8>) {
        let last_key = self.get_last_key().expect("a block has an entry");
        let prefix_length = get_common_length(read_key(&self.entries, 0), last_key);
        output.extend((self.offsets.len() as u16).to_le_bytes());
        output.extend((prefix_length as u16).to_le_bytes());
        output.extend((self.entries.len() as u32).to_le_bytes());
        output.extend(self.offsets.iter().flat_map(|&offset| {
            get_head(&read_key(&self.entries, offset.into())[prefix_length..]).to_le_bytes()
        }));
        output.extend(self.offsets.iter().flat_map(|offset| offset.to_le_bytes()));
        output.extend_from_slice(&self.entries);
        self.offsets.clear();
        self.entries.clear();
    }
}
