//! The rows of one step of the build or the sweep of an index, on their way to the sequencer.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use waybill_protocol::Value;
use waybill_protocol::limits::MAX_KEY_BYTES;
use waybill_store::{IoMode, ReadError, TableId};
use waybill_wal::Lsn;

use super::Span;
use super::batch::{RowDemand, RowSlot};
use super::columns::get_value_bytes;
use super::unique_entries::load_owner;
use crate::format::row::{append_column, decode_row};
use crate::index::{Accuracy, Index};
use crate::{Table, View};

/// A step takes no further row once its keys and indexed values have this length.
const MAX_ARENA_BYTES: usize = 128 << 10;

/// What the sequencer does with the rows of an [`IndexWork`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum IndexTask {
    /// Logs their entries.
    Build,
    /// Deletes their stale entries, after which the range has this accuracy.
    Sweep(Accuracy),
}

/// Rows that were read at one LSN for the maintenance of an index.
#[derive(Debug)]
pub struct IndexWork {
    pub(crate) task: IndexTask,
    /// The step covers the keys of the table, or for a sweep of the index, from this one on.
    pub(super) start_key: Vec<u8>,
    /// The start of the next step, or `None` if this is the last.
    pub(crate) next_key: Option<Vec<u8>>,
    /// The sequencer sets it if other frames were logged since the previous step.
    pub(crate) has_met_commits: Arc<AtomicBool>,
    pub(super) index_id: TableId,
    pub(super) view_lsn: Lsn,
    /// Retains all writes after `view_lsn`.
    _pin: Arc<()>,
    pub(super) arena: Vec<u8>,
    /// Each row with only its indexed columns, and for a sweep the key of its stale entry.
    pub(super) rows: Vec<(RowSlot, Span)>,
}

impl IndexWork {
    /// The view at `view_lsn` must have been taken after `pin`.
    pub(crate) fn new(index_id: TableId, start_key: &[u8], view_lsn: Lsn, pin: Arc<()>) -> Self {
        Self {
            task: IndexTask::Build,
            start_key: start_key.to_vec(),
            next_key: None,
            has_met_commits: Arc::default(),
            index_id,
            view_lsn,
            _pin: pin,
            arena: Vec::new(),
            rows: Vec::new(),
        }
    }

    /// `image` is the version and the value of the row with `key`, or `None` if that is absent.
    pub(crate) fn add_row(
        &mut self,
        (table, index): (&Table, &Index),
        key: &[u8],
        image: Option<(Lsn, &[u8])>,
        stale_entry_key: &[u8],
    ) {
        let mut slot = RowSlot::new(&mut self.arena, table.id, key, RowDemand::Value);
        slot.prefetched = image.map(|(version, row)| {
            let start = self.arena.len();
            // A sweep omits a longer value, with which the row has no entry either.
            let is_needed = |&(id, value): &(_, Value<'_>)| {
                index.column_ids.contains(&id)
                    && (stale_entry_key.is_empty() || get_value_bytes(value) <= MAX_KEY_BYTES)
            };
            let last_id = index.column_ids.iter().copied().fold(0, usize::max);
            let columns = decode_row(row).take_while(|&(id, _)| id <= last_id);
            for (id, value) in columns.filter(is_needed) {
                append_column(&mut self.arena, id, value);
            }
            (version, Span::new(start, self.arena.len()))
        });
        let entry_key = Span::append(&mut self.arena, stale_entry_key);
        self.rows.push((slot, entry_key));
    }

    /// Brings the blocks into memory that the sequencer reads to find duplicates of the rows.
    pub(crate) fn load_unique_entries(&self, view: &View, index: &Index) -> Result<(), ReadError> {
        let mut buffer = Vec::new();
        for (slot, _) in &self.rows {
            if let Some((_, row)) = slot.prefetched {
                let (key, row) = (slot.key.get_bytes(&self.arena), row.get_bytes(&self.arena));
                let source = (view, IoMode::Blocking);
                load_owner(source, (slot.table, index), key, row, &mut buffer)?;
            }
        }
        Ok(())
    }

    pub(crate) fn is_full(&self, max_row_count: usize) -> bool {
        self.rows.len() >= max_row_count || self.arena.len() >= MAX_ARENA_BYTES
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        self.arena.len() + size_of_val(&*self.rows)
    }
}
