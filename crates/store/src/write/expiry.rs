//! Expires the old rows of a table by raising its expiry LSN, below which readers ignore all rows.
//!
//! An operand that is written after an expiry must not revive the row below it. An **expiry marker**
//! tells it from an operand that was written before: a run without files, which has the expiry LSN.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;

use super::StoreWriter;
use crate::TableId;
use crate::layer::{Layer, LayerSlot};
use crate::manifest::RunRecord;
use crate::range_tombstones::RangeTombstones;
use crate::run::Run;
use crate::state::Edit;

impl<S> StoreWriter<S> {
    /// Deletes the rows of table `id` that have a version below `expiry_lsn`.
    ///
    /// No later write to the table may have such a version, staged ones included. From here on,
    /// [`Self::add_row`] may have an operand only for a row that exists.
    pub fn expire_rows(&mut self, id: TableId, expiry_lsn: u64, commit_lsn: u64) {
        let table = self.tables.get_mut(&id).expect("the table exists");
        if expiry_lsn <= table.expiry_lsn {
            return;
        }
        let previous_lsn = mem::replace(&mut table.expiry_lsn, expiry_lsn);
        self.finish_inserts();
        let sequence = self.assign_sequence_number(commit_lsn);
        self.tables[&id].cache.expire_rows(expiry_lsn, sequence);
        if let Some(table) = self.store.load_view().find_table(id) {
            self.backlog
                .add_expired_versions(&table.layers, previous_lsn..expiry_lsn);
        }
        self.edits.push(Edit::SetExpiryLsn(id, expiry_lsn));
    }

    /// Must precede the operands of a staging. Adds at most one marker for each expiry.
    pub(super) fn add_expiry_marker(&mut self, id: TableId) {
        let table = self.tables.get_mut(&id).expect("the table exists");
        if mem::replace(&mut table.marked_expiry_lsn, table.expiry_lsn) == table.expiry_lsn {
            return;
        }
        let expiry_lsn = table.expiry_lsn;
        self.add_run_without_files(id, expiry_lsn);
    }

    /// Makes a run with `expiry_lsn` the newest layer of table `id`.
    pub(super) fn add_run_without_files(&mut self, id: TableId, expiry_lsn: u64) -> Arc<Run> {
        let run_id = self.store.directory.allocate_number();
        let record = RunRecord {
            id: run_id,
            origin: run_id,
            min_version: u64::MAX,
            expiry_lsn,
            ..RunRecord::default()
        };
        let marker = Run::new(record, Vec::new(), None, RangeTombstones::default());
        let slot = LayerSlot {
            table: id,
            key_prefix: self.tables[&id].options.key_prefix,
            origin: None,
            layer: Mutex::new(Layer::Run(marker.clone())),
        };
        self.retire_active_layer(id);
        self.edits.push(Edit::AddLayer(Arc::new(slot)));
        self.backlog.staged_layer_count += 1;
        marker
    }
}
