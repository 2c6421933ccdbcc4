//! Checks the layout of a block, on which all other code relies.

use arrayvec::ArrayVec;

use super::{Block, PREFIX_LENGTH_OFFSET, Record};
use crate::MAX_KEY_BYTES;
use crate::extent::read_u16;
use crate::validation::{Validity, require};

const SHORT_SUFFIX_BYTES: usize = 48;

/// The buffer for one key.
pub type KeyBuffer = ArrayVec<u8, MAX_KEY_BYTES>;

impl Block<'_> {
    /// Checks the offsets, the lengths and the order of the keys, and calls `validate_record` for
    /// each record. Leaves the last key in `key`.
    #[inline]
    pub fn validate(
        self,
        key: &mut KeyBuffer,
        mut validate_record: impl FnMut(&Record) -> Validity,
    ) -> Validity {
        let (mut record_offset, mut value_offset) =
            (self.get_records_offset(), self.get_values_offset());
        require(
            self.entry_count > 0 && (record_offset..=self.bytes.len()).contains(&value_offset),
            "its header has an invalid count or offset",
        )?;
        let (first_key, record_bytes) = (self.get_first_key(), &self.bytes[..value_offset]);
        let prefix_length = read_u16(self.bytes, PREFIX_LENGTH_OFFSET).into();
        require(
            first_key.len() >= prefix_length,
            "its prefix is longer than its first key",
        )?;
        for group_index in 0..self.get_group_count() {
            let mut record = self.get_group_predecessor(group_index);
            require(
                record.get_end_offsets() == (record_offset, value_offset),
                "a restart has an invalid offset",
            )?;
            for record_index in 0..self.get_group_length(group_index) {
                record = record
                    .try_read_next(record_bytes)
                    .ok_or("a record has an invalid length or kind")?;
                require(
                    record.get_value_range().end <= self.bytes.len(),
                    "a value ends outside the block",
                )?;
                let (shared_length, suffix) =
                    (record.get_shared_length(), record.get_suffix(self.bytes));
                let base_key = if record_index == 0 {
                    first_key
                } else {
                    &key[..]
                };
                let is_ordered = match (group_index, record_index) {
                    (0, 0) => shared_length == first_key.len() && suffix.is_empty(),
                    _ => {
                        shared_length <= base_key.len()
                            && base_key.get(shared_length) < suffix.first()
                    }
                };
                require(is_ordered, "its keys are not in ascending order")?;
                if record_index == 0 {
                    let shared = &first_key[..shared_length];
                    let previous = key.split_at(shared_length.min(key.len()));
                    require(
                        group_index == 0 || previous < (shared, suffix),
                        "its groups are not in ascending order",
                    )?;
                    key.clear();
                    append_key_bytes(key, shared)?;
                }
                key.truncate(shared_length);
                // A copy of a fixed length needs neither a call nor a branch on the length.
                let padded_suffix = self.bytes[record.get_end_offsets().0 - suffix.len()..]
                    .first_chunk::<SHORT_SUFFIX_BYTES>()
                    .filter(|_| suffix.len() <= SHORT_SUFFIX_BYTES);
                match padded_suffix.map(|bytes| key.try_extend_from_slice(bytes)) {
                    Some(Ok(())) => key.truncate(shared_length + suffix.len()),
                    _ => append_key_bytes(key, suffix)?,
                }
                validate_record(&record)?;
            }
            (record_offset, value_offset) = record.get_end_offsets();
        }
        Ok(())
    }
}

#[inline]
fn append_key_bytes(key: &mut KeyBuffer, bytes: &[u8]) -> Validity {
    key.try_extend_from_slice(bytes)
        .map_err(|_| "a key is too long")
}
