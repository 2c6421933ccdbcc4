//! The part of an entry that a search reads: all but the bytes of its value.
//!
//! ```text
//! short: flags: 3 bits | version_length: 3 bits | value_length: 10 bits | shared_length: u8
//!        | suffix_length: u8 | version step: [u8; version_length] | suffix
//! long:  LONG_FLAGS: 3 bits | flags: 5 bits | value_length: u32 | shared_length: u16
//!        | suffix_length: u16 | version step: u64 | suffix
//! ```
//!
//! The key and the version are relative to the record's predecessor. The key has its first
//! `shared_length` bytes, and no more, and then `suffix`. The version is 1 above it, plus the
//! zigzag-encoded step, so consecutive versions take no byte.
//!
//! One load gives the length of a short record, which makes it much faster to skip than varints.

use std::ops::Range;

use waybill_entry::EntryValue;

use crate::MAX_VALUE_BYTES;
use crate::extent::{read_array, read_u16};

const OPERAND_FLAG: u8 = 1;
const COMPRESSED_FLAG: u8 = 2;
const TOMBSTONE_FLAG: u8 = 4;
/// A combination that no entry has.
const LONG_FLAGS: u8 = OPERAND_FLAG | COMPRESSED_FLAG | TOMBSTONE_FLAG;
const SHORT_HEADER_BYTES: usize = 4;
const LONG_HEADER_BYTES: usize = 17;
const MAX_SHORT_VALUE_BYTES: usize = (1 << 10) - 1;

/// A value as a block stores it.
#[derive(Clone, Copy, Debug)]
pub struct PackedValue<'a> {
    pub value: EntryValue<&'a [u8]>,
    pub is_compressed: bool,
}

impl<'a> From<EntryValue<&'a [u8]>> for PackedValue<'a> {
    #[inline]
    fn from(value: EntryValue<&'a [u8]>) -> Self {
        Self {
            value,
            is_compressed: false,
        }
    }
}

/// The lengths in the header of a short record.
pub struct ShortLengths {
    /// Includes the version step.
    pub header_length: usize,
    pub shared_length: usize,
    pub suffix_length: usize,
    pub value_length: usize,
}

impl ShortLengths {
    pub const MAX_HEADER_BYTES: usize = SHORT_HEADER_BYTES + 7;

    /// Returns `None` unless `header` is that of a short record with valid flags.
    #[inline(always)]
    pub fn from_header(header: [u8; SHORT_HEADER_BYTES]) -> Option<Self> {
        let [first_byte, _, shared_length, suffix_length] = header;
        (first_byte & LONG_FLAGS <= TOMBSTONE_FLAG).then(|| Self {
            header_length: SHORT_HEADER_BYTES + usize::from(first_byte >> 3 & 7),
            shared_length: shared_length.into(),
            suffix_length: suffix_length.into(),
            value_length: u32::from_le_bytes(header) as usize >> 6 & MAX_SHORT_VALUE_BYTES,
        })
    }
}

/// A decoded record. It borrows nothing, so it can be stored beside its block.
#[derive(Clone, Copy, Debug)]
pub struct Record {
    pub version: u64,
    flags: u8,
    shared_length: u16,
    suffix_start: u16,
    suffix_end: u16,
    value_start: u32,
    value_end: u32,
}

impl Record {
    /// Returns the predecessor of a record that is at `record_offset`, with its value at `value_offset`.
    #[inline]
    pub fn create_predecessor(version: u64, record_offset: usize, value_offset: usize) -> Self {
        Self {
            version,
            flags: 0,
            shared_length: 0,
            suffix_start: record_offset as u16,
            suffix_end: record_offset as u16,
            value_start: value_offset as u32,
            value_end: value_offset as u32,
        }
    }

    /// As [`Self::read_next`], for an unverified record that must end within `block`, which is
    /// shorter than 64 KiB.
    #[inline(always)]
    pub fn try_read_next(&self, block: &[u8]) -> Option<Self> {
        let bytes = block.get(self.suffix_end.into()..)?;
        let &[first_byte, _, _, suffix_length] = bytes.first_chunk()?;
        let length = if first_byte & LONG_FLAGS == LONG_FLAGS {
            let header = bytes.get(..LONG_HEADER_BYTES)?;
            if u32::from_le_bytes(read_array(header, 1)) as usize > MAX_VALUE_BYTES {
                return None;
            }
            LONG_HEADER_BYTES + usize::from(read_u16(header, 7))
        } else {
            SHORT_HEADER_BYTES + usize::from(first_byte >> 3 & 7) + usize::from(suffix_length)
        };
        if length > bytes.len() {
            return None;
        }
        let next = self.read_next(block);
        (next.flags <= TOMBSTONE_FLAG).then_some(next)
    }

    /// Returns the offsets of the next record and of its value.
    #[inline]
    pub fn get_end_offsets(&self) -> (usize, usize) {
        (self.suffix_end.into(), self.value_end as usize)
    }

    /// Decodes the record that follows this one in `block`.
    #[inline(always)]
    pub fn read_next(&self, block: &[u8]) -> Self {
        let offset = usize::from(self.suffix_end);
        let header = u32::from_le_bytes(read_array(block, offset));
        let [first_byte, _, shared_length, suffix_length] = header.to_le_bytes();
        if first_byte & LONG_FLAGS == LONG_FLAGS {
            return self.create_successor(
                first_byte >> 3,
                u32::from_le_bytes(read_array(block, offset + 1)),
                [read_u16(block, offset + 5), read_u16(block, offset + 7)],
                u64::from_le_bytes(read_array(block, offset + 9)),
                offset + LONG_HEADER_BYTES,
            );
        }
        let version_length = usize::from(first_byte >> 3 & 7);
        let suffix_start = offset + SHORT_HEADER_BYTES + version_length;
        // This load ends with the step, so it stays inside the block.
        let word = u64::from_le_bytes(read_array(block, suffix_start - 8));
        self.create_successor(
            first_byte & LONG_FLAGS,
            header >> 6 & MAX_SHORT_VALUE_BYTES as u32,
            [shared_length.into(), suffix_length.into()],
            word >> 1 >> (63 - 8 * version_length),
            suffix_start,
        )
    }

    #[inline(always)]
    fn create_successor(
        &self,
        flags: u8,
        value_length: u32,
        [shared_length, suffix_length]: [u16; 2],
        zigzag_step: u64,
        suffix_start: usize,
    ) -> Self {
        let step = zigzag_step >> 1 ^ (zigzag_step & 1).wrapping_neg();
        Self {
            version: self.version.wrapping_add(1).wrapping_add(step),
            flags,
            shared_length,
            suffix_start: suffix_start as u16,
            suffix_end: suffix_start as u16 + suffix_length,
            value_start: self.value_end,
            value_end: self.value_end + value_length,
        }
    }

    #[inline]
    pub fn get_kind(&self) -> EntryValue<()> {
        match self.flags & !COMPRESSED_FLAG {
            0 => EntryValue::Put(()),
            OPERAND_FLAG => EntryValue::Merge(()),
            _ => EntryValue::Delete,
        }
    }

    #[inline]
    pub fn is_compressed(&self) -> bool {
        self.flags & COMPRESSED_FLAG != 0
    }

    #[inline]
    pub fn get_shared_length(&self) -> usize {
        self.shared_length.into()
    }

    #[inline]
    pub fn get_key_length(&self) -> usize {
        usize::from(self.shared_length + (self.suffix_end - self.suffix_start))
    }

    #[inline]
    pub fn get_suffix<'a>(&self, block: &'a [u8]) -> &'a [u8] {
        &block[self.suffix_start.into()..self.suffix_end.into()]
    }

    /// Returns the offsets of the value in the block.
    #[inline]
    pub fn get_value_range(&self) -> Range<usize> {
        self.value_start as usize..self.value_end as usize
    }
}

#[inline]
pub fn append_record(
    output: &mut Vec<u8>,
    shared_length: usize,
    suffix: &[u8],
    [previous_version, version]: [u64; 2],
    value: PackedValue<'_>,
) {
    let (kind_flag, value_length) = match value.value {
        EntryValue::Put(row) => (0, row.len()),
        EntryValue::Merge(operand) => (OPERAND_FLAG, operand.len()),
        EntryValue::Delete => (TOMBSTONE_FLAG, 0),
    };
    let flags = kind_flag | (u8::from(value.is_compressed) * COMPRESSED_FLAG);
    let step = version.wrapping_sub(previous_version).wrapping_sub(1);
    let zigzag_step = step << 1 ^ (step >> 63).wrapping_neg();
    let version_length = 8 - zigzag_step.leading_zeros() as usize / 8;
    if version_length < 8
        && value_length <= MAX_SHORT_VALUE_BYTES
        && shared_length.max(suffix.len()) <= u8::MAX.into()
    {
        let header = usize::from(flags)
            | version_length << 3
            | value_length << 6
            | shared_length << 16
            | suffix.len() << 24;
        let end = output.len() + SHORT_HEADER_BYTES + version_length;
        output.extend_from_slice(&(header as u128 | u128::from(zigzag_step) << 32).to_le_bytes());
        output.truncate(end);
    } else {
        output.push(LONG_FLAGS | flags << 3);
        output.extend((value_length as u32).to_le_bytes());
        output.extend((shared_length as u16).to_le_bytes());
        output.extend((suffix.len() as u16).to_le_bytes());
        output.extend(zigzag_step.to_le_bytes());
    }
    output.extend_from_slice(suffix);
}
