//! The hash table of all entries, with CLOCK eviction.
//!
//! It grows by linear hashing, one set at a time, so its size follows the number of entries and no
//! step takes long. The address of a set follows from the hash alone, so it can be prefetched.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use waybill_prefetch::{CACHE_LINE_BYTES, defer_prefetch};

use super::entry::{CacheEntry, EntryKey};
use super::heap::Evacuation;
use super::set::Set;
use crate::SequenceNumber;

const SETS_PER_SEGMENT: usize = 256;
/// The table grows above this mean. The sets that are split last have up to twice as many.
const ENTRIES_PER_SET: u64 = 8;
/// With few sets, the last write to a set is often newer than the view of a reader, which then
/// cannot fill it.
const MAX_INITIAL_SET_COUNT: u64 = 4096;
const CAPACITY_BYTES_PER_INITIAL_SET: u64 = 64 << 10;
/// Bounds the time that a reader or the writer spends on eviction.
const MAX_AGED_SET_COUNT: usize = 16;

#[derive(Default)]
#[repr(align(64))]
struct LockedSet(Mutex<Set>);

const _: () = assert!(size_of::<LockedSet>() == 4 * CACHE_LINE_BYTES);

#[derive(Default)]
struct Usage {
    /// The entries, their old versions and the sets.
    bytes: AtomicU64,
    entry_count: AtomicU64,
    clock_hand: AtomicUsize,
}

pub struct SetTable {
    segments: boxcar::Vec<Box<[LockedSet]>>,
    /// Grows only while the set that is split is locked.
    set_count: AtomicUsize,
    split_lock: Mutex<()>,
    capacity_bytes: AtomicU64,
    usage: CachePadded<Usage>,
}

impl SetTable {
    pub fn new(capacity_bytes: u64) -> Self {
        let table = Self {
            segments: boxcar::Vec::new(),
            set_count: AtomicUsize::new(0),
            split_lock: Mutex::default(),
            capacity_bytes: capacity_bytes.into(),
            usage: CachePadded::default(),
        };
        let set_count = capacity_bytes / CAPACITY_BYTES_PER_INITIAL_SET;
        for _ in 0..set_count.clamp(1, MAX_INITIAL_SET_COUNT) {
            table.append_set(Set::default());
        }
        table
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.usage.bytes.load(Relaxed)
    }

    pub fn get_entry_count(&self) -> u64 {
        self.usage.entry_count.load(Relaxed)
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.capacity_bytes.load(Relaxed)
    }

    /// Returns whether a new entry is likely to displace another.
    pub fn is_full(&self) -> bool {
        self.get_available_bytes() == 0
    }

    fn get_available_bytes(&self) -> u64 {
        (self.get_capacity_bytes() / 32 * 31).saturating_sub(self.get_used_bytes())
    }

    /// Evicts entries until they fit. If the free slots between them do not fit too, it returns those to
    /// the page pool, which can visit all sets.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.capacity_bytes.store(capacity_bytes, Relaxed);
        while !self.evict_excess() && self.get_entry_count() > 0 {}
        if let Some(evacuation) = Evacuation::begin(self.get_available_bytes() as usize) {
            for index in (0..).take_while(|&index| index < self.set_count.load(Acquire)) {
                let mut set = self.get_set(index).0.lock();
                self.remove_old_versions(&mut set, SequenceNumber::MAX);
                (set.iter_entries_mut()).for_each(|entry| entry.relocate(&evacuation));
            }
        }
    }

    /// Advances the clock hand by a few sets at most. Returns whether the entries fit now.
    pub fn evict_excess(&self) -> bool {
        let has_excess = || self.get_used_bytes() > self.get_capacity_bytes();
        for _ in (0..MAX_AGED_SET_COUNT).take_while(|_| has_excess()) {
            let index = self.usage.clock_hand.fetch_add(1, Relaxed) % self.set_count.load(Acquire);
            let mut set = self.get_set(index).0.lock();
            self.remove_old_versions(&mut set, SequenceNumber::MAX);
            set.age_entries(|entry| self.record_removal(&entry));
        }
        !has_excess()
    }

    /// Defers the prefetch for a later [`Self::lock_set`].
    #[inline]
    pub fn prefetch_set(&self, hash: u64) {
        defer_prefetch(self.get_set(self.get_set_index(hash)));
    }

    #[inline]
    pub fn lock_set(&self, hash: u64) -> SetGuard<'_> {
        loop {
            let index = self.get_set_index(hash);
            let set = self.get_set(index).0.lock();
            if self.get_set_index(hash) == index {
                return SetGuard { set, table: self };
            }
        }
    }

    /// Returns `None` if there are only `index` sets or fewer.
    pub fn lock_set_at(&self, index: usize) -> Option<MutexGuard<'_, Set>> {
        (index < self.set_count.load(Acquire)).then(|| self.get_set(index).0.lock())
    }

    /// Removes the entries that `is_removed` selects. It visits all sets.
    pub fn remove_entries(&self, is_removed: impl Fn(&CacheEntry) -> bool) {
        for mut set in (0..).map_while(|index| self.lock_set_at(index)) {
            set.remove_entries(&is_removed, |entry| self.record_removal(&entry));
        }
    }

    /// Splits the next set if the sets are too full. The caller must hold no set.
    pub fn grow_if_needed(&self) {
        let is_needed =
            || self.get_entry_count() > self.set_count.load(Acquire) as u64 * ENTRIES_PER_SET;
        if is_needed()
            && let Some(_guard) = self.split_lock.try_lock()
        {
            let set_count = self.set_count.load(Relaxed);
            let bit = 1 << set_count.ilog2();
            let mut source = self.get_set(set_count - bit).0.lock();
            self.append_set(source.split_off(bit as u64));
        }
    }

    fn append_set(&self, set: Set) {
        let index = self.set_count.load(Relaxed);
        if index.is_multiple_of(SETS_PER_SEGMENT) {
            let sets = (0..SETS_PER_SEGMENT).map(|_| LockedSet::default());
            self.segments.push(sets.collect());
        }
        *self.get_set(index).0.lock() = set;
        self.set_count.store(index + 1, Release);
        (self.usage.bytes).fetch_add(size_of::<LockedSet>() as u64, Relaxed);
    }

    #[inline]
    fn get_set_index(&self, hash: u64) -> usize {
        let set_count = self.set_count.load(Acquire);
        let bit = 1 << set_count.ilog2();
        let index = hash as usize & (2 * bit - 1);
        if index < set_count {
            index
        } else {
            index - bit
        }
    }

    #[inline]
    fn get_set(&self, index: usize) -> &LockedSet {
        &self.segments[index / SETS_PER_SEGMENT][index % SETS_PER_SEGMENT]
    }

    /// See [`Set::remove_old_versions`].
    #[inline]
    pub fn remove_old_versions(&self, set: &mut Set, sequence: SequenceNumber) {
        if let removed_bytes @ 1.. = set.remove_old_versions(sequence) {
            self.usage.bytes.fetch_sub(removed_bytes, Relaxed);
        }
    }

    fn record_removal(&self, entry: &CacheEntry) {
        self.usage
            .bytes
            .fetch_sub(entry.get_memory_bytes(), Relaxed);
        self.usage.entry_count.fetch_sub(1, Relaxed);
    }
}

/// A locked set, whose changes it counts in the usage of the table.
pub struct SetGuard<'a> {
    pub set: MutexGuard<'a, Set>,
    table: &'a SetTable,
}

impl SetGuard<'_> {
    pub fn insert_entry(&mut self, key: &EntryKey<'_>, entry: CacheEntry) {
        let usage = &self.table.usage;
        usage.bytes.fetch_add(entry.get_memory_bytes(), Relaxed);
        usage.entry_count.fetch_add(1, Relaxed);
        if let Some(replaced) = self.set.insert_entry(key, entry) {
            self.table.record_removal(&replaced);
        }
    }

    /// Keeps the entry in `way` for the views before `end_sequence`, if readers are likely to need it.
    #[inline]
    pub fn keep_old_version(&mut self, way: usize, end_sequence: SequenceNumber) {
        if let Some(mut versions) = self.set.old_versions.take() {
            let entry = self.set.get_entry(way);
            if entry.get_header().min_sequence < end_sequence
                && versions.try_add_entry(entry, end_sequence)
            {
                (self.table.usage.bytes).fetch_add(entry.get_memory_bytes(), Relaxed);
            }
            self.set.old_versions = Some(versions);
        }
    }

    /// Calls `update` with the entry in `way`, and removes the entry if that returns `false`.
    #[inline]
    pub fn update_entry(&mut self, way: usize, update: impl FnOnce(&mut CacheEntry) -> bool) {
        let is_kept = self.set.update_entry(way, |entry| {
            let initial_bytes = entry.get_memory_bytes();
            let is_kept = update(entry);
            let growth_bytes = entry.get_memory_bytes().wrapping_sub(initial_bytes);
            if growth_bytes != 0 {
                self.table.usage.bytes.fetch_add(growth_bytes, Relaxed);
            }
            is_kept
        });
        if !is_kept {
            self.remove_entry(way);
        }
    }

    pub fn remove_entry(&mut self, way: usize) {
        if let Some(entry) = self.set.remove_entry(way) {
            self.table.record_removal(&entry);
        }
    }
}
