//! Transactions that are too large to buffer: their rows go into private layers as they arrive.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use waybill_sstable::{IoMode, ReadError};

use crate::TableId;
use crate::flush::OpenMemtable;
use crate::key::LookupKey;
use crate::layer::LayerSlot;
use crate::lookup::find_entry;
use waybill_sstable::interleave::run_alone;

/// The memtable of each table that a staging currently fills. The writer also refers to these, in
/// order to spill the largest one of all stagings.
pub(crate) type StagedMemtables = Mutex<BTreeMap<TableId, OpenMemtable>>;

/// The version and value of a staged write. A value of `None` is a deletion.
pub type StagedRow = (u64, Option<Vec<u8>>);

/// Rows that no view shows until [`commit_staging`](crate::StoreWriter::commit_staging). Dropping
/// the staging and its [`StagedView`]s discards them.
pub struct Staging {
    pub(crate) origin: u64,
    pub(crate) memtables: Arc<StagedMemtables>,
    pub(crate) view: StagedView,
}

impl Staging {
    /// Returns a reader of the rows that are staged now or later. It stays valid after the commit.
    pub fn get_view(&self) -> StagedView {
        self.view.clone()
    }
}

/// Reads the rows of a [`Staging`] from any thread.
#[derive(Clone, Default)]
pub struct StagedView {
    /// Oldest first. Replaced as a whole, so that a reader holds the lock only for a clone.
    slots: Arc<RwLock<Arc<Vec<Arc<LayerSlot>>>>>,
}

impl StagedView {
    /// Returns the last staged write of `key` in `table`, or `None` if there is none.
    pub fn get(
        &self,
        table: TableId,
        key: &[u8],
        mode: IoMode,
    ) -> Result<Option<StagedRow>, ReadError> {
        let slots = self.get_slots();
        for slot in slots.iter().rev().filter(|slot| slot.table == table) {
            let key = LookupKey::new(slot.key_prefix, key);
            let layers = [slot.get_layer()];
            if let Some(entry) = run_alone(find_entry(&layers, key, u64::MAX, mode))? {
                let value = entry.get_value().map(<[u8]>::to_vec);
                return Ok(Some((entry.get_version(), value)));
            }
        }
        Ok(None)
    }

    pub(crate) fn get_slots(&self) -> Arc<Vec<Arc<LayerSlot>>> {
        self.slots.read().clone()
    }

    pub(crate) fn add_slot(&self, slot: Arc<LayerSlot>) {
        Arc::make_mut(&mut self.slots.write()).push(slot);
    }
}
