//! Checks the layout of a block, on which all other code relies.

use arrayvec::ArrayVec;

use super::record::ShortLengths;
use super::{Block, PREFIX_LENGTH_OFFSET, Record};
use crate::MAX_KEY_BYTES;
use crate::extent::{read_array, read_u16};
use crate::validation::{Validity, require};

/// A copy of this fixed length needs neither a call nor a branch on the length of a suffix.
const SHORT_SUFFIX_BYTES: usize = 48;
const SHORT_RECORD_BYTES: usize = ShortLengths::MAX_HEADER_BYTES + SHORT_SUFFIX_BYTES;

/// The buffer for one key.
pub type KeyBuffer = ArrayVec<u8, MAX_KEY_BYTES>;

impl Block<'_> {
    /// Checks the offsets, the lengths and the order of the keys, and calls `validate_record`, if there is
    /// one, for each record. Leaves the last key in `key`.
    pub fn validate(
        self,
        key: &mut KeyBuffer,
        validate_record: Option<&dyn Fn(&Record) -> Validity>,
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
            let (mut record_index, record_count) = (0, self.get_group_length(group_index));
            while record_index < record_count {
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
                append_key_bytes(key, suffix)?;
                record_index += 1;
                match validate_record {
                    Some(validate_record) => validate_record(&record)?,
                    None => {
                        let max_count = record_count - record_index;
                        record_index += self.skip_short_records(&mut record, max_count, key);
                    }
                }
            }
            (record_offset, value_offset) = record.get_end_offsets();
        }
        Ok(())
    }

    /// Moves `record`, whose key is `key`, over up to `max_count` records of its group, while they are
    /// valid and have short suffixes. Returns their number. `record` then has only its end offsets.
    #[inline(never)]
    fn skip_short_records(
        self,
        record: &mut Record,
        max_count: usize,
        key: &mut KeyBuffer,
    ) -> usize {
        let (mut record_offset, mut value_offset) = record.get_end_offsets();
        let (values_offset, mut count) = (self.get_values_offset(), 0);
        while count < max_count
            && let Some(bytes) = self.bytes[record_offset..].first_chunk::<SHORT_RECORD_BYTES>()
            && let Some(lengths) = ShortLengths::from_header(read_array(bytes, 0))
        {
            let suffix = read_array::<SHORT_SUFFIX_BYTES>(bytes, lengths.header_length);
            let record_end = record_offset + lengths.header_length + lengths.suffix_length;
            let value_end = value_offset + lengths.value_length;
            let is_valid = (1..=SHORT_SUFFIX_BYTES).contains(&lengths.suffix_length)
                && record_end <= values_offset
                && value_end <= self.bytes.len()
                && lengths.shared_length <= key.len()
                && (key.get(lengths.shared_length)).is_none_or(|&byte| byte < suffix[0]);
            if !is_valid {
                break;
            }
            key.truncate(lengths.shared_length);
            (key.try_extend_from_slice(&suffix)).expect("a short record has a short key");
            key.truncate(lengths.shared_length + lengths.suffix_length);
            (record_offset, value_offset, count) = (record_end, value_end, count + 1);
        }
        *record = Record::create_predecessor(0, record_offset, value_offset);
        count
    }
}

#[inline]
fn append_key_bytes(key: &mut KeyBuffer, bytes: &[u8]) -> Validity {
    key.try_extend_from_slice(bytes)
        .map_err(|_| "a key is too long")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use waybill_entry::EntryValue;

    use super::*;
    use crate::block::BlockBuilder;
    use crate::extent::HEADER_BYTES;

    fn generate_block(rng: &mut SmallRng) -> Vec<u8> {
        let max_key_length = [3, 20, 60, 300][rng.random_range(0..4)];
        let generate_key = |_| {
            let length = rng.random_range(0..=max_key_length);
            Vec::from_iter((0..length).map(|_| rng.random_range(0..3)))
        };
        let keys = BTreeSet::from_iter((0..20).map(generate_key));
        let (mut builder, mut bytes) = (BlockBuilder::default(), vec![0; HEADER_BYTES]);
        for key in keys {
            let value = EntryValue::Put(&[7; 9][..rng.random_range(0..10)]);
            let version = rng.random::<u64>() >> rng.random_range(0..64);
            builder.try_add(&key, version, value.into(), usize::MAX);
        }
        builder.drain_into(&mut bytes);
        bytes
    }

    #[test]
    fn skipping_short_records_changes_no_verdict() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..40 {
            let bytes = generate_block(&mut rng);
            let block = Block::new(&bytes);
            assert_eq!(block.validate(&mut KeyBuffer::new(), None), Ok(()));
            for bit_index in 8 * block.get_records_offset()..8 * block.get_values_offset() {
                let mut bytes = bytes.clone();
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                let validate_block = |validate_record| {
                    let mut key = KeyBuffer::new();
                    (Block::new(&bytes).validate(&mut key, validate_record)).map(|()| key)
                };
                assert_eq!(validate_block(None), validate_block(Some(&|_| Ok(()))));
            }
        }
    }
}
