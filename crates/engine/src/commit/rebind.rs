//! Brings a commit up to date that was bound before a schema change which precedes it in the log.
//!
//! Ids are stable, so an operation needs no new encoding: it still means the same, or fails.

use waybill_protocol::Error;

use super::batch::{CommitBatch, Transaction};
use crate::catalog::Catalog;

impl CommitBatch {
    /// Fails unless the names in `transaction` have the same meaning in `catalog`.
    #[cold]
    pub(super) fn rebind_transaction(
        &self,
        transaction: &Transaction,
        catalog: &Catalog,
    ) -> Result<(), Error> {
        let slots = &self.rows[transaction.rows.clone()];
        let indexes = usize::from(transaction.import.is_some())..;
        for (index, operation) in indexes.zip(&self.operations[transaction.operations.clone()]) {
            if catalog
                .get_table(slots[operation.row_index].table)
                .is_none()
            {
                return Err(reject_dropped_table(index));
            }
        }
        Ok(())
    }
}

#[cold]
pub(super) fn reject_dropped_table(operation_index: usize) -> Error {
    Error::invalid("no such table: it was dropped").at_operation(operation_index)
}
