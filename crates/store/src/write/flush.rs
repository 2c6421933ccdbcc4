//! Turns sealed memtables into runs, and makes checkpoints durable.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use waybill_entry::MergeOperator;
use waybill_memtable::{Entry, Memtable, MemtableWriter};
use waybill_sstable::KeyPrefix;

use crate::key::KeyRange;
use crate::layer::{Layer, LayerSlot};
use crate::options::get_batch_length;
use crate::range_tombstones::RangeTombstones;
use crate::read::iterator_options::IteratorOptions;
use crate::read::merging_iterator::MergingIterator;
use crate::run::builder::RunBuilder;
use crate::{ReadError, Result, SequenceNumber, Store, TableId};

/// The length of a run relative to its memtable, for short incompressible rows.
const TYPICAL_FLUSH_RATIO: f64 = 0.5;

/// A memtable that still accepts writes, with the slot through which it is read.
pub(crate) struct OpenMemtable {
    pub writer: MemtableWriter,
    pub slot: Arc<LayerSlot>,
}

impl OpenMemtable {
    pub fn get_memory_bytes(&self) -> u64 {
        self.writer.get_memtable().get_memory_bytes()
    }

    #[inline]
    pub fn get_max_value_bytes(&self) -> u64 {
        self.writer.get_memtable().get_max_value_bytes()
    }

    /// Returns the newest entry of each key.
    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        (self.writer.get_memtable()).scan(Bound::Unbounded, false, SequenceNumber::MAX)
    }
}

struct SealedSlot {
    /// Dangles once the table was dropped or the staging discarded.
    slot: Weak<LayerSlot>,
    bytes: QueuedBytes,
    /// An estimate of the length of its files.
    expected_bytes: u64,
}

/// The memory of sealed memtables.
#[derive(Clone, Copy, Default)]
pub(crate) struct QueuedBytes {
    pub total: u64,
    /// The part of `total` that stagings have sealed.
    pub staged: u64,
}

/// The totals of the recent flushes of memtables that no staging has filled.
#[derive(Default)]
struct RecentFlushes {
    memory_bytes: u64,
    file_bytes: u64,
}

impl RecentFlushes {
    /// Halves the weight of the earlier flushes once they exceed `window_bytes` of memory.
    fn add_flush(&mut self, memory_bytes: u64, file_bytes: u64, window_bytes: u64) {
        let divisor = if self.memory_bytes > window_bytes {
            2
        } else {
            1
        };
        self.memory_bytes = self.memory_bytes / divisor + memory_bytes;
        self.file_bytes = self.file_bytes / divisor + file_bytes;
    }
}

struct TrackedMemtable {
    memtable: Arc<Memtable>,
    is_staged: bool,
}

impl TrackedMemtable {
    fn get_inserted_bytes(&self) -> u64 {
        u64::from(!self.is_staged) * self.memtable.get_memory_bytes()
    }
}

/// Tracks each memtable from its creation until its memory is freed.
#[derive(Default)]
pub(crate) struct FlushQueue {
    /// One reference to every memtable, so that no reader drops the last one.
    memtables: Mutex<Vec<TrackedMemtable>>,
    /// The inserted bytes of the freed memtables. Changes only while `memtables` is locked.
    freed_inserted_bytes: AtomicU64,
    /// Oldest first. A slot that is being flushed is not here.
    sealed_slots: Mutex<VecDeque<SealedSlot>>,
    /// Includes the slots that are being flushed.
    queued_bytes: Mutex<QueuedBytes>,
    written_bytes: AtomicU64,
    recent_flushes: Mutex<RecentFlushes>,
}

impl FlushQueue {
    pub fn create_memtable(
        &self,
        table: TableId,
        key_prefix: KeyPrefix,
        origin: Option<u64>,
        operator: &'static dyn MergeOperator,
    ) -> OpenMemtable {
        let writer = MemtableWriter::new(operator);
        let memtable = writer.get_memtable();
        self.track_memtable(memtable, origin.is_some());
        let slot = Arc::new(LayerSlot {
            table,
            key_prefix,
            origin,
            layer: Mutex::new(Layer::Memory(memtable.clone(), RangeTombstones::default())),
        });
        OpenMemtable { writer, slot }
    }

    fn track_memtable(&self, memtable: &Arc<Memtable>, is_staged: bool) {
        self.memtables.lock().push(TrackedMemtable {
            memtable: memtable.clone(),
            is_staged,
        });
    }

    /// Frees all but the newest entry of each key. No view may have the slot of `memtable`.
    pub fn rebuild_memtable(
        &self,
        memtable: &mut OpenMemtable,
        operator: &'static dyn MergeOperator,
    ) {
        let mut writer = MemtableWriter::new(operator);
        writer.insert_batch(&Vec::from_iter(memtable.iter_entries()));
        let copy = writer.get_memtable();
        self.track_memtable(copy, memtable.slot.origin.is_some());
        *memtable.slot.layer.lock() = Layer::Memory(copy.clone(), RangeTombstones::default());
        memtable.writer = writer;
        self.free_unused_memtables();
    }

    /// Queues `memtable` for a flush, which keeps only the newest entry of each key. So either the
    /// current view has all of its entries, or no view has its slot.
    pub fn seal(&self, memtable: OpenMemtable) {
        let range_tombstones = memtable.slot.get_layer().get_range_tombstones().clone();
        let memory_bytes = memtable.get_memory_bytes() + range_tombstones.get_memory_bytes();
        let bytes = QueuedBytes {
            total: memory_bytes,
            staged: memtable.slot.origin.map_or(0, |_| memory_bytes),
        };
        let mut queued_bytes = self.queued_bytes.lock();
        queued_bytes.total += bytes.total;
        queued_bytes.staged += bytes.staged;
        let slot = Arc::downgrade(&memtable.slot);
        let expected_bytes = memtable.writer.get_memtable().get_distinct_bytes();
        let sealed_slot = SealedSlot {
            slot,
            bytes,
            expected_bytes,
        };
        self.sealed_slots.lock().push_back(sealed_slot);
    }

    /// Takes the slots for one step. [`Self::return_slots`] must follow.
    fn take_oldest_slots(&self, batch_bytes: u64) -> VecDeque<SealedSlot> {
        let mut slots = self.sealed_slots.lock();
        let length = get_batch_length(slots.iter().map(|slot| slot.bytes.total), batch_bytes);
        slots.drain(..length).collect()
    }

    fn return_slots(&self, flushed: &[SealedSlot], unflushed: VecDeque<SealedSlot>) {
        for sealed in unflushed.into_iter().rev() {
            self.sealed_slots.lock().push_front(sealed);
        }
        let mut queued_bytes = self.queued_bytes.lock();
        for sealed in flushed {
            queued_bytes.total -= sealed.bytes.total;
            queued_bytes.staged -= sealed.bytes.staged;
        }
    }

    /// Returns whether any memtable was freed.
    pub fn free_unused_memtables(&self) -> bool {
        let is_unused = |tracked: &mut TrackedMemtable| Arc::strong_count(&tracked.memtable) == 1;
        let mut memtables = self.memtables.lock();
        let unused: Vec<_> = memtables.extract_if(.., is_unused).collect();
        let inserted_bytes = unused.iter().map(TrackedMemtable::get_inserted_bytes).sum();
        (self.freed_inserted_bytes).fetch_add(inserted_bytes, Ordering::Relaxed);
        drop(memtables);
        !unused.is_empty()
    }

    pub fn get_memtable_bytes(&self) -> u64 {
        let memtables = self.memtables.lock();
        let sizes = memtables
            .iter()
            .map(|tracked| tracked.memtable.get_memory_bytes());
        sizes.sum()
    }

    pub fn get_queued_bytes(&self) -> QueuedBytes {
        *self.queued_bytes.lock()
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }
}

impl<S> Store<S> {
    /// Writes one sealed memtable or many small ones, and then the manifest if that completes a checkpoint. Returns
    /// whether there was any work.
    ///
    /// Several threads may call this at once. After an error, a later call repeats the work.
    pub fn run_flush(&self) -> Result<bool> {
        self.run_with_cleanup(|| {
            let flush_result = self.flush_oldest_slots();
            let checkpoint_result = self.complete_checkpoint();
            if flush_result.is_err() || checkpoint_result.is_err() {
                self.state.lock().cancel_checkpoints_of_dropped_tables();
            }
            Ok(checkpoint_result? | flush_result?)
        })
    }

    /// Returns the memory that writes, other than staged ones, have taken since the store was opened.
    pub fn get_inserted_bytes(&self) -> u64 {
        let queue = &self.flush_queue;
        let memtables = queue.memtables.lock();
        let sizes = memtables.iter().map(TrackedMemtable::get_inserted_bytes);
        queue.freed_inserted_bytes.load(Ordering::Relaxed) + sizes.sum::<u64>()
    }

    /// Returns the memory of the memtables of stagings that wait for a flush.
    pub fn get_queued_staged_bytes(&self) -> u64 {
        self.flush_queue.get_queued_bytes().staged
    }

    /// Returns the bytes that recent flushes have written for each of [`Self::get_inserted_bytes`].
    pub fn estimate_flush_ratio(&self) -> f64 {
        // The first flush can be that of a tiny table, so a typical checkpoint counts too.
        let typical_bytes = self.get_checkpoint_bytes().max(1) as f64 / 4.0;
        let recent = self.flush_queue.recent_flushes.lock();
        (recent.file_bytes as f64 + TYPICAL_FLUSH_RATIO * typical_bytes)
            / (recent.memory_bytes as f64 + typical_bytes)
    }

    /// Returns whether [`Self::run_flush`] works on a checkpoint that lets files be removed.
    pub fn has_pending_deletion(&self) -> bool {
        self.state.lock().has_pending_deletion()
    }

    fn flush_oldest_slots(&self) -> Result<bool> {
        let queue = &self.flush_queue;
        let mut batch = queue.take_oldest_slots(self.options.get_batch_bytes());
        let (mut flushed, mut tables) = (Vec::new(), BTreeSet::new());
        let mut result = Ok(!batch.is_empty());
        while let Some(sealed) = batch.front() {
            if let Some(slot) = sealed.slot.upgrade() {
                if let Err(error) = self.flush_slot(&slot, sealed.expected_bytes) {
                    result = Err(error);
                    break;
                }
                tables.insert(slot.table);
            }
            flushed.extend(batch.pop_front());
        }
        if !tables.is_empty() {
            self.update_view(None, |state| {
                tables.into_iter().for_each(|id| state.refresh_table(id))
            });
        }
        queue.return_slots(&flushed, batch);
        result
    }

    fn flush_slot(&self, slot: &LayerSlot, expected_bytes: u64) -> Result<()> {
        let layers = [slot.get_layer()];
        let mut builder = RunBuilder::new(
            &self.directory,
            slot.key_prefix,
            self.options.file_bytes,
            expected_bytes,
        );
        if let Layer::Memory(memtable, _) = &layers[0] {
            builder.set_min_version(memtable.get_min_version());
        }
        if let Some(table) = self.load_view().find_table(slot.table) {
            builder.inherit_symbols(table.layers.iter().filter_map(Layer::as_run));
        }
        builder.skips_loading = self.try_skip_loading(slot.table);
        if let Some(origin) = slot.origin {
            builder.set_origin(origin);
        }
        let options = IteratorOptions::sequential(KeyRange::ALL);
        let mut iterator =
            MergingIterator::open(&layers, options).map_err(ReadError::into_storage_error)?;
        while let Some(entry) = iterator.get_entry() {
            builder.add_entry(entry, None)?;
            iterator.advance().map_err(ReadError::into_storage_error)?;
        }
        let (run, written_bytes) = builder.finish([layers[0].get_range_tombstones()], 0)?;
        self.flush_queue
            .written_bytes
            .fetch_add(written_bytes, Ordering::Relaxed);
        if let (Layer::Memory(memtable, _), None) = (&layers[0], slot.origin) {
            let window_bytes = 4 * self.get_checkpoint_bytes();
            let mut recent_flushes = self.flush_queue.recent_flushes.lock();
            recent_flushes.add_flush(memtable.get_memory_bytes(), written_bytes, window_bytes);
        }
        *slot.layer.lock() = Layer::Run(run);
        Ok(())
    }

    fn complete_checkpoint(&self) -> Result<bool> {
        // Without a manifest to write, a flush must not wait for the manifest of a compaction.
        if self.state.lock().find_flushed_checkpoint().is_none() {
            return Ok(false);
        }
        let mut lock = self.manifest_lock.lock();
        let Some(pending) = self.state.lock().find_flushed_checkpoint().cloned() else {
            return Ok(false);
        };
        let previous = self.get_checkpoint();
        let tables = pending.combine_with(&previous.tables);
        let durable =
            self.write_manifest(&mut lock, pending.lsn, pending.metadata.clone(), tables)?;
        self.update_view(None, |state| state.complete_checkpoint(&pending, durable));
        self.reschedule_compaction();
        Ok(true)
    }
}
