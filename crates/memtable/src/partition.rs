//! The part of a batch that one thread inserts.
//!
//! The partitions of a batch own disjoint leaves and arena lanes. They descend the branches like any
//! reader, and take a lock only to change a branch or the filter.

use std::borrow::Cow;
use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use waybill_prefetch::{CACHE_LINE_BYTES, issue_deferred_prefetches, prefetch, prefetch_lines};

use crate::filter::{FilterWriter, KeyHash};
use crate::insert::Inserter;
use crate::node::{Node, Tree};
use crate::{Entry, MemtableWriter};

/// The number of keys that descend the tree together, and so of cache misses that overlap.
const GROUP_SIZE: usize = 32;
/// The new keys that a partition collects while another one holds the filter.
const MAX_UNFILTERED_KEY_COUNT: usize = 8 * GROUP_SIZE;

/// The entries of a batch in one key range, from [`MemtableWriter::split_batch`].
#[must_use]
pub struct Partition<'a> {
    writer: &'a MemtableWriter,
    lane: usize,
    entries: Cow<'a, [Entry<'a>]>,
}

impl<'a> Partition<'a> {
    pub(crate) fn new(
        writer: &'a MemtableWriter,
        lane: usize,
        entries: Cow<'a, [Entry<'a>]>,
    ) -> Self {
        Self {
            writer,
            lane,
            entries,
        }
    }

    /// Returns the number of entries.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Inserts the entries. An operand takes a previous entry for a tombstone if `is_deleted`.
    pub fn insert(self, is_deleted: &dyn Fn(&Entry<'_>) -> bool) {
        let memtable = &**self.writer.get_memtable();
        let (tree, filter_writer) = (&memtable.tree, &self.writer.filter_writer);
        let mut inserter = Inserter::new(self.writer, self.lane, is_deleted);
        let initial_bytes = inserter.get_allocated_bytes();
        let mut new_hashes = ArrayVec::<_, MAX_UNFILTERED_KEY_COUNT>::new();
        let mut distinct_bytes = 0;
        let mut groups = self
            .entries
            .chunks(GROUP_SIZE)
            .inspect(|group| prefetch_entries(group))
            .peekable();
        while let Some(group) = groups.next() {
            // The next group's bytes load during this one's inserts.
            groups.peek();
            let hashes: ArrayVec<_, GROUP_SIZE> =
                group.iter().map(|entry| KeyHash::new(entry.key)).collect();
            hashes
                .iter()
                .for_each(|&hash| memtable.filter.prefetch(hash));
            // Ascending keys all go to the last leaf, which is cached and is replaced often.
            let is_appending = tree.find_last_leaf_for(group[0].key).is_some();
            let leaves = if is_appending {
                None
            } else {
                find_leaves(tree, group)
            };
            for (index, entry) in group.iter().enumerate() {
                let leaf_hint = match &leaves {
                    Some(leaves) => Some(leaves[index]),
                    None => tree.find_last_leaf_for(entry.key),
                };
                if inserter.insert(entry, leaf_hint) {
                    new_hashes.push(hashes[index]);
                    distinct_bytes += entry.key.len() + entry.value.get_length();
                }
            }
            let must_wait = new_hashes.remaining_capacity() < GROUP_SIZE;
            let guard =
                (filter_writer.try_lock()).or_else(|| must_wait.then(|| filter_writer.lock()));
            if let Some(mut guard) = guard {
                self.add_keys(&mut guard, new_hashes.drain(..));
            }
        }
        if !new_hashes.is_empty() {
            self.add_keys(&mut filter_writer.lock(), new_hashes.drain(..));
        }
        let statistics = &memtable.statistics;
        let arena_bytes = inserter.get_allocated_bytes() - initial_bytes;
        statistics.arena_bytes.fetch_add(arena_bytes, Relaxed);
        statistics.distinct_bytes.fetch_add(distinct_bytes, Relaxed);
        (statistics.folded_bytes).fetch_add(inserter.folded_bytes, Relaxed);
        (statistics.max_value_bytes).fetch_max(inserter.max_value_bytes, Relaxed);
    }

    fn add_keys(&self, filter_writer: &mut FilterWriter, hashes: impl Iterator<Item = KeyHash>) {
        let memtable = self.writer.get_memtable();
        hashes.for_each(|hash| filter_writer.add_key(&memtable.filter, hash));
        let statistics = &memtable.statistics;
        (statistics.filter_bytes).store(filter_writer.get_allocated_bytes(), Relaxed);
        (statistics.key_count).store(filter_writer.get_key_count(), Relaxed);
    }
}

/// Starts loading the keys and the starts of the values, which another core has written.
fn prefetch_entries(group: &[Entry<'_>]) {
    for entry in group {
        prefetch(entry.key);
        let value = entry.value.into_bytes().unwrap_or_default();
        prefetch_lines(value.as_ptr(), (value.len() / CACHE_LINE_BYTES + 1).min(4));
    }
}

/// Returns each entry's leaf, or `None` if the tree is empty. All keys descend one level at a
/// time, so one key's next node or separator loads while the other keys are compared.
fn find_leaves<'a>(tree: &'a Tree, group: &[Entry<'_>]) -> Option<[Node<'a>; GROUP_SIZE]> {
    let mut nodes = [tree.load_root()?; GROUP_SIZE];
    // All leaves below one root have the same depth.
    while !nodes[0].is_leaf() {
        let mut undecided_indexes = ArrayVec::<_, GROUP_SIZE>::new();
        for (index, (node, entry)) in nodes.iter_mut().zip(group).enumerate() {
            let branch = node.load();
            match branch.search_heads(entry.key) {
                Ok(count) => {
                    *node = branch.get_child(count.saturating_sub(1));
                    node.defer_prefetch();
                }
                Err(separator) => {
                    separator.defer_key_prefetch();
                    undecided_indexes.push(index);
                }
            }
        }
        issue_deferred_prefetches();
        for index in undecided_indexes {
            nodes[index] = nodes[index].find_child(group[index].key);
        }
    }
    for (leaf, entry) in nodes.iter().zip(group) {
        if let Err(record) = leaf.load().search_heads(entry.key) {
            record.defer_predecessor_prefetch(entry.value.is_operand());
        }
    }
    issue_deferred_prefetches();
    Some(nodes)
}
