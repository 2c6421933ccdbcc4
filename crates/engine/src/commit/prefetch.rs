//! Reads the rows of a batch from one view, so that the sequencer performs no reads.

use std::sync::Arc;

use waybill_protocol::{Error, ErrorCode};
use waybill_store::{IoMode, ReadError};

use super::Span;
use super::batch::{CommitBatch, CommitBody, RowDemand, RowSlot};
use crate::{View, convert_storage_error};

/// Limit on the values that the `UPDATE`, `INCR`, `REQUIRE` and `IF` operations of a commit read.
const MAX_COMMIT_READ_BYTES: usize = 64 << 20;

/// More lookups would delay the other connections of an I/O thread by over a millisecond.
const MAX_CACHE_ONLY_ROW_COUNT: usize = 1024;

/// The batch needs a read from the disk or very many lookups, which [`IoMode::CacheOnly`] forbids.
pub(crate) struct WouldBlock;

impl CommitBatch {
    /// Prefetches from `view`, which must have been taken after `pin`. A failed read fails only
    /// its commit. After [`WouldBlock`], the call can be repeated.
    pub(crate) fn prefetch(
        &mut self,
        pin: Arc<()>,
        view: &View,
        io_mode: IoMode,
    ) -> Result<(), WouldBlock> {
        let mut demanded_rows = self
            .rows
            .iter()
            .filter(|row| row.demand != RowDemand::Nothing);
        if io_mode == IoMode::CacheOnly && demanded_rows.nth(MAX_CACHE_ONLY_ROW_COUNT).is_some() {
            return Err(WouldBlock);
        }
        let initial_length = self.arena.len();
        for index in 0..self.commits.len() {
            let commit_length = self.arena.len();
            match self.prefetch_commit(index, initial_length, view, io_mode) {
                Ok(()) => {}
                Err(Some(error)) => {
                    self.arena.truncate(commit_length);
                    self.commits[index].id = None;
                    self.commits[index].body = Err(error);
                }
                Err(None) => {
                    self.arena.truncate(initial_length);
                    return Err(WouldBlock);
                }
            }
        }
        self.prefetch = Some((view.get_lsn(), pin));
        Ok(())
    }

    /// Fails with `None` if a read would block, or with an error that precedes deduplication.
    fn prefetch_commit(
        &mut self,
        index: usize,
        initial_length: usize,
        view: &View,
        io_mode: IoMode,
    ) -> Result<(), Option<Error>> {
        let Self {
            arena,
            commits,
            rows,
            ..
        } = self;
        let commit = &mut commits[index];
        if let Some(id) = &mut commit.id {
            prefetch_row(&mut id.row, arena, view, io_mode)?;
        }
        let Ok(CommitBody::Transaction(transaction)) = &commit.body else {
            return Ok(());
        };
        let commit_length = arena.len();
        let result = rows[transaction.rows.clone()]
            .iter_mut()
            .try_for_each(|row| {
                // The sequencer rejects a commit whose table was dropped after it was bound.
                if row.demand != RowDemand::Nothing
                    && view.get_schema().get_table(row.table).is_some()
                {
                    prefetch_row(row, arena, view, io_mode)?;
                }
                if arena.len() - commit_length > MAX_COMMIT_READ_BYTES {
                    return Err(Some(Error::invalid(format_args!(
                        "the rows that the commit reads exceed {MAX_COMMIT_READ_BYTES} bytes"
                    ))));
                }
                if arena.len() - initial_length > 2 * MAX_COMMIT_READ_BYTES {
                    let message = "the pipelined commits read too many large rows at once";
                    return Err(Some(Error::new(ErrorCode::TryAgain, message)));
                }
                Ok(())
            });
        if let Err(error) = result {
            commit.body = Err(error.ok_or(None)?);
            arena.truncate(commit_length);
        }
        Ok(())
    }
}

#[inline]
fn prefetch_row(
    row: &mut RowSlot,
    arena: &mut Vec<u8>,
    view: &View,
    io_mode: IoMode,
) -> Result<(), Option<Error>> {
    let stored = view
        .get(row.table, row.key.get_bytes(arena), io_mode)
        .map_err(|error| match error {
            ReadError::WouldBlock => None,
            ReadError::Storage(error) => Some(convert_storage_error(&error)),
        })?;
    row.prefetched = stored.map(|stored| {
        let value = if row.demand == RowDemand::Value {
            stored.get_value()
        } else {
            &[]
        };
        (stored.get_version(), Span::append(arena, value))
    });
    Ok(())
}
