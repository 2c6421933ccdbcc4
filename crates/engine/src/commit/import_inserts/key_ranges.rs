//! Bounds the keys that an import writes, in memory that does not grow with its rows.
//!
//! An import has one range, from its lowest to its highest key, for each table and each granted prefix.
//! So the imports of users with disjoint prefixes do not conflict.

use std::collections::BTreeMap;

use waybill_store::TableId;
use xxhash_rust::xxh3::xxh3_64;

/// Both ends are inclusive.
#[derive(Debug)]
struct KeyBounds {
    lowest_key: Vec<u8>,
    highest_key: Vec<u8>,
}

/// One range for each table and each prefix of a grant. All keys of a range start with that prefix, so
/// the ranges of users with disjoint grants do not overlap, however their prefixes interleave.
#[derive(Debug, Default)]
pub(super) struct KeyRanges {
    /// By table and hash of the prefix. A collision only widens a range.
    ranges: BTreeMap<(TableId, u64), KeyBounds>,
}

impl KeyRanges {
    /// `grant_prefix` is that of the grant that allows the write of `key`. It is empty for a role.
    #[inline]
    pub fn add_key(&mut self, table: TableId, grant_prefix: &[u8], key: &[u8]) {
        self.extend_range((table, xxh3_64(grant_prefix)), key, key);
    }

    pub fn add_ranges(&mut self, other: &Self) {
        for (&range_id, bounds) in &other.ranges {
            self.extend_range(range_id, &bounds.lowest_key, &bounds.highest_key);
        }
    }

    fn extend_range(&mut self, range_id: (TableId, u64), lowest_key: &[u8], highest_key: &[u8]) {
        let bounds = self.ranges.entry(range_id).or_insert_with(|| KeyBounds {
            lowest_key: lowest_key.into(),
            highest_key: highest_key.into(),
        });
        if *lowest_key < *bounds.lowest_key {
            lowest_key.clone_into(&mut bounds.lowest_key);
        }
        if *highest_key > *bounds.highest_key {
            highest_key.clone_into(&mut bounds.highest_key);
        }
    }

    /// Returns a table in which `self` and `other` may have a key in common.
    pub fn find_overlapping_table(&self, other: &Self) -> Option<TableId> {
        self.ranges.iter().find_map(|(&(table, _), bounds)| {
            let mut candidates = other.ranges.range((table, 0)..=(table, u64::MAX));
            let has_overlap = candidates.any(|(_, candidate)| {
                candidate.lowest_key <= bounds.highest_key
                    && bounds.lowest_key <= candidate.highest_key
            });
            has_overlap.then_some(table)
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        let get_range_bytes = |bounds: &KeyBounds| {
            size_of::<KeyBounds>() + bounds.lowest_key.capacity() + bounds.highest_key.capacity()
        };
        self.ranges.values().map(get_range_bytes).sum()
    }
}
