//! The write side of a memtable.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrayvec::ArrayVec;
use waybill_entry::MergeOperator;

use crate::filter::{FilterWriter, KeyHash};
use crate::insert::Inserter;
use crate::node::{Node, Tree};
use crate::{Entry, Memtable, SequenceNumber};

/// The number of keys that descend the tree together, and so of cache misses that overlap.
const GROUP_SIZE: usize = 32;

/// The only writer of a [`Memtable`]. The memtable stays readable after the writer is dropped.
pub struct MemtableWriter {
    memtable: Arc<Memtable>,
    filter_writer: FilterWriter,
    last_sequence_number: SequenceNumber,
    distinct_bytes: usize,
    operator: &'static dyn MergeOperator,
}

impl MemtableWriter {
    /// Creates an empty memtable, which allocates its arena on first use.
    pub fn new(operator: &'static dyn MergeOperator) -> Self {
        let memtable = Memtable::default();
        memtable
            .statistics
            .min_version
            .store(u64::MAX, Ordering::Relaxed);
        Self {
            memtable: Arc::new(memtable),
            filter_writer: FilterWriter::default(),
            last_sequence_number: SequenceNumber::ZERO,
            distinct_bytes: 0,
            operator,
        }
    }

    /// Returns the read side.
    pub fn get_memtable(&self) -> &Arc<Memtable> {
        &self.memtable
    }

    /// Copies `entry` into the memtable. Of entries with equal key and `sequence_number`, the last wins.
    /// An operand is folded into the previous entry of its key.
    ///
    /// # Panics
    ///
    /// If `sequence_number` is lower than that of an earlier entry, or the key exceeds 65,535 bytes.
    pub fn insert(&mut self, entry: Entry<'_>) {
        self.insert_batch(&[entry]);
    }

    /// Equivalent to [`MemtableWriter::insert`] for each entry in order, but faster.
    pub fn insert_batch(&mut self, entries: &[Entry<'_>]) {
        self.insert_batch_over_deletions(entries, &|_| false);
    }

    /// As [`Self::insert_batch`], but an operand takes a previous entry for a tombstone if `is_deleted`.
    pub fn insert_batch_over_deletions(
        &mut self,
        entries: &[Entry<'_>],
        is_deleted: &dyn Fn(&Entry<'_>) -> bool,
    ) {
        let Memtable {
            tree,
            filter,
            statistics,
        } = &*self.memtable;
        let min_version = entries.iter().map(|entry| entry.version).min();
        statistics
            .min_version
            .fetch_min(min_version.unwrap_or(u64::MAX), Ordering::Relaxed);
        let mut inserter = Inserter::new(tree, self.operator, is_deleted);
        for group in entries.chunks(GROUP_SIZE) {
            let hashes: ArrayVec<_, GROUP_SIZE> =
                group.iter().map(|entry| KeyHash::new(entry.key)).collect();
            hashes.iter().for_each(|&hash| filter.prefetch(hash));
            // Ascending keys all go to the last leaf, which is cached and is replaced often.
            let is_appending = tree.find_last_leaf_for(group[0].key).is_some();
            let leaves = if is_appending {
                None
            } else {
                find_leaves(tree, group)
            };
            for (index, entry) in group.iter().enumerate() {
                assert!(
                    entry.sequence_number >= self.last_sequence_number,
                    "sequence_number={} is below the previous sequence_number={}",
                    entry.sequence_number.0,
                    self.last_sequence_number.0
                );
                self.last_sequence_number = entry.sequence_number;
                let leaf_hint = match &leaves {
                    Some(leaves) => Some(leaves[index]),
                    None => tree.find_last_leaf_for(entry.key),
                };
                if inserter.insert(entry, leaf_hint) {
                    self.filter_writer.add_key(filter, hashes[index]);
                    self.distinct_bytes +=
                        entry.key.len() + entry.value.into_bytes().map_or(0, <[u8]>::len);
                }
            }
        }
        let memory_bytes =
            inserter.get_allocated_bytes() + self.filter_writer.get_allocated_bytes();
        statistics
            .memory_bytes
            .store(memory_bytes, Ordering::Relaxed);
        statistics
            .distinct_bytes
            .store(self.distinct_bytes, Ordering::Relaxed);
        statistics
            .key_count
            .store(self.filter_writer.get_key_count(), Ordering::Relaxed);
    }
}

/// Returns each entry's leaf, or `None` if the tree is empty. All keys descend one level at a
/// time, so one key's next node loads while the other keys are compared.
fn find_leaves<'a>(tree: &'a Tree, group: &[Entry<'_>]) -> Option<[Node<'a>; GROUP_SIZE]> {
    let mut nodes = [tree.load_root()?; GROUP_SIZE];
    // All leaves have the same depth.
    while !nodes[0].is_leaf() {
        for (node, entry) in nodes.iter_mut().zip(group) {
            *node = node.find_child(entry.key);
        }
    }
    for (leaf, entry) in nodes.iter().zip(group) {
        if let Err(record) = leaf.load().search_heads(entry.key) {
            record.prefetch();
        }
    }
    Some(nodes)
}
