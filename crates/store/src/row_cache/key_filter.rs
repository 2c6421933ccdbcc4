//! A Bloom filter of the entries that an import changes, whose number is not known in advance.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_memtable::Entry;

use super::entry::{EntryKey, EntryKind};
use crate::{KeyPrefix, TableId};

const FIRST_WORD_COUNT: usize = 1024;
const GROWTH_FACTOR: usize = 4;
/// At this load, 0.5% of absent hashes pass one generation.
const HASHES_PER_WORD: usize = 4;

/// The filter of each table of one staging.
pub(crate) struct StagedFilters {
    filters: BTreeMap<TableId, KeyFilter>,
    /// The memory of the filters of all stagings.
    total_bytes: Arc<AtomicU64>,
}

impl StagedFilters {
    pub(super) fn new(total_bytes: Arc<AtomicU64>) -> Self {
        Self {
            filters: BTreeMap::new(),
            total_bytes,
        }
    }

    /// The filter of `table` may take `budget_bytes`, and those of all stagings twice that.
    pub(super) fn add_entries(
        &mut self,
        table: TableId,
        key_prefix: KeyPrefix,
        entries: &[Entry<'_>],
        budget_bytes: u64,
    ) {
        let filter = self.filters.entry(table).or_default();
        let initial_bytes = filter.get_memory_bytes();
        let available_bytes = (2 * budget_bytes).saturating_sub(self.total_bytes.load(Relaxed));
        let max_bytes = budget_bytes.min(initial_bytes + available_bytes);
        filter.add_entries(table, key_prefix, entries, max_bytes);
        let growth_bytes = filter.get_memory_bytes().wrapping_sub(initial_bytes);
        self.total_bytes.fetch_add(growth_bytes, Relaxed);
    }

    pub fn take_filter(&mut self, table: TableId) -> Option<KeyFilter> {
        let filter = self.filters.remove(&table)?;
        self.total_bytes
            .fetch_sub(filter.get_memory_bytes(), Relaxed);
        Some(filter)
    }
}

impl Drop for StagedFilters {
    fn drop(&mut self) {
        let memory_bytes = self.filters.values().map(KeyFilter::get_memory_bytes).sum();
        self.total_bytes.fetch_sub(memory_bytes, Relaxed);
    }
}

/// Each hash sets four bits of one word. A full generation is followed by a larger one.
#[derive(Default)]
pub(crate) struct KeyFilter {
    generations: Vec<Box<[u64]>>,
    /// How many more hashes the last generation takes.
    free_count: usize,
    /// The filter has outgrown its budget, and admits every hash.
    is_saturated: bool,
}

impl KeyFilter {
    /// Adds the keys and the prefixes of `entries`.
    fn add_entries(
        &mut self,
        table: TableId,
        key_prefix: KeyPrefix,
        entries: &[Entry<'_>],
        budget_bytes: u64,
    ) {
        let (mut hashes, mut previous_prefix) = (Vec::with_capacity(2 * entries.len()), None);
        for entry in entries {
            hashes.push(EntryKey::new(table, EntryKind::Row, entry.key).hash);
            if let Some(prefix) = key_prefix.get_complete_prefix(entry.key)
                && previous_prefix.replace(prefix) != Some(prefix)
            {
                hashes.push(EntryKey::new(table, EntryKind::ForwardPrefix, prefix).hash);
            }
        }
        // In a loop this short, the CPU overlaps the cache misses.
        for hash in hashes {
            self.add_hash(hash, budget_bytes);
        }
    }

    pub(super) fn may_contain(&self, hash: u64) -> bool {
        let mask = get_mask(hash);
        let has_hash = |words: &[u64]| words[hash as usize & (words.len() - 1)] & mask == mask;
        self.is_saturated || self.generations.iter().any(|words| has_hash(words))
    }

    pub(super) fn get_memory_bytes(&self) -> u64 {
        let lengths = self.generations.iter().map(|words| size_of_val(&**words));
        lengths.sum::<usize>() as u64
    }

    #[inline]
    fn add_hash(&mut self, hash: u64, budget_bytes: u64) {
        if self.free_count == 0 && !self.is_saturated {
            self.add_generation(budget_bytes);
        }
        if let Some(words) = self.generations.last_mut() {
            words[hash as usize & (words.len() - 1)] |= get_mask(hash);
            self.free_count -= 1;
        }
    }

    fn add_generation(&mut self, budget_bytes: u64) {
        let word_count = FIRST_WORD_COUNT * GROWTH_FACTOR.pow(self.generations.len() as u32);
        let added_bytes = (word_count * size_of::<u64>()) as u64;
        if self.get_memory_bytes() + added_bytes > budget_bytes {
            (self.generations, self.is_saturated) = (Vec::new(), true);
        } else {
            self.generations.push(vec![0; word_count].into());
            self.free_count = word_count * HASHES_PER_WORD;
        }
    }
}

#[inline]
fn get_mask(hash: u64) -> u64 {
    let bits = [40, 46, 52, 58].map(|shift| 1 << (hash >> shift & 63));
    bits.into_iter().fold(0, |mask, bit| mask | bit)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_number(number: u32) -> u64 {
        EntryKey::new(1, EntryKind::Row, &number.to_be_bytes()).hash
    }

    #[test]
    fn keeps_all_hashes_and_rejects_most_others_until_it_exceeds_its_budget() {
        for (budget_bytes, expected_counts) in [(1 << 20, 0..300), (100_000, 10_000..10_001)] {
            let mut filter = KeyFilter::default();
            (0..100_000).for_each(|number| filter.add_hash(hash_number(number), budget_bytes));
            let count_passed = |numbers: std::ops::Range<u32>| {
                numbers
                    .filter(|&number| filter.may_contain(hash_number(number)))
                    .count()
            };
            assert_eq!(count_passed(0..100_000), 100_000);
            assert!(expected_counts.contains(&count_passed(100_000..110_000)));
            assert!(filter.get_memory_bytes() <= budget_bytes);
        }
    }
}
