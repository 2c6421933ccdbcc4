//! The newest layer of a table, which the writer changes.

use std::sync::Arc;

use parking_lot::Mutex;
use waybill_memtable::{Memtable, MemtableWriter};

use super::flush::OpenMemtable;
use super::insert_job::MemtableTarget;
use super::row_buffer::{BufferLengths, RowBuffer};
use crate::SequenceNumber;
use crate::key::KeyRange;
use crate::layer::{Layer, LayerSlot};
use crate::range_tombstones::RangeTombstones;
use crate::read::iterator_options::IteratorOptions;
use crate::read::merging_iterator::MergingIterator;
use crate::state::Edit;

pub(super) struct ActiveLayer {
    /// Shared with the unfinished inserts.
    writer: Arc<Mutex<MemtableWriter>>,
    memtable: Arc<Memtable>,
    slot: Arc<LayerSlot>,
    /// Includes the unpublished ones, which the slot does not have.
    range_tombstones: RangeTombstones,
    /// The sequence number of the newest entry, or 0. The next two fields also count unfinished inserts.
    last_entry_sequence: SequenceNumber,
    max_value_bytes: u64,
    last_buffer_lengths: BufferLengths,
}

impl ActiveLayer {
    pub fn new(OpenMemtable { writer, slot }: OpenMemtable) -> Self {
        Self {
            memtable: writer.get_memtable().clone(),
            writer: Arc::new(Mutex::new(writer)),
            slot,
            range_tombstones: RangeTombstones::default(),
            last_entry_sequence: SequenceNumber::ZERO,
            max_value_bytes: 0,
            last_buffer_lengths: BufferLengths::default(),
        }
    }

    /// All inserts must have ended.
    pub fn into_memtable(self) -> OpenMemtable {
        let writer = Arc::into_inner(self.writer).expect("no insert has the memtable");
        OpenMemtable {
            writer: writer.into_inner(),
            slot: self.slot,
        }
    }

    pub fn get_range_tombstone_bytes(&self) -> u64 {
        self.range_tombstones.get_memory_bytes()
    }

    /// Returns a buffer for the next rows.
    pub fn create_buffer(&self) -> RowBuffer {
        let max_value_bytes = self.memtable.get_max_value_bytes();
        RowBuffer::new(
            self.last_buffer_lengths,
            self.max_value_bytes.max(max_value_bytes),
        )
    }

    /// Must precede the insert of `rows`. Returns whether the range tombstones have changed.
    pub fn record_rows(&mut self, rows: &RowBuffer) -> bool {
        self.last_entry_sequence = rows.get_last_sequence().expect("a buffer has a row");
        self.max_value_bytes = rows.max_value_bytes;
        self.last_buffer_lengths = rows.get_lengths();
        let mut has_changed = false;
        if !self.range_tombstones.is_empty() {
            for entry in (rows.iter_entries()).filter(|entry| !entry.value.is_tombstone()) {
                has_changed |= self.range_tombstones.record_row(entry.key);
            }
        }
        has_changed
    }

    pub fn create_target(&self) -> MemtableTarget {
        MemtableTarget {
            writer: self.writer.clone(),
            range_tombstones: self.range_tombstones.clone(),
        }
    }

    /// Hides the entries in the range that have a lower sequence number.
    pub fn delete_range(&mut self, from: &[u8], before: &[u8], sequence: SequenceNumber) {
        let has_newer_rows = self.last_entry_sequence == sequence;
        self.range_tombstones
            .insert_into_memtable(from, before, sequence, has_newer_rows);
    }

    /// Returns whether the layer has a row in `range` that none of its range tombstones hides.
    pub fn has_row_in(&self, range: KeyRange<'_>) -> bool {
        let memtable = self.memtable.clone();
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
        Edit::SetRangeTombstones(self.slot.clone(), self.range_tombstones.clone())
    }
}
