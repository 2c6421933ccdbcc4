//! The published structure of all tables, from which views are built.
//!
//! The layers of a table are its recent slots, followed by its runs in the durable checkpoint.
//!
//! Invariants:
//! - Compaction changes only the runs of the durable checkpoint. So every manifest is exact at its
//!   LSN, whatever has been committed, flushed or dropped since.
//! - A slot moves from the recent layers to the durable checkpoint in one step, oldest first.
//! - Nothing unpublished is here, except memtable entries above the sequence number of the view.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use crate::layer::{Layer, LayerSlot};
use crate::range_tombstones::RangeTombstones;
use crate::read::view::TableView;
use crate::row_cache::{RowCache, TableCache};
use crate::run::Run;
use crate::{Checkpoint, TableId, TableOptions};

/// With this many checkpoints waiting, a new one replaces the newest of them.
const MAX_PENDING_CHECKPOINT_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct DurableTable {
    pub options: TableOptions,
    /// The rows with a lower version have expired.
    pub expiry_lsn: u64,
    /// Newest first.
    pub runs: Vec<Arc<Run>>,
}

pub(crate) type DurableTables = BTreeMap<TableId, DurableTable>;

#[derive(Clone)]
struct RecentTable {
    options: TableOptions,
    expiry_lsn: u64,
    cache: Arc<TableCache>,
    /// Newest first.
    slots: VecDeque<Arc<LayerSlot>>,
}

type RecentTables = BTreeMap<TableId, RecentTable>;

/// A checkpoint that has begun and is not yet durable.
#[derive(Clone)]
pub(crate) struct PendingCheckpoint {
    /// Increases with each checkpoint.
    serial_number: u64,
    pub lsn: u64,
    pub metadata: Vec<u8>,
    tables: RecentTables,
}

impl PendingCheckpoint {
    fn is_flushed(&self) -> bool {
        let mut slots = self.tables.values().flat_map(|table| &table.slots);
        slots.all(|slot| slot.get_run().is_some())
    }

    /// Returns the tables of this flushed checkpoint, given those of the durable one.
    pub fn combine_with(&self, durable: &DurableTables) -> DurableTables {
        let tables = self.tables.iter().map(|(&id, table)| {
            let new_runs = table.slots.iter().filter_map(|slot| slot.get_run());
            let new_runs = new_runs.filter(|run| !run.is_empty());
            let old_runs = durable.get(&id).into_iter().flat_map(|table| &table.runs);
            let runs = new_runs.chain(old_runs.cloned()).collect();
            let table = DurableTable {
                options: table.options,
                expiry_lsn: table.expiry_lsn,
                runs,
            };
            (id, table)
        });
        tables.collect()
    }
}

/// A change of structure. The writer collects these until it publishes.
pub(crate) enum Edit {
    CreateTable(TableId, TableOptions, Arc<TableCache>),
    DropTable(TableId),
    SetExpiryLsn(TableId, u64),
    /// Adds the newest layer of its table.
    AddLayer(Arc<LayerSlot>),
    /// Replaces the range tombstones of a slot that is not yet queued for a flush.
    SetRangeTombstones(Arc<LayerSlot>, RangeTombstones),
}

pub(crate) struct State {
    recent_tables: RecentTables,
    /// Oldest first.
    pending_checkpoints: VecDeque<PendingCheckpoint>,
    checkpoint_count: u64,
    pub durable: Arc<Checkpoint>,
    /// The tables for the next view, sorted by id.
    pub table_views: Arc<Vec<TableView>>,
}

impl State {
    pub fn new(durable: Arc<Checkpoint>, row_cache: &Arc<RowCache>) -> Self {
        let mut state = Self {
            recent_tables: RecentTables::new(),
            pending_checkpoints: VecDeque::new(),
            checkpoint_count: 0,
            durable: durable.clone(),
            table_views: Arc::default(),
        };
        for (&id, table) in &durable.tables {
            let cache = row_cache.add_table(id, table.options);
            state.add_table(id, table.options, table.expiry_lsn, cache);
            state.refresh_table(id);
        }
        state
    }

    pub fn apply_edit(&mut self, edit: Edit) {
        let table = match edit {
            Edit::CreateTable(id, options, cache) => {
                let is_reused = self.durable.tables.contains_key(&id);
                assert!(!is_reused, "table id {id} is reused");
                self.add_table(id, options, 0, cache);
                id
            }
            Edit::DropTable(id) => {
                self.recent_tables.remove(&id);
                id
            }
            Edit::SetExpiryLsn(id, expiry_lsn) => {
                let table = self.recent_tables.get_mut(&id).expect("the table exists");
                table.expiry_lsn = expiry_lsn;
                id
            }
            Edit::AddLayer(slot) => {
                let id = slot.table;
                let table = self.recent_tables.get_mut(&id).expect("the table exists");
                table.slots.push_front(slot);
                id
            }
            Edit::SetRangeTombstones(slot, new_tombstones) => {
                match &mut *slot.layer.lock() {
                    Layer::Memory(_, range_tombstones) => *range_tombstones = new_tombstones,
                    Layer::Run(_) => unreachable!("the slot was flushed before its last edit"),
                }
                slot.table
            }
        };
        self.refresh_table(table);
    }

    /// Rebuilds the entry of table `id` in `table_views`.
    pub fn refresh_table(&mut self, id: TableId) {
        let table_view = self.recent_tables.get(&id).map(|table| {
            let recent_layers = table.slots.iter().map(|slot| slot.get_layer());
            let durable_table = self.durable.tables.get(&id);
            let runs = durable_table.into_iter().flat_map(|table| &table.runs);
            TableView {
                id,
                key_prefix: table.options.key_prefix,
                expiry_lsn: table.expiry_lsn,
                cache: table.cache.clone(),
                layers: recent_layers.chain(runs.cloned().map(Layer::Run)).collect(),
            }
        });
        let views = Arc::make_mut(&mut self.table_views);
        let start = views.partition_point(|table| table.id < id);
        let end = views.partition_point(|table| table.id <= id);
        views.splice(start..end, table_view);
    }

    /// Begins a checkpoint of the current layers, which must all be sealed.
    pub fn begin_checkpoint(&mut self, lsn: u64, metadata: Vec<u8>) {
        self.pending_checkpoints
            .truncate(MAX_PENDING_CHECKPOINT_COUNT - 1);
        self.checkpoint_count += 1;
        self.pending_checkpoints.push_back(PendingCheckpoint {
            serial_number: self.checkpoint_count,
            lsn,
            metadata,
            tables: self.recent_tables.clone(),
        });
    }

    /// Cancels the pending checkpoints with a table that the newest one has dropped. The recent
    /// layers of that table then need no disk space.
    pub fn cancel_checkpoints_of_dropped_tables(&mut self) {
        let Some(newest) = self.pending_checkpoints.pop_back() else {
            return;
        };
        self.pending_checkpoints.retain(|checkpoint| {
            let mut ids = checkpoint.tables.keys();
            ids.all(|id| newest.tables.contains_key(id))
        });
        self.pending_checkpoints.push_back(newest);
    }

    /// Returns whether a pending checkpoint has a drop, an expiry or a range delete.
    pub fn has_pending_deletion(&self) -> bool {
        let Some(newest) = self.pending_checkpoints.back() else {
            return false;
        };
        self.durable.tables.iter().any(|(id, durable_table)| {
            newest.tables.get(id).is_none_or(|table| {
                let mut layers = table.slots.iter().map(|slot| slot.get_layer());
                table.expiry_lsn > durable_table.expiry_lsn
                    || layers.any(|layer| !layer.get_range_tombstones().is_empty())
            })
        })
    }

    /// Returns the newest pending checkpoint that lacks only its manifest.
    pub fn find_flushed_checkpoint(&self) -> Option<&PendingCheckpoint> {
        self.pending_checkpoints
            .iter()
            .rfind(|checkpoint| checkpoint.is_flushed())
    }

    /// Replaces the durable checkpoint with `durable`, which was built from `completed`.
    pub fn complete_checkpoint(&mut self, completed: &PendingCheckpoint, durable: Arc<Checkpoint>) {
        self.durable = durable;
        self.pending_checkpoints
            .retain(|checkpoint| checkpoint.serial_number > completed.serial_number);
        for (id, completed_table) in &completed.tables {
            if completed_table.slots.is_empty() {
                continue;
            }
            let later_checkpoints = self.pending_checkpoints.iter_mut();
            let later_tables = later_checkpoints.map(|checkpoint| &mut checkpoint.tables);
            for tables in later_tables.chain([&mut self.recent_tables]) {
                if let Some(table) = tables.get_mut(id) {
                    let slot_count = table.slots.len() - completed_table.slots.len();
                    table.slots.truncate(slot_count);
                }
            }
            self.refresh_table(*id);
        }
    }

    fn add_table(
        &mut self,
        id: TableId,
        options: TableOptions,
        expiry_lsn: u64,
        cache: Arc<TableCache>,
    ) {
        let slots = VecDeque::new();
        self.recent_tables.insert(
            id,
            RecentTable {
                options,
                expiry_lsn,
                cache,
                slots,
            },
        );
    }
}
