//! The single writer of a store. It performs no I/O.
//!
//! Memtable entries and range tombstones carry a sequence number, which increases with each new
//! commit LSN, after each committed staging and after each publication. A view ignores entries above
//! its own sequence number, and gets changes of structure only through [`StoreWriter::publish`].

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Weak};

use rayon::{ThreadPool, ThreadPoolBuilder};
use waybill_memtable::Entry;

use crate::active_layer::ActiveLayer;
use crate::flush::OpenMemtable;
use crate::gaps::{GapReport, MAX_GAP_LENGTH};
use crate::key::KeyRange;
use crate::staging::{StagedMemtables, StagedView, Staging};
use crate::state::Edit;
use crate::write_stamps::PrefixId;
use crate::{KeyPrefix, Store, TableId, TableOptions};

/// The number of layers from stagings at which a checkpoint is due, so that compaction gets them.
const MAX_STAGED_LAYER_COUNT: usize = 8;

/// The rows that other threads must be able to take over to repay waking them: about 1 ms of work.
const MIN_PARALLEL_ROW_COUNT: usize = 2500;

/// Helps the writer with a backlog. The result never depends on the order of the threads.
static INSERT_THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder = ThreadPoolBuilder::new()
        .num_threads(3)
        .thread_name(|_| "insert".into());
    builder.build().expect("cannot start a thread")
});

/// The new image of one row.
#[derive(Clone, Copy, Debug)]
pub struct RowWrite<'a> {
    /// The table of the row.
    pub table: TableId,
    /// The key of the row.
    pub key: &'a [u8],
    /// The bytes of the row, or `None` to delete it.
    pub value: Option<&'a [u8]>,
    /// Returned with the row. It does not affect precedence.
    pub version: u64,
    /// The LSN of the commit. It never decreases from one write to the next.
    pub commit_lsn: u64,
}

struct WriterTable {
    options: TableOptions,
    /// Created by the first write after a seal.
    active_layer: Option<ActiveLayer>,
    /// All writes with a higher sequence number are in the active layer.
    sealed_sequence: u64,
}

impl WriterTable {
    fn new(options: TableOptions) -> Self {
        Self {
            options,
            active_layer: None,
            sealed_sequence: 0,
        }
    }

    /// Returns whether the range of `report` is certain to have no row now.
    fn confirm_gap(&self, report: &GapReport) -> bool {
        let range = KeyRange {
            lower: &report.gap.from,
            upper: Some(&report.gap.before),
        };
        report.sequence >= self.sealed_sequence
            && !self
                .active_layer
                .as_ref()
                .is_some_and(|layer| layer.has_row_in(range))
    }
}

/// What has accumulated since the last checkpoint began.
#[derive(Default)]
struct CheckpointBacklog {
    memory_bytes: u64,
    staged_layer_count: usize,
    /// Only a checkpoint releases the files of a dropped table.
    has_dropped_table: bool,
}

/// Applies commits to a store. They become visible with [`StoreWriter::publish`].
pub struct StoreWriter<S> {
    store: Arc<Store<S>>,
    tables: BTreeMap<TableId, WriterTable>,
    stagings: Vec<Weak<StagedMemtables>>,
    /// At least the memory of their open memtables, which is summed only when this exceeds the budget.
    max_staged_bytes: u64,
    sequence: u64,
    /// The commit LSN that `sequence` belongs to; `None` if the next write needs a new one.
    sequence_lsn: Option<u64>,
    unpublished_edits: Vec<Edit>,
    /// The tables whose active layer has unpublished changes to its range tombstones.
    range_deleted_tables: BTreeSet<TableId>,
    /// Former active layers. They may be flushed only once their entries are published.
    retired_memtables: Vec<OpenMemtable>,
    backlog: CheckpointBacklog,
    has_background_work: bool,
}

impl<S> StoreWriter<S> {
    pub(crate) fn new(store: Arc<Store<S>>) -> Self {
        let checkpoint = store.get_checkpoint();
        let tables = checkpoint
            .tables
            .iter()
            .map(|(&id, table)| (id, WriterTable::new(table.options)));
        Self {
            store,
            tables: tables.collect(),
            stagings: Vec::new(),
            max_staged_bytes: 0,
            sequence: 0,
            sequence_lsn: None,
            unpublished_edits: Vec::new(),
            range_deleted_tables: BTreeSet::new(),
            retired_memtables: Vec::new(),
            backlog: CheckpointBacklog::default(),
            has_background_work: false,
        }
    }

    /// Creates an empty table. Panics if `id` was used before.
    pub fn create_table(&mut self, id: TableId, options: TableOptions) {
        let previous = self.tables.insert(id, WriterTable::new(options));
        assert!(previous.is_none(), "table {id} exists");
        self.unpublished_edits.push(Edit::CreateTable(id, options));
    }

    /// Drops a table. Panics if it does not exist.
    pub fn drop_table(&mut self, id: TableId) {
        // A pending checkpoint never holds the active layer, so that one needs no flush.
        let previous = self.tables.remove(&id);
        assert!(previous.is_some(), "table {id} does not exist");
        self.range_deleted_tables.remove(&id);
        self.unpublished_edits.push(Edit::DropTable(id));
        self.backlog.has_dropped_table = true;
    }

    /// Writes the rows of any number of commits, in order. Panics if a table does not exist.
    pub fn write_rows(&mut self, rows: &[RowWrite<'_>]) {
        let batches = group_by_table(rows, |row| self.get_sequence(row.commit_lsn));
        for (id, entries) in &batches {
            let (stamps, key_prefix) = (&self.store.result_cache.stamps, self.get_key_prefix(*id));
            stamps.stamp_entries(*id, key_prefix, entries, self.sequence);
        }
        let largest_count = batches.values().map(Vec::len).max().unwrap_or(0);
        if rows.len() - largest_count >= MIN_PARALLEL_ROW_COUNT {
            return self.insert_in_parallel(batches);
        }
        for (table, entries) in batches {
            self.insert_entries(table, &entries);
        }
    }

    /// Deletes the rows of `table` with `from <= key < before` that earlier commits or committed
    /// stagings wrote. Rows from [`StoreWriter::write_rows`] with the same `commit_lsn` remain.
    pub fn delete_range(&mut self, table: TableId, from: &[u8], before: &[u8], commit_lsn: u64) {
        let sequence = self.get_sequence(commit_lsn);
        let stamps = &self.store.result_cache.stamps;
        match (self.get_key_prefix(table)).get_scan_prefix(from, Some(before)) {
            Some(prefix) => stamps.stamp_prefix(PrefixId::from_prefix(table, prefix), sequence),
            None => stamps.stamp_table(table, sequence),
        }
        self.add_range_tombstone(table, from, before, sequence);
    }

    /// Covers some of the ranges in which scans have passed many deleted rows with range
    /// tombstones, and publishes those. No row changes. Returns whether there was any work. Panics if
    /// there are unpublished writes.
    pub fn cover_gaps(&mut self) -> bool {
        let mut total_length = 0;
        while total_length < MAX_GAP_LENGTH
            && let Some(report) = self.store.gap_queue.pop()
        {
            if total_length == 0 {
                self.assert_is_published();
                self.sequence += 1;
            }
            total_length += report.gap.length;
            let table = self.tables.get(&report.table);
            if table.is_some_and(|table| table.confirm_gap(&report)) {
                self.add_range_tombstone(
                    report.table,
                    &report.gap.from,
                    &report.gap.before,
                    self.sequence,
                );
            }
        }
        if total_length > 0 {
            let view = self.store.get_view();
            self.publish(view.lsn, &view.schema);
        }
        total_length > 0
    }

    /// Begins an empty staging.
    pub fn begin_staging(&mut self) -> Staging {
        let staging = Staging {
            origin: self.store.directory.allocate_number(),
            memtables: Arc::default(),
            view: StagedView::default(),
        };
        self.stagings.retain(|staging| staging.strong_count() > 0);
        self.stagings.push(Arc::downgrade(&staging.memtables));
        staging
    }

    /// Adds `rows` to `staging`. The last write of a key wins. Ignores `commit_lsn`, and the rows of
    /// tables that do not exist.
    pub fn stage_rows(&mut self, staging: &mut Staging, rows: &[RowWrite<'_>]) {
        for (id, entries) in group_by_table(rows, |_| 0) {
            let Some(table) = self.tables.get(&id) else {
                continue;
            };
            let mut memtables = staging.memtables.lock();
            let initial_bytes = memtables.get(&id).map_or(0, OpenMemtable::get_memory_bytes);
            let memtable = memtables.entry(id).or_insert_with(|| {
                let (queue, key_prefix) = (&self.store.flush_queue, table.options.key_prefix);
                let memtable = queue.create_memtable(id, key_prefix, Some(staging.origin));
                staging.view.add_slot(memtable.slot.clone());
                memtable
            });
            memtable.writer.insert_batch(&entries);
            self.max_staged_bytes += memtable.get_memory_bytes().saturating_sub(initial_bytes);
        }
        while self.max_staged_bytes > self.store.options.staging_bytes {
            self.spill_largest_memtable();
        }
    }

    /// Applies the rows of `staging` above all earlier writes and below all later ones, also those
    /// with the same `commit_lsn`. The cost does not depend on the number of rows beyond
    /// `staging_copy_bytes`.
    pub fn commit_staging(&mut self, staging: Staging, commit_lsn: u64) {
        let mut open_memtables = mem::take(&mut *staging.memtables.lock());
        let mut copy_budget_bytes = self.store.options.staging_copy_bytes;
        self.sequence_lsn = None;
        let sequence = self.get_sequence(commit_lsn);
        self.sequence_lsn = None;
        for slot in staging.view.get_slots().iter() {
            if !self.tables.contains_key(&slot.table) {
                continue;
            }
            (self.store.result_cache.stamps).stamp_table(slot.table, sequence);
            let is_open = |memtable: &OpenMemtable| Arc::ptr_eq(&memtable.slot, slot);
            if open_memtables.get(&slot.table).is_some_and(is_open)
                && let Some(memtable) = open_memtables.remove(&slot.table)
            {
                let memory_bytes = memtable.get_memory_bytes();
                if memory_bytes <= copy_budget_bytes {
                    copy_budget_bytes -= memory_bytes;
                    self.copy_memtable(&memtable, sequence);
                    continue;
                }
                self.backlog.memory_bytes += memory_bytes;
                self.seal_memtable(memtable);
            } else {
                // Replaying a staging that had to spill would take long.
                self.backlog.memory_bytes += self.store.get_checkpoint_bytes();
            }
            self.retire_active_layer(slot.table);
            self.unpublished_edits.push(Edit::AddLayer(slot.clone()));
            self.backlog.staged_layer_count += 1;
        }
    }

    /// Atomically makes all writes so far visible as the state at `lsn`.
    pub fn publish(&mut self, lsn: u64, schema: &Arc<S>) {
        for id in mem::take(&mut self.range_deleted_tables) {
            let layer = self.tables[&id].active_layer.iter();
            self.unpublished_edits
                .extend(layer.map(ActiveLayer::create_range_tombstone_edit));
        }
        self.store
            .update_view(Some((lsn, self.sequence, schema)), |state| {
                for edit in self.unpublished_edits.drain(..) {
                    state.apply_edit(edit);
                }
            });
        self.sequence_lsn = None;
        self.store
            .unsealed_bytes
            .store(self.backlog.memory_bytes, Relaxed);
        for memtable in mem::take(&mut self.retired_memtables) {
            self.seal_memtable(memtable);
        }
    }

    /// Returns whether the writes since the last checkpoint began call for another one.
    pub fn is_checkpoint_due(&self) -> bool {
        self.backlog.memory_bytes >= self.store.get_checkpoint_bytes().max(1)
            || self.backlog.staged_layer_count >= MAX_STAGED_LAYER_COUNT
            || self.backlog.has_dropped_table
    }

    /// Begins a checkpoint at the last published LSN, which [`Store::run_flush`] makes durable. It
    /// may be skipped in favor of a later one. Panics if there are unpublished writes.
    pub fn begin_checkpoint(&mut self, metadata: Vec<u8>) {
        self.assert_is_published();
        let view = self.store.get_view();
        // The checkpoint is registered first, so that the flush of its last slot finds it.
        self.store.state.lock().begin_checkpoint(view.lsn, metadata);
        self.store.unsealed_bytes.store(0, Relaxed);
        for table in self.tables.values_mut() {
            if let Some(layer) = table.active_layer.take() {
                table.sealed_sequence = self.sequence;
                self.store.flush_queue.seal(layer.memtable);
            }
        }
        self.backlog = CheckpointBacklog::default();
        self.has_background_work = true;
    }

    /// Returns whether [`Store::run_flush`] has got new work since the last call.
    pub fn take_background_work_flag(&mut self) -> bool {
        mem::take(&mut self.has_background_work)
    }

    fn get_sequence(&mut self, commit_lsn: u64) -> u64 {
        if self.sequence_lsn.replace(commit_lsn) != Some(commit_lsn) {
            self.sequence += 1;
        }
        self.sequence
    }

    fn get_key_prefix(&self, id: TableId) -> KeyPrefix {
        match self.tables.get(&id) {
            Some(table) => table.options.key_prefix,
            None => panic!("table {id} does not exist"),
        }
    }

    fn assert_is_published(&self) {
        let view = self.store.load_view();
        assert!(
            view.sequence == self.sequence && self.unpublished_edits.is_empty(),
            "there are unpublished writes after LSN {}",
            view.lsn
        );
    }

    fn insert_entries(&mut self, table: TableId, entries: &[Entry<'_>]) {
        if self.modify_active_layer(table, |layer| layer.insert_entries(entries)) {
            self.range_deleted_tables.insert(table);
        }
    }

    fn add_range_tombstone(&mut self, table: TableId, from: &[u8], before: &[u8], sequence: u64) {
        self.modify_active_layer(table, |layer| layer.delete_range(from, before, sequence));
        self.range_deleted_tables.insert(table);
    }

    /// Tables share no memtable, and nothing is visible before the next publication.
    fn insert_in_parallel(&mut self, batches: BTreeMap<TableId, Vec<Entry<'_>>>) {
        let mut jobs = Vec::new();
        for (id, entries) in batches {
            let initial_bytes = self.modify_active_layer(id, |layer| layer.get_memory_bytes());
            self.backlog.memory_bytes -= initial_bytes;
            let layer = self
                .tables
                .get_mut(&id)
                .and_then(|table| table.active_layer.take());
            jobs.push((
                id,
                layer.expect("the layer was just created"),
                entries,
                false,
            ));
        }
        INSERT_THREADS.in_place_scope(|scope| {
            let mut inserts = jobs.iter_mut().map(|(_, layer, entries, has_changed)| {
                move || *has_changed = layer.insert_entries(entries)
            });
            let own_insert = inserts.next_back();
            inserts.for_each(|mut insert| scope.spawn(move |_| insert()));
            own_insert.into_iter().for_each(|mut insert| insert());
        });
        for (id, layer, _, has_changed_ranges) in jobs {
            self.backlog.memory_bytes += layer.get_memory_bytes();
            self.range_deleted_tables
                .extend(has_changed_ranges.then_some(id));
            self.tables
                .entry(id)
                .and_modify(|table| table.active_layer = Some(layer));
        }
    }

    fn modify_active_layer<T>(
        &mut self,
        id: TableId,
        modify: impl FnOnce(&mut ActiveLayer) -> T,
    ) -> T {
        let Some(table) = self.tables.get_mut(&id) else {
            panic!("table {id} does not exist");
        };
        let old_layer = table.active_layer.as_ref();
        self.backlog.memory_bytes -= old_layer.map_or(0, ActiveLayer::get_memory_bytes);
        let layer = table.active_layer.get_or_insert_with(|| {
            let queue = &self.store.flush_queue;
            let memtable = queue.create_memtable(id, table.options.key_prefix, None);
            self.unpublished_edits
                .push(Edit::AddLayer(memtable.slot.clone()));
            ActiveLayer::new(memtable)
        });
        let result = modify(layer);
        self.backlog.memory_bytes += layer.get_memory_bytes();
        result
    }

    fn retire_active_layer(&mut self, id: TableId) {
        let table = self.tables.get_mut(&id).expect("the table exists");
        table.sealed_sequence = self.sequence;
        if let Some(layer) = table.active_layer.take() {
            self.unpublished_edits
                .push(layer.create_range_tombstone_edit());
            self.retired_memtables.push(layer.memtable);
        }
    }

    fn seal_memtable(&mut self, memtable: OpenMemtable) {
        self.store.flush_queue.seal(memtable);
        self.has_background_work = true;
    }

    fn copy_memtable(&mut self, source: &OpenMemtable, sequence: u64) {
        let memtable = source.writer.get_memtable();
        let entries = memtable.scan(Bound::Unbounded, false, u64::MAX);
        let entries = entries.map(|entry| Entry {
            commit_lsn: sequence,
            ..entry
        });
        let entries: Vec<_> = entries.collect();
        self.insert_entries(source.slot.table, &entries);
    }

    /// Seals the largest memtable of all stagings if they exceed their budget. Otherwise makes
    /// `max_staged_bytes` exact.
    fn spill_largest_memtable(&mut self) {
        let mut sizes = Vec::new();
        for staging in self.stagings.iter().filter_map(Weak::upgrade) {
            for (&table, memtable) in staging.lock().iter() {
                sizes.push((memtable.get_memory_bytes(), staging.clone(), table));
            }
        }
        self.max_staged_bytes = sizes.iter().map(|(size, ..)| size).sum();
        if self.max_staged_bytes <= self.store.options.staging_bytes {
            return;
        }
        let largest = sizes.into_iter().max_by_key(|(size, ..)| *size);
        let memtable = largest.and_then(|(_, staging, table)| staging.lock().remove(&table));
        self.seal_memtable(memtable.expect("a nonzero total has a largest part"));
    }
}

/// Splits `rows` into one batch per table, because a memtable overlaps the cache misses of a batch.
fn group_by_table<'a>(
    rows: &[RowWrite<'a>],
    mut get_sequence: impl FnMut(&RowWrite<'a>) -> u64,
) -> BTreeMap<TableId, Vec<Entry<'a>>> {
    let mut batches = BTreeMap::<_, Vec<_>>::new();
    for row in rows {
        batches.entry(row.table).or_default().push(Entry {
            key: row.key,
            version: row.version,
            value: row.value,
            commit_lsn: get_sequence(row),
        });
    }
    batches
}
