//! Removes the dropped columns from a peer's rows. This node may have purged them, and the peer not yet.

use waybill_store::TableId;

use super::messages::Row;
use crate::ColumnId;
use crate::format::patch::patch_row;
use crate::replay::Replayer;

#[derive(Clone)]
pub(super) struct PurgeFilter {
    column_ids: Vec<ColumnId>,
}

impl PurgeFilter {
    /// Returns the filter for the rows of `table_id` in the current state of `replayer`.
    pub fn new(replayer: &Replayer, table_id: TableId) -> Self {
        let table = replayer.get_state().catalog.get_table(table_id);
        Self {
            column_ids: table.map_or_else(Vec::new, |it| it.get_dropped_ids().to_vec()),
        }
    }

    /// `rows` must be valid for the table.
    pub fn filter_rows(&self, rows: &mut [Row]) {
        for row in rows.iter_mut().filter(|_| !self.column_ids.is_empty()) {
            let (nulls, mut value) = (self.column_ids.iter().map(|&id| (id, None)), Vec::new());
            patch_row(&row.value, nulls, &mut value);
            row.value = value;
        }
    }
}
