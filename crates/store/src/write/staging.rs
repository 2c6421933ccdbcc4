//! Transactions that are too large to buffer: their rows go into private layers as they arrive.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use waybill_entry::{FoldedEntry, MergeOperator};
use waybill_memtable::Entry;
use waybill_prefetch::interleave::run_to_completion;
use waybill_sstable::{IoMode, ReadError};

use super::{RowWrite, StoreWriter};
use crate::key::LookupKey;
use crate::layer::LayerSlot;
use crate::read::lookup::find_entry;
use crate::row_cache::StagedFilters;
use crate::state::Edit;
use crate::write::flush::OpenMemtable;
use crate::{KeyPrefix, SequenceNumber, Store, TableId};

/// Such a memtable is always copied, which costs less than the file that it would become.
const SMALL_MEMTABLE_BYTES: u64 = 4096;
/// The insert of an operand copies its row. A batch that may copy more than this is staged key by
/// key, with one copy and one check of the budget for each.
const MAX_BATCH_COPY_BYTES: u64 = 4 << 20;

/// The memtable of each table that a staging currently fills. [`StagingBudget`] also refers to these.
type StagedMemtables = Mutex<BTreeMap<TableId, OpenMemtable>>;

/// Rows that no view shows until [`commit_staging`](crate::StoreWriter::commit_staging). Dropping
/// the staging and its [`StagedView`]s discards them.
pub struct Staging {
    origin: u64,
    memtables: Arc<StagedMemtables>,
    view: StagedView,
    tables_with_operands: BTreeSet<TableId>,
    /// Tells the row cache which of its entries the commit invalidates.
    key_filters: StagedFilters,
}

impl Staging {
    /// Returns a reader of the rows that are staged now or later. It stays valid after the commit.
    pub fn get_view(&self) -> StagedView {
        self.view.clone()
    }

    /// Returns the length of the longest value in `entries` and in the open memtable of table `id`.
    fn get_max_value_bytes(&self, id: TableId, entries: &[Entry<'_>]) -> u64 {
        let staged_bytes =
            (self.memtables.lock().get(&id)).map_or(0, OpenMemtable::get_max_value_bytes);
        let lengths = entries.iter().map(|entry| entry.value.get_length() as u64);
        lengths.fold(staged_bytes, u64::max)
    }
}

/// Reads the rows of a [`Staging`] from any thread.
#[derive(Clone)]
pub struct StagedView {
    /// Oldest first. Replaced as a whole, so that a reader holds the lock only for a clone.
    slots: Arc<RwLock<Arc<Vec<Arc<LayerSlot>>>>>,
    operator: &'static dyn MergeOperator,
}

impl StagedView {
    /// Returns the effect of the staged writes of `key` in `table`, or `None` if there is none.
    pub fn get(
        &self,
        table: TableId,
        key: &[u8],
        mode: IoMode,
    ) -> Result<Option<FoldedEntry>, ReadError> {
        let slots = self.get_slots();
        let mut slots = slots
            .iter()
            .rev()
            .filter(|slot| slot.table == table)
            .peekable();
        let Some(key) = slots
            .peek()
            .map(|slot| LookupKey::new(slot.key_prefix, key))
        else {
            return Ok(None);
        };
        let layers: Vec<_> = slots.map(|slot| slot.get_layer()).collect();
        let entry = run_to_completion(find_entry(
            &layers,
            key,
            SequenceNumber::MAX,
            mode,
            self.operator,
        ))?;
        Ok(entry.map(|entry| FoldedEntry::new(entry.get_version(), entry.get_value())))
    }

    fn get_slots(&self) -> Arc<Vec<Arc<LayerSlot>>> {
        self.slots.read().clone()
    }

    fn add_slot(&self, slot: Arc<LayerSlot>) {
        Arc::make_mut(&mut self.slots.write()).push(slot);
    }
}

/// What the stagings of a store share. It lets any thread stage rows without the writer.
#[derive(Default)]
pub(crate) struct StagingContext {
    budget: Mutex<StagingBudget>,
    /// The writer's tables, which include the unpublished ones.
    pub(super) key_prefixes: Mutex<BTreeMap<TableId, KeyPrefix>>,
}

/// Tracks the open memtables of all stagings, which share one budget.
#[derive(Default)]
struct StagingBudget {
    stagings: Vec<Weak<StagedMemtables>>,
    /// At least the memory of their open memtables, which is summed only when this exceeds the budget.
    max_staged_bytes: u64,
}

impl StagingBudget {
    fn add_staging(&mut self, staging: &Staging) {
        self.stagings.retain(|staging| staging.strong_count() > 0);
        self.stagings.push(Arc::downgrade(&staging.memtables));
    }

    /// If all memtables exceed `budget_bytes`, removes the largest ones from their stagings. They
    /// free at least an eighth of it, because finding them takes time for each memtable.
    fn take_excess_memtables(&mut self, budget_bytes: u64) -> Vec<OpenMemtable> {
        let mut memtables = Vec::new();
        if self.max_staged_bytes <= budget_bytes {
            return memtables;
        }
        let mut sizes = Vec::new();
        for staging in self.stagings.iter().filter_map(Weak::upgrade) {
            for (&table, memtable) in staging.lock().iter() {
                sizes.push((memtable.get_memory_bytes(), staging.clone(), table));
            }
        }
        self.max_staged_bytes = sizes.iter().map(|(size, ..)| size).sum();
        if self.max_staged_bytes <= budget_bytes {
            return memtables;
        }
        sizes.sort_by_key(|(size, ..)| *size);
        while self.max_staged_bytes > budget_bytes - budget_bytes / 8
            && let Some((size, staging, table)) = sizes.pop()
        {
            self.max_staged_bytes -= size;
            memtables.extend(staging.lock().remove(&table));
        }
        memtables
    }
}

impl<S> Store<S> {
    /// Begins an empty staging.
    pub fn begin_staging(&self) -> Staging {
        let staging = Staging {
            origin: self.directory.allocate_number(),
            memtables: Arc::default(),
            tables_with_operands: BTreeSet::new(),
            key_filters: self.row_cache.create_staged_filters(),
            view: StagedView {
                slots: Arc::default(),
                operator: self.operator,
            },
        };
        self.stagings.budget.lock().add_staging(&staging);
        staging
    }

    /// Adds `rows` to `staging`. The last write of a key wins. Ignores `commit_lsn`, and the rows of
    /// tables that do not exist. Returns whether [`Store::run_flush`] has got new work.
    pub fn stage_rows(&self, staging: &mut Staging, rows: &[RowWrite<'_>]) -> bool {
        let mut has_sealed = false;
        for (id, mut entries) in group_by_table(rows) {
            let Some(key_prefix) = self.stagings.key_prefixes.lock().get(&id).copied() else {
                continue;
            };
            (self.row_cache).record_staged_entries(
                &mut staging.key_filters,
                id,
                key_prefix,
                &entries,
            );
            let operands = entries.iter().filter(|entry| entry.value.is_operand());
            let operand_count = operands.count() as u64;
            if operand_count > 0 {
                staging.tables_with_operands.insert(id);
            }
            if operand_count * staging.get_max_value_bytes(id, &entries) <= MAX_BATCH_COPY_BYTES {
                has_sealed |= self.stage_entries(staging, id, key_prefix, &entries);
                continue;
            }
            entries.sort_by_key(|entry| entry.key);
            for key_entries in entries.chunk_by(|older, newer| older.key == newer.key) {
                let (newest, older_entries) = key_entries.split_last().expect("a key has an entry");
                let mut folded = FoldedEntry::new(newest.version, newest.value);
                for older in older_entries.iter().rev() {
                    folded.add_older(self.operator, older.version, older.value);
                }
                let entry = Entry {
                    version: folded.get_version(),
                    value: folded.get_value(),
                    ..*newest
                };
                has_sealed |= self.stage_entries(staging, id, key_prefix, &[entry]);
            }
        }
        has_sealed
    }

    /// Inserts `entries` of table `id` and enforces the budget. Returns whether a memtable was sealed.
    fn stage_entries(
        &self,
        staging: &Staging,
        id: TableId,
        key_prefix: KeyPrefix,
        entries: &[Entry<'_>],
    ) -> bool {
        let (mut memtables, queue) = (staging.memtables.lock(), &self.flush_queue);
        let initial_bytes = memtables.get(&id).map_or(0, OpenMemtable::get_memory_bytes);
        let memtable = memtables.entry(id).or_insert_with(|| {
            let memtable =
                queue.create_memtable(id, key_prefix, Some(staging.origin), self.operator);
            staging.view.add_slot(memtable.slot.clone());
            memtable
        });
        memtable.writer.insert_batch(entries);
        // Staging never waits for a flush, so its memory must stay proportional to its input.
        if memtable.writer.get_memtable().get_folded_bytes() > memtable.get_memory_bytes() / 4 * 3 {
            queue.rebuild_memtable(memtable, self.operator);
        }
        let added_bytes = memtable.get_memory_bytes().saturating_sub(initial_bytes);
        drop(memtables);
        let mut budget = self.stagings.budget.lock();
        budget.max_staged_bytes += added_bytes;
        let memtables = budget.take_excess_memtables(self.options.staging_bytes);
        let has_sealed = !memtables.is_empty();
        for memtable in memtables {
            self.flush_queue.seal(memtable);
        }
        has_sealed
    }
}

impl<S> StoreWriter<S> {
    /// Applies the rows of `staging` above all earlier writes and below all later ones, also those
    /// with the same `commit_lsn`. The cost does not depend on the number of rows beyond
    /// `staging_copy_bytes` and a few for each table.
    pub fn commit_staging(&mut self, mut staging: Staging, commit_lsn: u64) {
        self.finish_inserts();
        let mut open_memtables = mem::take(&mut *staging.memtables.lock());
        let mut copy_budget_bytes = self.store.options.staging_copy_bytes;
        self.sequence_lsn = None;
        let sequence = self.assign_sequence_number(commit_lsn);
        self.sequence_lsn = None;
        for slot in staging.view.get_slots().iter() {
            if !self.tables.contains_key(&slot.table) {
                continue;
            }
            if staging.tables_with_operands.contains(&slot.table) {
                self.add_expiry_marker(slot.table);
            }
            let is_open = |memtable: &OpenMemtable| Arc::ptr_eq(&memtable.slot, slot);
            if open_memtables.get(&slot.table).is_some_and(is_open)
                && let Some(memtable) = open_memtables.remove(&slot.table)
            {
                let memory_bytes = memtable.get_memory_bytes();
                if memory_bytes <= copy_budget_bytes.max(SMALL_MEMTABLE_BYTES) {
                    copy_budget_bytes = copy_budget_bytes.saturating_sub(memory_bytes);
                    self.copy_memtable(&memtable, sequence);
                    continue;
                }
                self.backlog.memory_bytes += memory_bytes;
                self.retired_memtables.push(memtable);
            } else {
                // Replaying a staging that had to spill would take long.
                self.backlog.memory_bytes += self.store.get_checkpoint_bytes();
            }
            if let Some(filter) = staging.key_filters.take_filter(slot.table) {
                self.tables[&slot.table]
                    .cache
                    .commit_import(filter, sequence);
            }
            self.retire_active_layer(slot.table);
            self.edits.push(Edit::AddLayer(slot.clone()));
            self.backlog.staged_layer_count += 1;
        }
    }

    fn copy_memtable(&mut self, source: &OpenMemtable, sequence: SequenceNumber) {
        for mut entry in source.iter_entries() {
            entry.sequence_number = sequence;
            self.add_entry(source.slot.table, entry);
        }
        self.finish_inserts();
    }
}

/// Splits `rows` into one batch per table, because a memtable overlaps the cache misses of a batch.
fn group_by_table<'a>(rows: &[RowWrite<'a>]) -> Vec<(TableId, Vec<Entry<'a>>)> {
    // Counting first is cheaper than growing the batches.
    let mut counts = SmallVec::<[(TableId, usize); 8]>::new();
    for row in rows {
        match counts.binary_search_by_key(&row.table, |count| count.0) {
            Ok(index) => counts[index].1 += 1,
            Err(index) => counts.insert(index, (row.table, 1)),
        }
    }
    let create_batch = |&(table, count)| (table, Vec::with_capacity(count));
    let mut batches = Vec::from_iter(counts.iter().map(create_batch));
    for row in rows {
        let index = counts.partition_point(|count| count.0 < row.table);
        batches[index].1.push(Entry {
            key: row.key,
            version: row.version,
            value: row.value,
            sequence_number: SequenceNumber::ZERO,
        });
    }
    batches
}
