//! The entries whose hashes select one lock, with what admission and eviction know about them.

use std::mem;
use std::ops::RangeInclusive;

use waybill_prefetch::{CACHE_LINE_BYTES, defer_prefetch_lines, prefetch_lines};

use super::entry::{CacheEntry, EntryKey};
use super::heap::SLOT_ALIGNMENT;
use super::old_versions::OldVersions;
use crate::SequenceNumber;

pub const WAY_COUNT: usize = 16;
const REFUSED_TAG_COUNT: usize = 12;
/// Each hit adds this to the credit of an entry. Each pass of the clock hand takes one for every
/// [`WORDS_PER_CREDIT`], so the entries with the most hits per byte stay.
const HIT_CREDIT: u8 = 4;
const MAX_CREDIT: u8 = 8 * HIT_CREDIT;
const WORDS_PER_CREDIT: u8 = 32;
/// Updating an entry this often costs about as much CPU time as filling it again from the disk.
const MAX_UNREAD_WRITE_COUNT: u8 = 64;

/// A miss reads only the first cache line.
#[derive(Default)]
#[repr(C)]
pub struct Set {
    /// At least the sequence number of every write whose key or prefix hashes to this set.
    pub write_sequence: SequenceNumber,
    /// Present while readers find entries that are newer than their views.
    pub old_versions: Option<Box<OldVersions>>,
    /// 0 marks an empty way.
    tags: [u16; WAY_COUNT],
    credits: [u8; WAY_COUNT],
    unread_write_counts: [u8; WAY_COUNT],
    /// See [`count_words`].
    word_counts: [u8; WAY_COUNT],
    /// The tags of the last misses that a full cache has not admitted, newest first.
    refused_tags: [u16; REFUSED_TAG_COUNT],
    entries: [Option<CacheEntry>; WAY_COUNT],
}

/// The low bits of a hash select the set.
#[inline]
fn get_tag(hash: u64) -> u16 {
    ((hash >> 48) as u16).max(1)
}

impl Set {
    /// Defers the prefetch of the entries that may have `hash`. Returns whether there are any.
    #[inline]
    pub fn prefetch_entries(&self, hash: u64) -> bool {
        let mut has_entry = false;
        for (way, entry) in self.iter_candidates(hash) {
            let start = entry.get_address();
            let length = usize::from(self.word_counts[way]) * SLOT_ALIGNMENT;
            let line_count = (start.addr() % CACHE_LINE_BYTES + length).div_ceil(CACHE_LINE_BYTES);
            defer_prefetch_lines(start, line_count);
            has_entry = true;
        }
        has_entry
    }

    #[inline]
    pub fn find_entry(&self, key: &EntryKey<'_>) -> Option<(usize, &CacheEntry)> {
        (self.iter_candidates(key.hash)).find(|(_, entry)| entry.has_key(key))
    }

    #[inline]
    fn iter_candidates(&self, hash: u64) -> impl Iterator<Item = (usize, &CacheEntry)> {
        let tag = get_tag(hash);
        let ways = (0..WAY_COUNT).filter(move |&way| self.tags[way] == tag);
        ways.filter_map(|way| Some((way, self.entries[way].as_ref()?)))
    }

    #[inline]
    pub fn get_entry(&self, way: usize) -> &CacheEntry {
        self.entries[way].as_ref().expect("the way has an entry")
    }

    pub fn iter_entries_with_credits(
        &self,
        credits: &RangeInclusive<u8>,
    ) -> impl Iterator<Item = &CacheEntry> {
        let ways = (0..WAY_COUNT).filter(|&way| credits.contains(&self.credits[way]));
        ways.filter_map(|way| self.entries[way].as_ref())
    }

    pub fn iter_entries_mut(&mut self) -> impl Iterator<Item = &mut CacheEntry> {
        self.entries.iter_mut().flatten()
    }

    #[inline]
    pub fn record_write(&mut self, sequence: SequenceNumber) {
        self.write_sequence = self.write_sequence.max(sequence);
    }

    #[inline]
    pub fn record_hit(&mut self, way: usize) {
        self.credits[way] = MAX_CREDIT.min(self.credits[way] + HIT_CREDIT);
        self.unread_write_counts[way] = 0;
    }

    /// Calls `update` with the entry in `way`. Returns `false` if that does, or if the entry is written
    /// too much more often than it is read. It must then be removed.
    #[inline]
    pub fn update_entry(
        &mut self,
        way: usize,
        update: impl FnOnce(&mut CacheEntry) -> bool,
    ) -> bool {
        let entry = self.entries[way].as_mut().expect("the way has an entry");
        self.unread_write_counts[way] += 1;
        let is_kept = self.unread_write_counts[way] <= MAX_UNREAD_WRITE_COUNT && update(entry);
        self.word_counts[way] = count_words(entry);
        is_kept
    }

    /// Removes the old versions that are wrong from `sequence` on, and returns their memory.
    #[inline]
    pub fn remove_old_versions(&mut self, sequence: SequenceNumber) -> u64 {
        let Some(versions) = &mut self.old_versions else {
            return 0;
        };
        let removed_bytes = versions.remove_before(sequence);
        if versions.is_unused() || sequence == SequenceNumber::MAX {
            self.old_versions = None;
        }
        removed_bytes
    }

    pub fn was_refused(&self, hash: u64) -> bool {
        self.refused_tags.contains(&get_tag(hash))
    }

    pub fn record_refusal(&mut self, hash: u64) {
        self.refused_tags.copy_within(..REFUSED_TAG_COUNT - 1, 1);
        self.refused_tags[0] = get_tag(hash);
    }

    /// Returns the entry that `entry` replaces: that of `key`, or the least used one of a full set.
    pub fn insert_entry(&mut self, key: &EntryKey<'_>, entry: CacheEntry) -> Option<CacheEntry> {
        let way = self.find_entry(key).map(|(way, _)| way).unwrap_or_else(|| {
            let get_priority = |&way: &usize| (self.tags[way] != 0, self.credits[way]);
            let way = (0..WAY_COUNT)
                .min_by_key(get_priority)
                .expect("a set has ways");
            (self.tags[way], self.credits[way]) = (get_tag(key.hash), HIT_CREDIT);
            way
        });
        self.unread_write_counts[way] = 0;
        self.word_counts[way] = count_words(&entry);
        self.entries[way].replace(entry)
    }

    pub fn remove_entry(&mut self, way: usize) -> Option<CacheEntry> {
        (self.tags[way], self.credits[way]) = (0, 0);
        self.entries[way].take()
    }

    /// Passes the entries that `is_removed` selects to `evict`.
    pub fn remove_entries(
        &mut self,
        is_removed: impl Fn(&CacheEntry) -> bool,
        mut evict: impl FnMut(CacheEntry),
    ) {
        for way in 0..WAY_COUNT {
            if self.entries[way].as_ref().is_some_and(&is_removed) {
                self.remove_entry(way).into_iter().for_each(&mut evict);
            }
        }
    }

    /// One pass of the clock hand: lowers the credits, and passes the entries without any to `evict`.
    pub fn age_entries(&mut self, mut evict: impl FnMut(CacheEntry)) {
        for way in 0..WAY_COUNT {
            let cost = (self.word_counts[way] / WORDS_PER_CREDIT).max(1);
            match self.credits[way] {
                0 => self.remove_entry(way).into_iter().for_each(&mut evict),
                credit => self.credits[way] = credit.saturating_sub(cost),
            }
        }
    }

    /// Returns a new set with the entries whose hash has `bit`.
    pub fn split_off(&mut self, bit: u64) -> Self {
        for entry in self.entries.iter().flatten() {
            prefetch_lines(entry.get_address(), 2);
        }
        let mut other = Self {
            entries: Default::default(),
            old_versions: None,
            ..*self
        };
        for way in 0..WAY_COUNT {
            let entry = self.entries[way].as_ref();
            if entry.is_some_and(|entry| entry.get_key().hash & bit != 0) {
                mem::swap(&mut self.entries[way], &mut other.entries[way]);
                self.remove_entry(way);
            } else {
                other.remove_entry(way);
            }
        }
        other
    }
}

/// Returns the length of `entry` in units of [`SLOT_ALIGNMENT`], up to 2 KiB. The hardware prefetches
/// the rest of a longer entry. Unlike a count of cache lines, it does not depend on the address, so
/// evictions are reproducible.
fn count_words(entry: &CacheEntry) -> u8 {
    u8::try_from(entry.get_length().div_ceil(SLOT_ALIGNMENT)).unwrap_or(u8::MAX)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::super::entry::{EntryBuilder, EntryKind};
    use super::*;

    #[test]
    fn eviction_does_not_depend_on_the_address_of_an_entry() {
        let _guard = super::super::heap::TEST_LOCK.lock();
        for name_length in (300..800).step_by(8) {
            let name = vec![b'k'; name_length];
            let key = EntryKey::new(1, EntryKind::Row, &name);
            let create_entry =
                |_| EntryBuilder::new(&name, 1).create_entry(&key, SequenceNumber(0), 0);
            let entries = Vec::from_iter((0..8).map(create_entry));
            let count_passes = |entry: &CacheEntry| {
                let mut set = Set::default();
                set.insert_entry(&key, entry.clone());
                (0..MAX_CREDIT).position(|_| {
                    set.age_entries(drop);
                    set.find_entry(&key).is_none()
                })
            };
            let pass_counts = BTreeSet::from_iter(entries.iter().map(count_passes));
            assert_eq!(pass_counts.len(), 1, "name_length={name_length}");
        }
    }
}
