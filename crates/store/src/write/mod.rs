//! The single writer of a store. It performs no I/O.
//!
//! Memtable entries and range tombstones carry a sequence number, which increases with each new
//! commit LSN, after each committed staging and after each publication. A view ignores entries above
//! its own sequence number, and gets changes of structure only through a
//! [`Publication`](publication::Publication).

mod active_layer;
mod boundary;
mod checkpoint_backlog;
mod coalescing;
mod deduplication;
mod expiry;
pub(crate) mod flush;
mod insert;
mod insert_job;
mod job_queue;
pub(crate) mod publication;
mod row_buffer;
pub(crate) mod staging;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waybill_entry::EntryValue;

use self::active_layer::ActiveLayer;
use self::checkpoint_backlog::CheckpointBacklog;
use self::flush::OpenMemtable;
use self::insert::PendingInserts;
use self::insert_job::MemtableTarget;
use self::row_buffer::RowBuffer;
use crate::row_cache::TableCache;
use crate::state::Edit;
use crate::{SequenceNumber, Store, TableId, TableOptions};

/// A write of one row.
#[derive(Clone, Copy, Debug)]
pub struct RowWrite<'a> {
    /// The table of the row.
    pub table: TableId,
    /// The key of the row.
    pub key: &'a [u8],
    /// The new row, an operand or a deletion.
    pub value: EntryValue<&'a [u8]>,
    /// Returned with the row. It does not affect precedence.
    pub version: u64,
    /// The LSN of the commit. It never decreases from one write to the next.
    pub commit_lsn: u64,
}

struct WriterTable {
    options: TableOptions,
    cache: Arc<TableCache>,
    /// Created by the first write after a seal.
    active_layer: Option<ActiveLayer>,
    /// All writes with a higher sequence number are in the active layer.
    sealed_sequence: SequenceNumber,
    /// The rows with a lower version have expired.
    expiry_lsn: u64,
    /// The `expiry_lsn` of the last marker that this writer has added to the table.
    marked_expiry_lsn: u64,
}

impl WriterTable {
    fn new(options: TableOptions, expiry_lsn: u64, cache: Arc<TableCache>) -> Self {
        Self {
            options,
            cache,
            active_layer: None,
            sealed_sequence: SequenceNumber::ZERO,
            expiry_lsn,
            marked_expiry_lsn: 0,
        }
    }
}

/// Applies commits to a store. They become visible through [`StoreWriter::prepare_publication`].
pub struct StoreWriter<S> {
    store: Arc<Store<S>>,
    tables: BTreeMap<TableId, WriterTable>,
    inserts: PendingInserts,
    sequence: SequenceNumber,
    /// The commit LSN that `sequence` belongs to; `None` if the next write needs a new one.
    sequence_lsn: Option<u64>,
    /// The sequence number of the last prepared publication. The next three fields go into the next one.
    prepared_sequence: SequenceNumber,
    edits: Vec<Edit>,
    /// The tables whose active layer has changed its range tombstones.
    range_deleted_tables: BTreeSet<TableId>,
    /// Full memtables. They may be flushed only once their entries are published.
    retired_memtables: Vec<OpenMemtable>,
    backlog: CheckpointBacklog,
}

impl<S> StoreWriter<S> {
    pub(crate) fn new(store: Arc<Store<S>>) -> Self {
        let checkpoint = store.get_checkpoint();
        let view = store.get_view();
        let tables = checkpoint.tables.iter().map(|(&id, table)| {
            let cache = view
                .find_table(id)
                .expect("the view is that of the checkpoint")
                .cache
                .clone();
            (id, WriterTable::new(table.options, table.expiry_lsn, cache))
        });
        let key_prefixes = tables
            .clone()
            .map(|(id, table)| (id, table.options.key_prefix));
        store.stagings.key_prefixes.lock().extend(key_prefixes);
        Self {
            inserts: PendingInserts::new(store.options.insert_thread_count),
            store,
            tables: tables.collect(),
            sequence: SequenceNumber::ZERO,
            sequence_lsn: None,
            prepared_sequence: SequenceNumber::ZERO,
            edits: Vec::new(),
            range_deleted_tables: BTreeSet::new(),
            retired_memtables: Vec::new(),
            backlog: CheckpointBacklog::default(),
        }
    }

    /// Returns the store that this writer changes.
    pub fn get_store(&self) -> &Arc<Store<S>> {
        &self.store
    }

    /// Creates an empty table. Panics if `id` was used before.
    pub fn create_table(&mut self, id: TableId, options: TableOptions) {
        let cache = self.store.row_cache.add_table(id, options);
        let previous = self
            .tables
            .insert(id, WriterTable::new(options, 0, cache.clone()));
        assert!(previous.is_none(), "table {id} exists");
        let key_prefixes = &self.store.stagings.key_prefixes;
        key_prefixes.lock().insert(id, options.key_prefix);
        self.edits.push(Edit::CreateTable(id, options, cache));
    }

    /// Drops a table. Panics if it does not exist.
    pub fn drop_table(&mut self, id: TableId) {
        self.finish_inserts();
        // A pending checkpoint never holds the active layer, so that one needs no flush.
        let previous = self.tables.remove(&id);
        assert!(previous.is_some(), "table {id} does not exist");
        self.store.stagings.key_prefixes.lock().remove(&id);
        self.range_deleted_tables.remove(&id);
        self.edits.push(Edit::DropTable(id));
        self.backlog.has_dropped_table = true;
    }

    /// Deletes the rows of `table` with `from <= key < before` that earlier commits or committed
    /// stagings wrote. Rows from [`StoreWriter::add_row`] with the same `commit_lsn` remain.
    /// Must precede the operands of its commit, which would already be folded into deleted rows.
    pub fn delete_range(&mut self, table: TableId, from: &[u8], before: &[u8], commit_lsn: u64) {
        self.finish_inserts();
        let sequence = self.assign_sequence_number(commit_lsn);
        self.tables[&table]
            .cache
            .delete_range(from, before, sequence);
        if let Some(table) = self.store.load_view().find_table(table) {
            self.backlog.add_deleted_range(&table.layers, from, before);
        }
        self.add_range_tombstone(table, from, before, sequence);
    }

    /// Returns whether the writes since the last checkpoint began call for another one.
    pub fn is_checkpoint_due(&self) -> bool {
        self.backlog
            .is_checkpoint_due(self.store.get_checkpoint_bytes())
    }

    /// Returns the memory of the inserts since the last checkpoint began, unpublished ones included.
    #[inline]
    pub fn get_unsealed_bytes(&self) -> u64 {
        self.backlog.memory_bytes
    }

    #[inline]
    fn assign_sequence_number(&mut self, commit_lsn: u64) -> SequenceNumber {
        if self.sequence_lsn.replace(commit_lsn) != Some(commit_lsn) {
            self.sequence = self.sequence.next();
        }
        self.sequence
    }

    fn add_range_tombstone(
        &mut self,
        table: TableId,
        from: &[u8],
        before: &[u8],
        sequence: SequenceNumber,
    ) {
        self.change_range_tombstones(table, |layer| {
            layer.delete_range(from, before, sequence);
            true
        });
    }

    /// `change` returns whether it has changed the range tombstones of the active layer.
    fn change_range_tombstones(
        &mut self,
        id: TableId,
        change: impl FnOnce(&mut ActiveLayer) -> bool,
    ) {
        let layer = self.get_active_layer(id);
        let initial_bytes = layer.get_range_tombstone_bytes();
        if change(layer) {
            self.backlog.memory_bytes += layer.get_range_tombstone_bytes();
            self.backlog.memory_bytes -= initial_bytes;
            self.range_deleted_tables.insert(id);
        }
    }

    /// Records `rows` in the active layer, and returns what they must be inserted into.
    fn prepare_insert(
        &mut self,
        id: TableId,
        rows: &RowBuffer,
    ) -> (MemtableTarget, Arc<TableCache>) {
        self.change_range_tombstones(id, |layer| layer.record_rows(rows));
        let target = self.get_active_layer(id).create_target();
        (target, self.tables[&id].cache.clone())
    }

    /// Creates the layer if the table has none.
    fn get_active_layer(&mut self, id: TableId) -> &mut ActiveLayer {
        let Some(table) = self.tables.get_mut(&id) else {
            panic!("table {id} does not exist");
        };
        table.active_layer.get_or_insert_with(|| {
            let (queue, key_prefix) = (&self.store.flush_queue, table.options.key_prefix);
            let memtable = queue.create_memtable(id, key_prefix, None, self.store.operator);
            self.edits.push(Edit::AddLayer(memtable.slot.clone()));
            ActiveLayer::new(memtable)
        })
    }

    fn retire_active_layer(&mut self, id: TableId) {
        self.finish_inserts();
        let table = self.tables.get_mut(&id).expect("the table exists");
        table.sealed_sequence = self.sequence;
        if let Some(layer) = table.active_layer.take() {
            self.edits.push(layer.create_range_tombstone_edit());
            self.retired_memtables.push(layer.into_memtable());
        }
    }
}
