//! Keys and key ranges in the forms that lookups and scans need.

use std::cmp::Ordering;

use waybill_sstable::{HashedKey, KeyPrefix};

/// Returns the bytes of `key` after its complete prefix, if it has one.
pub(crate) fn get_suffix(key_prefix: KeyPrefix, key: &[u8]) -> Option<&[u8]> {
    Some(&key[key_prefix.get_complete_prefix(key)?.len()..])
}

/// Returns the first 16 bytes of `bytes`, padded with zeros, as a big-endian number. A lower abbreviation
/// implies lower bytes, so most comparisons with a stored abbreviation need not load the stored bytes.
#[inline]
pub(crate) fn abbreviate_key(bytes: &[u8]) -> u128 {
    let shift = 8 * (size_of::<u128>().saturating_sub(bytes.len()) as u32);
    if let Some(abbreviation) = bytes.first_chunk() {
        u128::from_be_bytes(*abbreviation)
    } else if let (Some(first), Some(last)) = (bytes.first_chunk(), bytes.last_chunk()) {
        // The two chunks agree where they overlap.
        u128::from(u64::from_be_bytes(*first)) << 64
            | u128::from(u64::from_be_bytes(*last)) << shift
    } else {
        let unpadded = bytes
            .iter()
            .fold(0, |abbreviation, &byte| abbreviation << 8 | u64::from(byte));
        u128::from(unpadded).unbounded_shl(shift)
    }
}

/// Bytes with their [abbreviation](abbreviate_key), ordered as the bytes are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AbbreviatedKey<'a> {
    pub abbreviation: u128,
    pub bytes: &'a [u8],
}

impl<'a> AbbreviatedKey<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let abbreviation = abbreviate_key(bytes);
        Self {
            abbreviation,
            bytes,
        }
    }

    /// Compares this with the bytes that have `abbreviation`, which `get_bytes` returns if they are needed.
    #[inline]
    pub fn compare<'b>(self, abbreviation: u128, get_bytes: impl FnOnce() -> &'b [u8]) -> Ordering {
        (self.abbreviation.cmp(&abbreviation)).then_with(|| self.bytes.cmp(get_bytes()))
    }
}

/// What a point lookup derives from its key once, for all layers.
pub(crate) struct LookupKey<'a> {
    pub hashed: HashedKey<'a>,
    pub abbreviated: AbbreviatedKey<'a>,
    pub suffix: Option<AbbreviatedKey<'a>>,
}

impl<'a> LookupKey<'a> {
    pub fn new(key_prefix: KeyPrefix, key: &'a [u8]) -> Self {
        Self {
            hashed: HashedKey::new(key),
            abbreviated: AbbreviatedKey::new(key),
            suffix: get_suffix(key_prefix, key).map(AbbreviatedKey::new),
        }
    }
}

/// The keys with `lower <= key < upper`. An `upper` of `None` is unbounded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRange<'a> {
    pub lower: &'a [u8],
    pub upper: Option<&'a [u8]>,
}

impl<'a> KeyRange<'a> {
    pub const ALL: KeyRange<'static> = KeyRange {
        lower: &[],
        upper: None,
    };

    pub fn get_bounds(&self) -> (&'a [u8], Option<&'a [u8]>) {
        (self.lower, self.upper)
    }

    pub fn is_empty(&self) -> bool {
        !self.ends_after(self.lower)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.upper.is_none_or(|upper| key < upper)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abbreviation_is_the_zero_padded_start_for_every_length() {
        let bytes: Vec<u8> = (0xe0..0xf4).collect();
        for length in 0..=bytes.len() {
            let padded = [&bytes[..length], &[0; 16]].concat();
            assert_eq!(
                abbreviate_key(&bytes[..length]).to_be_bytes(),
                padded[..16],
                "length={length}"
            );
        }
    }
}
