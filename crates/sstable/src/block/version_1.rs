//! Converts the blocks of format version 1 as they are read, so that there is only one read path.
//!
//! ```text
//! block: entry_count: u16 | prefix_length: u16 | entries_length: u32
//!        | heads: [u32; entry_count] | entry offsets: [u16; entry_count] | entries
//! entry: key length, with a tombstone flag in bit 15: u16 | version: u64 | key | value
//! ```

use waybill_entry::EntryValue;

use super::BlockBuilder;
use crate::MAX_KEY_BYTES;
use crate::extent::{self, read_array, read_u16};
use crate::validation::{Validity, require};

const ENTRY_COUNT_OFFSET: usize = extent::HEADER_BYTES;
const ENTRIES_LENGTH_OFFSET: usize = ENTRY_COUNT_OFFSET + 4;
const HEADS_OFFSET: usize = ENTRIES_LENGTH_OFFSET + 4;
const ENTRY_HEADER_BYTES: usize = 10;
const TOMBSTONE_FLAG: u16 = 1 << 15;

/// Returns the header of the verified extent `bytes`, and then its block in the current format.
pub fn convert_block(bytes: &[u8]) -> Validity<Vec<u8>> {
    const INVALID_LENGTH: &str = "an entry has an invalid offset or length";
    let entry_count = usize::from(read_u16(bytes, ENTRY_COUNT_OFFSET));
    let entries_length = u32::from_le_bytes(read_array(bytes, ENTRIES_LENGTH_OFFSET)) as usize;
    let (offsets, entries) = (bytes
        .get(HEADS_OFFSET + 4 * entry_count..)
        .filter(|_| entry_count > 0))
    .and_then(|rest| rest.split_at_checked(2 * entry_count))
    .ok_or("its entry count is invalid")?;
    let get_offset = |index| match index < entry_count {
        true => read_u16(offsets, 2 * index).into(),
        false => entries_length,
    };
    let mut block = BlockBuilder::with_capacity(bytes.len());
    for index in 0..entry_count {
        let entry = (entries.get(get_offset(index)..get_offset(index + 1)))
            .filter(|entry| entry.len() >= ENTRY_HEADER_BYTES)
            .ok_or(INVALID_LENGTH)?;
        let flagged_length = read_u16(entry, 0);
        let key_length = (flagged_length & !TOMBSTONE_FLAG).into();
        let (key, value) = entry[ENTRY_HEADER_BYTES..]
            .split_at_checked(key_length)
            .ok_or(INVALID_LENGTH)?;
        require(
            key_length <= MAX_KEY_BYTES && block.can_address_entry(),
            INVALID_LENGTH,
        )?;
        require(
            index == 0 || block.get_last_key() < key,
            "its keys are not in ascending order",
        )?;
        let value = (flagged_length & TOMBSTONE_FLAG == 0).then_some(value);
        let version = u64::from_le_bytes(read_array(entry, 2));
        block.try_add(key, version, EntryValue::from(value).into(), entry_count);
    }
    let mut converted = Vec::with_capacity(block.get_length());
    converted.extend_from_slice(&bytes[..extent::HEADER_BYTES]);
    block.drain_into(&mut converted);
    Ok(converted)
}
