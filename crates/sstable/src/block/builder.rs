//! Encodes blocks, and decides where they end.

use super::record::{PackedValue, append_record};
use super::{FIRST_KEY_OFFSET, GROUP_LENGTH, RESTART_BYTES, get_common_length, get_head};
use crate::MAX_KEY_BYTES;
use crate::extent::PAGE_BYTES;

/// A longer block takes no further entry, so a small row never shares a block with a huge one.
const MAX_SHARED_BLOCK_BYTES: usize = 32 * 1024;
/// A block grows by more pages rather than leave more than this fraction as padding.
const MAX_PADDING_DIVISOR: usize = 8;

// All records of a block have 16-bit offsets, also if it has been converted from version 1.
const _: () = assert!(MAX_SHARED_BLOCK_BYTES * 3 / 2 + 2 * MAX_KEY_BYTES < u16::MAX as usize);

/// The start of a group.
#[derive(Debug)]
struct Restart {
    /// The number of leading bytes that the key shares with the first key of the block.
    shared_length: usize,
    /// The head of the bytes that follow them.
    suffix_head: u32,
    record_offset: u16,
    value_offset: u16,
}

/// Collects the entries of one block at a time.
#[derive(Debug, Default)]
pub struct BlockBuilder {
    entry_count: usize,
    first_key: Vec<u8>,
    first_version: u64,
    last_key: Vec<u8>,
    last_version: u64,
    restarts: Vec<Restart>,
    records: Vec<u8>,
    values: Vec<u8>,
}

impl BlockBuilder {
    /// Creates a builder whose buffers need not grow for a block of `length`.
    pub fn with_capacity(length: usize) -> Self {
        Self {
            records: Vec::with_capacity(length),
            values: Vec::with_capacity(length),
            ..Self::default()
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the length of the extent without padding.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.get_values_offset() + self.values.len()
    }

    /// Returns whether the offsets of the block would stay within 16 bits with any further entry.
    pub fn can_address_entry(&self) -> bool {
        self.get_values_offset() + MAX_KEY_BYTES * 3 / 2 < u16::MAX.into()
    }

    /// Returns the last key that was added, to this block or to the previous one.
    #[inline]
    pub fn get_last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Appends an entry, unless it belongs in a new block and this one has `min_entry_count` entries.
    /// Returns whether it did.
    #[inline]
    pub fn try_add(
        &mut self,
        key: &[u8],
        version: u64,
        value: PackedValue<'_>,
        min_entry_count: usize,
    ) -> bool {
        if self.entry_count == 0 {
            key.clone_into(&mut self.first_key);
            self.first_version = version;
        }
        let (length, record_offset) = (self.get_length(), self.records.len());
        let starts_group = self.entry_count.is_multiple_of(GROUP_LENGTH);
        let (base_key, base_version) = match starts_group {
            true => (&self.first_key, self.first_version),
            false => (&self.last_key, self.last_version),
        };
        let shared_length = get_common_length(base_key, key);
        let (suffix, versions) = (&key[shared_length..], [base_version, version]);
        append_record(&mut self.records, shared_length, suffix, versions, value);

        let value = value.value.into_bytes().unwrap_or_default();
        let grown_length = self.get_values_offset()
            + usize::from(starts_group) * RESTART_BYTES
            + self.values.len()
            + value.len();
        if self.entry_count >= min_entry_count && is_full(length, grown_length) {
            self.records.truncate(record_offset);
            return false;
        }
        if starts_group {
            self.restarts.push(Restart {
                shared_length,
                suffix_head: get_head(suffix),
                record_offset: convert_offset(record_offset),
                value_offset: convert_offset(self.values.len()),
            });
        }
        self.values.extend_from_slice(value);
        key.clone_into(&mut self.last_key);
        self.last_version = version;
        self.entry_count += 1;
        true
    }

    /// Appends the block, which has an entry, to `output` and starts an empty one.
    pub fn drain_into(&mut self, output: &mut Vec<u8>) {
        let prefix_length = get_common_length(&self.first_key, &self.last_key);
        let values_offset = self.get_values_offset();
        for field in [
            self.entry_count,
            prefix_length,
            values_offset,
            self.first_key.len(),
        ] {
            output.extend(convert_offset(field).to_le_bytes());
        }
        output.extend(self.first_version.to_le_bytes());
        output.extend_from_slice(&self.first_key);
        for restart in self.restarts.drain(..) {
            let shared = &self.first_key[prefix_length..restart.shared_length];
            let suffix_bits = restart.suffix_head.unbounded_shr(8 * shared.len() as u32);
            output.extend((get_head(shared) | suffix_bits).to_le_bytes());
            output.extend(restart.record_offset.to_le_bytes());
            output.extend(restart.value_offset.to_le_bytes());
        }
        output.append(&mut self.records);
        output.append(&mut self.values);
        self.entry_count = 0;
    }

    #[inline]
    fn get_values_offset(&self) -> usize {
        let restarts_offset = FIRST_KEY_OFFSET + self.first_key.len();
        restarts_offset + self.restarts.len() * RESTART_BYTES + self.records.len()
    }
}

/// Returns whether a block of `length` ends rather than grow to `grown_length`.
#[inline]
fn is_full(length: usize, grown_length: usize) -> bool {
    let padded_length = length.next_multiple_of(PAGE_BYTES);
    length > MAX_SHARED_BLOCK_BYTES
        || (grown_length > padded_length
            && padded_length - length <= grown_length / MAX_PADDING_DIVISOR)
}

#[inline]
fn convert_offset(offset: usize) -> u16 {
    u16::try_from(offset).expect("MAX_SHARED_BLOCK_BYTES bounds the offsets of a block")
}
