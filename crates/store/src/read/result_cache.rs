//! The encoded results of hot lookups and prefix scans, shared by all views of a store.
//!
//! An entry has the sequence number of the view that computed it. It is also the result in another
//! view, older or newer, if the [stamp](crate::read::prefix_versions) of its prefix is at most both numbers.
//! The writer therefore never touches an entry.
//!
//! A query hashes to one set, which has its own lock and a fixed share of the memory.

use parking_lot::Mutex;
use waybill_prefetch::interleave::yield_after_prefetch;
use waybill_prefetch::{CACHE_LINE_BYTES, defer_prefetch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::read::prefix_versions::{PrefixId, PrefixVersions};
use crate::{SequenceNumber, TableId, View};

/// The limit on the length of a result together with its query.
pub const MAX_CACHED_RESULT_BYTES: usize = 4096;
const WAY_COUNT: usize = 8;
/// A query is admitted if it is among this many that its set has refused last.
const REFUSED_TAG_COUNT: usize = 16;
/// The total length of the entries of a set.
const MAX_SET_ENTRY_BYTES: usize = 6144;
/// The memory of a full set, with its stamps and the rounding of its allocations.
const SET_BUDGET_BYTES: u64 = 7680;
const MIN_STAMPS_PER_SET: usize = 24;
/// An entry without further hits outlasts this many queries that compete for its way.
const MAX_USE_COUNT: u8 = 7;

/// Identifies a query whose rows all have one prefix.
pub struct ResultKey<'a> {
    prefix: PrefixId,
    hash: u64,
    /// The table, the caller's variant, the kind of query and the lengths of the bounds.
    header: [u8; 16],
    lower: &'a [u8],
    upper: &'a [u8],
}

#[derive(Clone, Copy)]
enum QueryKind {
    Lookup,
    BoundedScan,
    UnboundedScan,
}

impl<'a> ResultKey<'a> {
    #[inline]
    fn new(prefix: PrefixId, kind: QueryKind, variant: u16, bounds: [&'a [u8]; 2]) -> Self {
        let [lower, upper] = bounds;
        let query = u64::from(prefix.table) << 32 | u64::from(variant) << 16 | kind as u64;
        let lengths = (lower.len() as u64) << 32 | upper.len() as u64;
        Self {
            prefix,
            hash: xxh3_64_with_seed(upper, xxh3_64_with_seed(lower, query)),
            header: (u128::from(query) << 64 | u128::from(lengths)).to_le_bytes(),
            lower,
            upper,
        }
    }

    /// Never 0, which marks an empty way. The high bits of the hash select the set.
    #[inline]
    fn get_tag(&self) -> u16 {
        (self.hash as u16).max(1)
    }

    /// Returns the result in `entry` if that belongs to this query.
    #[inline]
    fn strip_from<'e>(&self, entry: &'e [u8]) -> Option<&'e [u8]> {
        let bounds = entry.strip_prefix(&self.header)?;
        let (bounds, result) = bounds.split_at(self.lower.len() + self.upper.len());
        let (lower, upper) = bounds.split_at(self.lower.len());
        (lower == self.lower && (upper.is_empty() || upper == self.upper)).then_some(result)
    }
}

/// What [`View::find_result`] has found.
pub enum CacheOutcome<T> {
    /// The result of the query in this view, as the caller has consumed it.
    Hit(T),
    /// A miss of a frequent query. The caller should pass its result to [`View::store_result`].
    Admitted,
    /// A miss of a query that is too rare to cache.
    Refused,
}

#[derive(Default)]
struct Entry {
    sequence: SequenceNumber,
    /// The header and the bounds of the query, and its result.
    bytes: Box<[u8]>,
}

/// A miss reads only the fields before `entries`, which fit in the cache line of the lock.
#[derive(Default)]
#[repr(C)]
struct Ways {
    tags: [u16; WAY_COUNT],
    use_counts: [u8; WAY_COUNT],
    /// Newest first.
    refused_tags: [u16; REFUSED_TAG_COUNT],
    entries: [Entry; WAY_COUNT],
}

impl Ways {
    #[inline]
    fn find_way(&self, tag: u16) -> Option<usize> {
        self.tags.iter().position(|&other| other == tag)
    }

    /// Counts a request for a query that has no way. Returns whether it may replace another.
    #[inline]
    fn admit_tag(&mut self, tag: u16) -> bool {
        if !self.refused_tags.contains(&tag) {
            self.refused_tags.copy_within(..REFUSED_TAG_COUNT - 1, 1);
            self.refused_tags[0] = tag;
            return false;
        }
        let has_unused_way = self.use_counts.contains(&0);
        if !has_unused_way {
            self.use_counts.iter_mut().for_each(|count| *count -= 1);
        }
        has_unused_way
    }

    /// Stores the concatenation of `parts`, and evicts the least used other entries until it fits.
    fn insert_entry(&mut self, tag: u16, sequence: SequenceNumber, parts: &[&[u8]]) {
        let index = self.find_way(tag).unwrap_or_else(|| {
            let get_priority = |&index: &usize| (self.use_counts[index], self.tags[index] != 0);
            let index = (0..WAY_COUNT).min_by_key(get_priority);
            let index = index.expect("a set has ways");
            (self.tags[index], self.use_counts[index]) = (tag, 1);
            index
        });
        let entry = &mut self.entries[index];
        entry.sequence = sequence;
        // A newer result often has the same length. Another thread may own the old allocation.
        if entry.bytes.len() == sum_lengths(parts) {
            let mut remainder = &mut entry.bytes[..];
            for part in parts {
                let target = remainder.split_off_mut(..part.len());
                target.expect("the lengths are equal").copy_from_slice(part);
            }
            return;
        }
        entry.bytes = parts.concat().into();
        while self.get_entry_bytes() > MAX_SET_ENTRY_BYTES {
            let victim = (0..WAY_COUNT)
                .filter(|&other| other != index && self.tags[other] != 0)
                .min_by_key(|&other| self.use_counts[other])
                .expect("one entry alone fits");
            (self.tags[victim], self.use_counts[victim]) = (0, 0);
            self.entries[victim] = Entry::default();
        }
    }

    fn get_entry_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.bytes.len()).sum()
    }
}

fn sum_lengths(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

#[derive(Default)]
#[repr(align(64))]
struct Set(Mutex<Ways>);

const _: () = assert!(size_of::<Set>() == 4 * CACHE_LINE_BYTES);
const _: () = assert!(MAX_CACHED_RESULT_BYTES <= MAX_SET_ENTRY_BYTES);

pub(crate) struct ResultCache {
    sets: Box<[Set]>,
    pub prefix_versions: PrefixVersions,
}

impl ResultCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let set_count = (capacity_bytes / SET_BUDGET_BYTES).max(1) as usize;
        Self {
            sets: (0..set_count).map(|_| Set::default()).collect(),
            prefix_versions: PrefixVersions::new(set_count * MIN_STAMPS_PER_SET),
        }
    }

    #[inline]
    fn get_set(&self, key: &ResultKey<'_>) -> &Set {
        &self.sets[(((key.hash >> 32) * self.sets.len() as u64) >> 32) as usize]
    }
}

impl<S> View<S> {
    /// Returns the cache key of a lookup, or `None` if `table` does not exist. `variant` holds
    /// whatever else the encoded result depends on.
    #[inline]
    pub fn create_lookup_key<'a>(
        &self,
        table: TableId,
        key: &'a [u8],
        variant: u16,
    ) -> Option<ResultKey<'a>> {
        let prefix = PrefixId::from_key(table, self.find_table(table)?.key_prefix, key);
        Some(ResultKey::new(
            prefix,
            QueryKind::Lookup,
            variant,
            [key, &[]],
        ))
    }

    /// As [`Self::create_lookup_key`] for a scan, which must stay within one prefix.
    #[inline]
    pub fn create_scan_key<'a>(
        &self,
        table: TableId,
        lower: &'a [u8],
        upper: Option<&'a [u8]>,
        variant: u16,
    ) -> Option<ResultKey<'a>> {
        let prefix = (self.find_table(table)?.key_prefix).get_scan_prefix(lower, upper)?;
        let kind = upper.map_or(QueryKind::UnboundedScan, |_| QueryKind::BoundedScan);
        let (prefix, upper) = (PrefixId::from_prefix(table, prefix), upper.unwrap_or(&[]));
        Some(ResultKey::new(prefix, kind, variant, [lower, upper]))
    }

    /// Searches the cache for the result of `key` in this view, as an interleaved lookup. A hit is
    /// passed to `copy_result` while its set is locked.
    pub async fn find_result<T>(
        &self,
        key: &ResultKey<'_>,
        copy_result: impl FnOnce(&[u8]) -> T,
    ) -> CacheOutcome<T> {
        let (set, tag) = (self.result_cache.get_set(key), key.get_tag());
        defer_prefetch(set);
        self.result_cache.prefix_versions.prefetch_stamp(key.prefix);
        yield_after_prefetch().await;
        let index = {
            let mut ways = set.0.lock();
            let Some(index) = ways.find_way(tag) else {
                return match ways.admit_tag(tag) {
                    true => CacheOutcome::Admitted,
                    false => CacheOutcome::Refused,
                };
            };
            // `use_counts` is not incremented for a stale entry, so that it is evicted first.
            if !self.has_same_rows(key, ways.entries[index].sequence) {
                return CacheOutcome::Admitted;
            }
            defer_prefetch(&*ways.entries[index].bytes);
            index
        };
        yield_after_prefetch().await;
        // The entry may have been replaced in the meantime.
        let mut ways = set.0.lock();
        let entry = &ways.entries[index];
        let result = key.strip_from(&entry.bytes);
        let Some(result) = result.filter(|_| self.has_same_rows(key, entry.sequence)) else {
            return CacheOutcome::Refused;
        };
        let result = copy_result(result);
        ways.use_counts[index] = MAX_USE_COUNT.min(ways.use_counts[index] + 1);
        CacheOutcome::Hit(result)
    }

    /// Offers `result`, which must have been computed from this view, to the cache.
    pub fn store_result(&self, key: &ResultKey<'_>, result: &[u8]) {
        (self.result_cache.prefix_versions).enable_prefix_stamps(key.prefix.table);
        let parts = [&key.header, key.lower, key.upper, result];
        if sum_lengths(&parts) <= MAX_CACHED_RESULT_BYTES && self.has_same_rows(key, self.sequence)
        {
            let mut ways = self.result_cache.get_set(key).0.lock();
            ways.insert_entry(key.get_tag(), self.sequence, &parts);
        }
    }

    /// Returns whether the prefix of `key` is certain to be equal in this view and in the one with
    /// `sequence`. Both views must have been published before this call, which the lock of the set
    /// ensures for the view of an entry.
    #[inline]
    fn has_same_rows(&self, key: &ResultKey<'_>, sequence: SequenceNumber) -> bool {
        self.result_cache.prefix_versions.load_stamp(key.prefix) <= sequence.min(self.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_a_repeated_query_once_a_way_is_unused() {
        let mut ways = Ways::default();
        for tag in 1..=WAY_COUNT as u16 {
            assert_eq!([ways.admit_tag(tag), ways.admit_tag(tag)], [false, true]);
            ways.insert_entry(tag, SequenceNumber::ZERO, &[&[0; 10]]);
        }
        ways.use_counts = [3, 3, 2, 3, 3, 3, 3, 3];
        let admissions = [(); 4].map(|()| ways.admit_tag(99));
        assert_eq!(admissions, [false, false, false, true]);
        ways.insert_entry(99, SequenceNumber::ZERO, &[&[0; 10]]);
        assert_eq!(ways.tags, [1, 2, 99, 4, 5, 6, 7, 8]);
    }

    #[test]
    fn evicts_the_least_used_entries_until_a_long_one_fits() {
        let mut ways = Ways::default();
        (1..=4).for_each(|tag| ways.insert_entry(tag, SequenceNumber::ZERO, &[&[0; 1500]]));
        ways.use_counts[1] = 2;
        ways.insert_entry(5, SequenceNumber::ZERO, &[&[0; MAX_CACHED_RESULT_BYTES]]);
        assert_eq!(ways.tags, [0, 2, 0, 0, 5, 0, 0, 0]);
        assert_eq!(ways.get_entry_bytes(), 1500 + MAX_CACHED_RESULT_BYTES);
    }
}
