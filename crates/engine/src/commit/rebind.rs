//! Brings a commit up to date that was bound before a schema change which precedes it in the log.
//!
//! Ids are stable, so an operation needs no new encoding: it still means the same, or fails.

use waybill_protocol::Error;
use waybill_wal::Lsn;

use super::action::{BoundAction, decode_column_ids};
use super::batch::{CommitBatch, Transaction};
use crate::catalog::{Catalog, Table};
use crate::format::patch::decode_patch;
use crate::format::row::decode_row;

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
            let slot = &slots[operation.row_index];
            let table =
                (catalog.get_table(slot.table)).ok_or_else(|| reject_dropped_table(index))?;
            if table.get_removal_lsn() > transaction.catalog_version {
                self.check_column_names(operation.action, table, transaction.catalog_version)
                    .map_err(|error| {
                        error.at_row(
                            index,
                            table.name.as_bytes(),
                            slot.key.get_bytes(&self.arena),
                        )
                    })?;
            }
        }
        Ok(())
    }

    /// Fails unless each column of `action` has had its name since `version`.
    fn check_column_names(
        &self,
        action: BoundAction,
        table: &Table,
        version: Lsn,
    ) -> Result<(), Error> {
        match action {
            BoundAction::Put(row)
            | BoundAction::Insert(row)
            | BoundAction::PutIfAbsent(row)
            | BoundAction::Fill(row)
            | BoundAction::Require { operand: row, .. }
            | BoundAction::If { operand: row, .. } => {
                let columns = decode_row(row.get_bytes(&self.arena));
                table.check_names_since(version, columns.map(|column| column.0))
            }
            BoundAction::Update(patch) | BoundAction::Merge(patch) => {
                let assignments = decode_patch(patch.get_bytes(&self.arena));
                table.check_names_since(version, assignments.map(|assignment| assignment.0))
            }
            BoundAction::Increment { column_index, .. } => {
                table.check_names_since(version, [column_index].into_iter())
            }
            BoundAction::Return(ids) => {
                table.check_names_since(version, decode_column_ids(ids, &self.arena))
            }
            BoundAction::Delete
            | BoundAction::DeleteRange { .. }
            | BoundAction::Check(_)
            | BoundAction::CheckColumns(_) => Ok(()),
        }
    }
}

#[cold]
pub(super) fn reject_dropped_table(operation_index: usize) -> Error {
    Error::invalid("no such table: it was dropped").at_operation(operation_index)
}
