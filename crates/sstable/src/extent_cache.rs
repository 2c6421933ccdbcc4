//! The evicting cache of verified extents: a set-associative table with CLOCK replacement.
//!
//! The address of a key's set follows from the key alone, and the set holds its lock, its keys and
//! its extents. A lookup therefore has one round of CPU cache misses, which can be prefetched.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use waybill_prefetch::{CACHE_LINE_BYTES, defer_prefetch, prefetch};

use crate::cache::FileId;
use crate::extent::PAGE_BYTES;

const WAY_COUNT: usize = 5;
/// Over all sets, the refused keys number 1.6 times the pages of the capacity.
const REFUSED_KEY_COUNT: usize = 4;
/// The table has twice as many ways as the capacity has pages, so that few sets overflow.
const CAPACITY_BYTES_PER_SET: u64 = (WAY_COUNT * PAGE_BYTES / 2) as u64;
/// Segments are allocated on first use, which keeps a large table out of the start-up time.
const SETS_PER_SEGMENT: usize = 256;
/// An extent's share of the table, and its reference count.
const EXTENT_OVERHEAD_BYTES: u64 = 128;
/// An extent survives this many passes of the clock hand without a hit, at most.
const MAX_USE_COUNT: u8 = 3;
/// An extent is not admitted if it exceeds both this length and this fraction of the capacity.
const LARGE_EXTENT_BYTES: u64 = 1 << 20;
const LARGE_EXTENT_DIVISOR: u64 = 256;

struct Entry {
    file_id: FileId,
    first_page: u32,
    use_count: u8,
    bytes: Bytes,
}

impl Entry {
    fn has_key(&self, key: ExtentKey) -> bool {
        (self.file_id, self.first_page) == key
    }

    fn get_weight_bytes(&self) -> u64 {
        self.bytes.len() as u64 + EXTENT_OVERHEAD_BYTES
    }
}

/// The file and the first page of an extent.
pub type ExtentKey = (FileId, u32);

#[derive(Default)]
struct Ways {
    entries: [Option<Entry>; WAY_COUNT],
    /// The fingerprints of the last keys that were offered and not admitted, newest first.
    refused_keys: [u16; REFUSED_KEY_COUNT],
}

#[derive(Default)]
#[repr(align(64))]
struct Set(Mutex<Ways>);

const _: () = assert!(size_of::<Set>() == 4 * CACHE_LINE_BYTES);

/// Aligned so that insertions do not evict the fields that every lookup loads.
#[derive(Default)]
#[repr(align(64))]
struct Clock {
    /// Changes only under the lock of the set that gains or loses the entry.
    used_bytes: AtomicU64,
    capacity_bytes: AtomicU64,
    hand: AtomicUsize,
}

pub struct ExtentCache {
    segments: Box<[OnceLock<Box<[Set]>>]>,
    set_count: usize,
    clock: Clock,
}

impl ExtentCache {
    pub fn new(max_capacity_bytes: u64) -> Self {
        let set_count = (max_capacity_bytes / CAPACITY_BYTES_PER_SET).max(1) as usize;
        let segment_count = set_count.div_ceil(SETS_PER_SEGMENT);
        Self {
            segments: (0..segment_count).map(|_| OnceLock::new()).collect(),
            set_count,
            clock: Clock {
                capacity_bytes: max_capacity_bytes.into(),
                ..Clock::default()
            },
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.clock.used_bytes.load(Relaxed)
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.clock.capacity_bytes.store(capacity_bytes, Relaxed);
        self.evict_excess();
    }

    /// Defers the prefetch for a later [`Self::get`].
    #[inline]
    pub fn prefetch(&self, key: ExtentKey) {
        if let Some(set) = self.get_set(self.get_set_index(key)) {
            defer_prefetch(set);
        }
    }

    pub fn get(&self, key: ExtentKey) -> Option<Bytes> {
        let set = self.get_set(self.get_set_index(key))?;
        let mut ways = set.0.lock();
        let entry = ways
            .entries
            .iter_mut()
            .flatten()
            .find(|entry| entry.has_key(key))?;
        entry.use_count = MAX_USE_COUNT.min(entry.use_count + 1);
        // Overlaps the CPU cache misses on the header and on the reference count.
        prefetch(&entry.bytes[..entry.bytes.len().min(5 * CACHE_LINE_BYTES)]);
        Some(entry.bytes.clone())
    }

    /// Returns whether an extent that was just read should be inserted, which it should if it was
    /// also read recently. Most extents of cold or short-lived files are read only once.
    pub fn admit(&self, key: ExtentKey) -> bool {
        // The high bits of the hash select the set. An unused fingerprint is 0.
        let fingerprint = hash_key(key) as u16 | 1;
        let mut ways = self.get_or_create_set(self.get_set_index(key)).0.lock();
        let is_repeated = ways.refused_keys.contains(&fingerprint);
        if !is_repeated {
            ways.refused_keys.rotate_right(1);
            ways.refused_keys[0] = fingerprint;
        }
        is_repeated
    }

    pub fn insert(&self, key: ExtentKey, bytes: Bytes) {
        let entry = Entry {
            file_id: key.0,
            first_page: key.1,
            use_count: 0,
            bytes,
        };
        let capacity_bytes = self.clock.capacity_bytes.load(Relaxed);
        let max_bytes = LARGE_EXTENT_BYTES.max(capacity_bytes / LARGE_EXTENT_DIVISOR);
        if entry.get_weight_bytes() > max_bytes.min(capacity_bytes) {
            return;
        }
        let mut ways = self.get_or_create_set(self.get_set_index(key)).0.lock();
        // The way of the same key comes first, then an empty one, then the least used one.
        let get_rank = |way: &&mut Option<Entry>| match way {
            Some(other) if other.has_key(key) => 0,
            None => 1,
            Some(other) => 2 + other.use_count,
        };
        let way = ways
            .entries
            .iter_mut()
            .min_by_key(get_rank)
            .expect("a set has ways");
        self.clear_way(way);
        self.clock
            .used_bytes
            .fetch_add(entry.get_weight_bytes(), Relaxed);
        *way = Some(entry);
        drop(ways);
        self.evict_excess();
    }

    pub fn remove(&self, key: ExtentKey) {
        if let Some(set) = self.get_set(self.get_set_index(key)) {
            for way in &mut set.0.lock().entries {
                if way.as_ref().is_some_and(|entry| entry.has_key(key)) {
                    self.clear_way(way);
                }
            }
        }
    }

    fn evict_excess(&self) {
        let has_excess = || self.get_used_bytes() > self.clock.capacity_bytes.load(Relaxed);
        while has_excess() {
            // Threads that race can pass a way twice, which only ages it sooner.
            let mut hand = self.clock.hand.load(Relaxed);
            let set_index = hand / WAY_COUNT % self.set_count;
            let mut ways = self.get_set(set_index).map(|set| set.0.lock());
            // Most ways are empty while indexes and filters take most of the capacity.
            for way_index in hand % WAY_COUNT..WAY_COUNT {
                match ways.as_mut().map(|ways| &mut ways.entries[way_index]) {
                    _ if !has_excess() => break,
                    Some(Some(entry)) if entry.use_count > 0 => entry.use_count -= 1,
                    Some(way) => self.clear_way(way),
                    None => {}
                }
                hand += 1;
            }
            self.clock.hand.fetch_max(hand, Relaxed);
        }
    }

    fn clear_way(&self, way: &mut Option<Entry>) {
        if let Some(entry) = way.take() {
            self.clock
                .used_bytes
                .fetch_sub(entry.get_weight_bytes(), Relaxed);
        }
    }

    #[inline]
    fn get_set_index(&self, key: ExtentKey) -> usize {
        ((u128::from(hash_key(key)) * self.set_count as u128) >> 64) as usize
    }

    #[inline]
    fn get_set(&self, index: usize) -> Option<&Set> {
        Some(&self.segments[index / SETS_PER_SEGMENT].get()?[index % SETS_PER_SEGMENT])
    }

    fn get_or_create_set(&self, index: usize) -> &Set {
        let set_count = self.set_count.min(SETS_PER_SEGMENT);
        let create_segment = || (0..set_count).map(|_| Set::default()).collect();
        &self.segments[index / SETS_PER_SEGMENT].get_or_init(create_segment)
            [index % SETS_PER_SEGMENT]
    }
}

/// The hasher is fixed so that evictions, and hence reads, are reproducible.
#[inline]
fn hash_key(key: ExtentKey) -> u64 {
    FixedState::default().hash_one(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_COUNT: u32 = 2000;
    const CAPACITY_BYTES: u64 = PAGE_COUNT as u64 * (PAGE_BYTES as u64 + EXTENT_OVERHEAD_BYTES);

    /// Returns whether `key` was cached, and inserts it otherwise.
    fn access_page(cache: &ExtentCache, key: ExtentKey) -> bool {
        let expected = Bytes::from(
            [key.0 as u32, key.1]
                .map(u32::to_le_bytes)
                .concat()
                .repeat(PAGE_BYTES / 8),
        );
        let cached = cache.get(key).inspect(|bytes| assert_eq!(*bytes, expected));
        if cached.is_none() {
            cache.insert(key, expected);
        }
        cached.is_some()
    }

    fn count_hits(cache: &ExtentCache, file_id: FileId, page_count: u32) -> u32 {
        (0..page_count)
            .map(|page| u32::from(access_page(cache, (file_id, page))))
            .sum()
    }

    #[test]
    fn holds_nearly_its_capacity_and_shrinks() {
        let cache = ExtentCache::new(CAPACITY_BYTES);
        assert_eq!(count_hits(&cache, 1, PAGE_COUNT), 0);
        assert!(cache.get_used_bytes() > CAPACITY_BYTES * 95 / 100);
        cache.set_capacity(CAPACITY_BYTES / 4);
        assert_eq!(cache.get_used_bytes(), CAPACITY_BYTES / 4);
        (0..PAGE_COUNT).for_each(|page| cache.remove((1, page)));
        assert_eq!(cache.get_used_bytes(), 0);
    }

    #[test]
    fn admits_a_key_only_if_it_was_offered_recently() {
        let cache = ExtentCache::new(CAPACITY_BYTES);
        let count_admitted = |file_id, page_count| {
            let pages = 0..page_count;
            pages.filter(|&page| cache.admit((file_id, page))).count()
        };
        assert_eq!(count_admitted(1, 100), 0);
        assert_eq!(count_admitted(1, 100), 100);
        assert!(count_admitted(2, 10 * PAGE_COUNT) < 10);
        assert_eq!(count_admitted(1, 100), 0);
    }

    #[test]
    fn keeps_frequently_used_extents_among_others_that_are_used_once() {
        let (cache, hot_count) = (ExtentCache::new(CAPACITY_BYTES), PAGE_COUNT / 4);
        let mut hit_count = 0;
        for file_id in 1..20 {
            count_hits(&cache, file_id, PAGE_COUNT / 2);
            hit_count = count_hits(&cache, 0, hot_count);
            assert!(cache.get_used_bytes() <= CAPACITY_BYTES);
        }
        assert!(hit_count > hot_count * 95 / 100, "hit_count={hit_count}");
    }
}
