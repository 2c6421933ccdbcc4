//! Evicts entries by the pages of the heap that hold them.
//!
//! The clock hand leaves a few entries in every page, so the allocator can return none to the kernel.
//! Which entries are evicted here depends on their addresses, and is not reproducible.

use foldhash::{HashMap, HashSet};

use super::entry::CacheEntry;
use super::set_table::SetTable;

/// The unit in which mimalloc takes and returns the memory of small allocations.
const HEAP_PAGE_BYTES: usize = 64 << 10;

impl SetTable {
    /// Empties `fraction` of the pages that hold entries, those with the fewest recent hits first.
    /// Sparse pages have few, so this also undoes fragmentation.
    pub fn evict_pages(&self, fraction: f64) {
        let get_page = |entry: &CacheEntry| entry.get_address().addr() / HEAP_PAGE_BYTES;
        let mut scores = HashMap::<usize, u32>::default();
        self.retain_entries(|entry, use_count| {
            *scores.entry(get_page(entry)).or_default() += 1 + u32::from(use_count);
            true
        });
        let mut scores = Vec::from_iter(scores);
        scores.sort_unstable_by_key(|&(_, score)| score);
        scores.truncate((scores.len() as f64 * fraction).ceil() as usize);
        let victims: HashSet<usize> = scores.into_iter().map(|(page, _)| page).collect();
        self.retain_entries(|entry, _| !victims.contains(&get_page(entry)));
    }
}
