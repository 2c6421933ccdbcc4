//! Makes a `CONFLICT` final for an id and its operations.
//!
//! Another attempt of the commit can be in transit, from any process and to any later primary. So the
//! conflict is logged before it is answered, and is remembered as long as a commit with that id.

use waybill_protocol::{Error, ErrorCode, Quoted};
use waybill_wal::{BatchBuilder, Lsn};

use super::batch::{CommitBatch, CommitId, RowSlot, Transaction};
use super::recent_writes::RecentWrites;
use crate::Catalog;
use crate::format::payload::{CommitHeader, append_commit};

/// The conflicts that one sequencer has logged. Their records are among its recent writes.
#[derive(Default)]
pub(super) struct Conflicts {
    last_lsn: Lsn,
}

/// A logged conflict.
pub(super) struct Conflict {
    pub lsn: Lsn,
    operation_index: u64,
}

impl Conflicts {
    /// Returns the last conflict of `id`, which was prefetched at `prefetch_lsn`. It may have expired.
    #[inline]
    pub fn find_conflict(
        &self,
        id: &CommitId,
        arena: &[u8],
        prefetch_lsn: Lsn,
        recent_writes: &RecentWrites,
    ) -> Result<Option<Conflict>, Error> {
        let mut conflict = id.conflict;
        if self.last_lsn > prefetch_lsn {
            let key = id.get_conflict_key(arena);
            let slot = RowSlot::for_conflict(&key);
            if let Some((lsn, value)) = recent_writes.reconcile(&slot, &key, prefetch_lsn, None)? {
                let bytes = value.as_array().expect("log_conflict records 8 bytes");
                conflict = Some((lsn, u64::from_le_bytes(*bytes)));
            }
        }
        Ok(conflict.map(|(lsn, operation_index)| Conflict {
            lsn,
            operation_index,
        }))
    }

    /// Appends the frame for the conflict `error` of the commit with `id` and `header`.
    #[cold]
    pub fn log_conflict(
        &mut self,
        error: &Error,
        (id, arena): (&CommitId, &[u8]),
        mut header: CommitHeader<'_>,
        builder: &mut BatchBuilder,
        recent_writes: &mut RecentWrites,
    ) {
        let operation_index = error.get_operation_index().unwrap_or(0) as u64;
        header.conflict_index = Some(operation_index);
        let lsn = append_commit(builder, header, &[]).1;
        let key = id.get_conflict_key(arena);
        let image = (lsn, &operation_index.to_le_bytes()[..]);
        recent_writes.record_row(&RowSlot::for_conflict(&key), &key, Some(image), lsn);
        self.last_lsn = lsn;
    }
}

impl Conflict {
    /// Returns the reply to another attempt, which names the same operation as the first reply.
    #[cold]
    pub fn create_error(
        &self,
        id: &CommitId,
        batch: &CommitBatch,
        transaction: &Transaction,
        catalog: &Catalog,
    ) -> Error {
        let message = format_args!(
            "id {} has conflicted with these operations at LSN {}; they need a new id",
            Quoted(id.text.get_bytes(&batch.arena)),
            self.lsn
        );
        let error = Error::new(ErrorCode::Conflict, message);
        let index = self.operation_index as usize;
        let find_row = || {
            let operations = &batch.operations[transaction.operations.clone()];
            let operation =
                operations.get(index.checked_sub(transaction.import.is_some().into())?)?;
            let slot = &batch.rows[transaction.rows.start + operation.row_index];
            let table = catalog.get_table(slot.table)?.name.as_bytes();
            Some((table, slot.key.get_bytes(&batch.arena)))
        };
        match find_row() {
            Some((table, key)) => error.at_row(index, table, key),
            None => error.at_operation(index),
        }
    }
}
