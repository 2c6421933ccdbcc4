//! The newest layer of a table, which the writer changes.

use std::sync::Arc;

use waybill_memtable::{Entry, Partition};

use crate::SequenceNumber;
use crate::key::KeyRange;
use crate::layer::Layer;
use crate::range_tombstones::RangeTombstones;
use crate::read::iterator_options::IteratorOptions;
use crate::read::merging_iterator::MergingIterator;
use crate::row_cache::TableCache;
use crate::state::Edit;
use crate::write::flush::OpenMemtable;

/// A part of an insert that any thread can run.
pub(super) enum InsertTask<'a> {
    Memtable(Partition<'a>, &'a RangeTombstones),
    Cache(&'a TableCache, &'a [Entry<'a>]),
}

impl InsertTask<'_> {
    pub fn get_entry_count(&self) -> usize {
        match self {
            Self::Memtable(partition, _) => partition.get_entry_count(),
            Self::Cache(_, entries) => entries.len(),
        }
    }

    pub fn run(self) {
        match self {
            Self::Memtable(partition, range_tombstones) => partition.insert(&|entry| {
                (range_tombstones.find_covering(entry.key))
                    .is_some_and(|fragment| entry.sequence_number < fragment.sequence)
            }),
            Self::Cache(cache, entries) => cache.apply_writes(entries),
        }
    }
}

pub(super) struct ActiveLayer {
    pub memtable: OpenMemtable,
    cache: Arc<TableCache>,
    /// Includes the unpublished ones, which the slot does not have.
    range_tombstones: RangeTombstones,
    /// The sequence number of the newest entry, or 0.
    last_entry_sequence: SequenceNumber,
}

impl ActiveLayer {
    pub fn new(memtable: OpenMemtable, cache: Arc<TableCache>) -> Self {
        Self {
            memtable,
            cache,
            range_tombstones: RangeTombstones::default(),
            last_entry_sequence: SequenceNumber::ZERO,
        }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.memtable.get_memory_bytes() + self.range_tombstones.get_memory_bytes()
    }

    /// Returns independent tasks that insert `entries`, with up to `partition_count` for the memtable.
    /// [`Self::finish_insert`] must follow them.
    pub fn plan_insert<'a>(
        &'a mut self,
        entries: &'a [Entry<'a>],
        partition_count: usize,
    ) -> impl Iterator<Item = InsertTask<'a>> {
        let partitions = self.memtable.writer.split_batch(entries, partition_count);
        let range_tombstones = &self.range_tombstones;
        (partitions.map(|partition| InsertTask::Memtable(partition, range_tombstones)))
            .chain([InsertTask::Cache(&self.cache, entries)])
    }

    /// Returns whether the range tombstones have changed.
    pub fn finish_insert(&mut self, entries: &[Entry<'_>]) -> bool {
        if let Some(entry) = entries.last() {
            self.last_entry_sequence = entry.sequence_number;
        }
        let mut has_changed = false;
        if !self.range_tombstones.is_empty() {
            for entry in entries.iter().filter(|entry| !entry.value.is_tombstone()) {
                has_changed |= self.range_tombstones.record_row(entry.key);
            }
        }
        has_changed
    }

    /// Hides the entries in the range that have a lower sequence number.
    pub fn delete_range(&mut self, from: &[u8], before: &[u8], sequence: SequenceNumber) {
        let has_newer_rows = self.last_entry_sequence == sequence;
        self.range_tombstones
            .insert_into_memtable(from, before, sequence, has_newer_rows);
    }

    /// Returns whether the layer has a row in `range` that none of its range tombstones hides.
    pub fn has_row_in(&self, range: KeyRange<'_>) -> bool {
        let memtable = self.memtable.writer.get_memtable().clone();
        let layers = [Layer::Memory(memtable, self.range_tombstones.clone())];
        let iterator = MergingIterator::open(&layers, IteratorOptions::in_memory(range));
        let mut iterator = iterator.expect("a memtable needs no I/O");
        while iterator
            .get_entry()
            .is_some_and(|entry| entry.value.is_tombstone())
        {
            iterator.advance().expect("a memtable needs no I/O");
        }
        iterator.get_entry().is_some()
    }

    pub fn create_range_tombstone_edit(&self) -> Edit {
        Edit::SetRangeTombstones(self.memtable.slot.clone(), self.range_tombstones.clone())
    }
}
