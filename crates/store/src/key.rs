//! Keys and key ranges in the forms that lookups and scans need.

use waybill_sstable::{HashedKey, KeyPrefix};

/// Returns the bytes of `key` after its complete prefix, if it has one.
pub(crate) fn get_suffix(key_prefix: KeyPrefix, key: &[u8]) -> Option<&[u8]> {
    Some(&key[key_prefix.get_complete_prefix(key)?.len()..])
}

/// What a point lookup derives from its key once, for all layers.
pub(crate) struct LookupKey<'a> {
    pub hashed: HashedKey<'a>,
    pub suffix: Option<&'a [u8]>,
}

impl<'a> LookupKey<'a> {
    pub fn new(key_prefix: KeyPrefix, key: &'a [u8]) -> Self {
        Self {
            hashed: HashedKey::new(key),
            suffix: get_suffix(key_prefix, key),
        }
    }
}

/// The keys with `lower <= key < upper`. An `upper` of `None` is unbounded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyRange<'a> {
    pub lower: &'a [u8],
    pub upper: Option<&'a [u8]>,
}

impl KeyRange<'_> {
    pub const ALL: KeyRange<'static> = KeyRange {
        lower: &[],
        upper: None,
    };

    pub fn is_empty(&self) -> bool {
        !self.ends_after(self.lower)
    }

    pub fn ends_after(&self, key: &[u8]) -> bool {
        self.upper.is_none_or(|upper| key < upper)
    }
}
