//! Reads the rows of a batch from one view, so that the sequencer performs no reads.

use std::sync::Arc;

use smallvec::SmallVec;
use waybill_protocol::{Error, ErrorCode};
use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, ReadError, Row};

use super::Span;
use super::batch::{CommitBatch, CommitBody, RowDemand, RowSlot};
use crate::{View, convert_storage_error};

/// Limit on the values that the `UPDATE`, `INCR`, `REQUIRE` and `IF` operations of a commit read.
const MAX_COMMIT_READ_BYTES: usize = 64 << 20;

/// More lookups would delay the other connections of an I/O thread by over a millisecond.
const MAX_CACHE_ONLY_ROW_COUNT: usize = 1024;

/// A smaller batch rarely has two cold rows, so looking up every row once more would not pay.
const MIN_READ_AHEAD_ROW_COUNT: usize = 16;

/// The batch needs a read from the disk or very many lookups, which [`IoMode::CacheOnly`] forbids.
pub(crate) struct WouldBlock;

/// A row that the sequencer needs.
#[derive(Clone, Copy)]
struct Lookup {
    commit_index: usize,
    /// The index in the batch's rows, or `None` for the row of the commit's id.
    row_index: Option<usize>,
}

impl CommitBatch {
    /// Prefetches from `view`, which must have been taken after `pin`. A failed read fails only
    /// its commit. After [`WouldBlock`], the call can be repeated.
    pub(crate) fn prefetch(
        &mut self,
        pin: Arc<()>,
        view: &View,
        io_mode: IoMode,
    ) -> Result<(), WouldBlock> {
        let lookups = self.list_lookups(view);
        if io_mode == IoMode::CacheOnly && lookups.len() > MAX_CACHE_ONLY_ROW_COUNT {
            return Err(WouldBlock);
        }
        // A blocking call skips the attempt that has failed.
        if !self.is_cold || io_mode != IoMode::Blocking {
            self.is_cold = self
                .prefetch_rows(&lookups, view, IoMode::CacheOnly)
                .is_err();
        }
        if self.is_cold {
            if io_mode != IoMode::Blocking {
                return Err(WouldBlock);
            }
            if lookups.len() >= MIN_READ_AHEAD_ROW_COUNT {
                self.probe_rows(&lookups, view, IoMode::ReadAhead);
            }
            self.prefetch_rows(&lookups, view, IoMode::Blocking)?;
        }
        self.prefetch = Some((view.get_lsn(), pin));
        Ok(())
    }

    /// Looks up rows only to provoke their misses, so that the disk reads overlap. Errors recur when
    /// the rows are prefetched.
    fn probe_rows(&self, lookups: &[Lookup], view: &View, io_mode: IoMode) {
        for group in lookups.chunks(LOOKUP_BATCH_LENGTH) {
            let slots = group.iter().filter_map(|&lookup| self.get_slot(lookup));
            let keys = slots.map(|slot| (slot.table, slot.key.get_bytes(&self.arena)));
            view.get_many(keys, io_mode);
        }
    }

    fn prefetch_rows(
        &mut self,
        lookups: &[Lookup],
        view: &View,
        io_mode: IoMode,
    ) -> Result<(), WouldBlock> {
        let initial_length = self.arena.len();
        // The commit of the last stored row, and the length of the arena before its first row.
        let mut commit_start = (None, initial_length);
        let mut later_lookups = lookups;
        for group in lookups.chunks(LOOKUP_BATCH_LENGTH) {
            later_lookups = &later_lookups[group.len()..];
            let group: SmallVec<[Lookup; LOOKUP_BATCH_LENGTH]> = group
                .iter()
                .copied()
                .filter(|&lookup| self.get_slot(lookup).is_some())
                .collect();
            let slots = group.iter().filter_map(|&lookup| self.get_slot(lookup));
            let results = view.get_many(
                slots.map(|slot| (slot.table, slot.key.get_bytes(&self.arena))),
                io_mode,
            );
            for (lookup, result) in group.into_iter().zip(results) {
                if self.get_slot(lookup).is_none() {
                    continue;
                }
                // The row of an id stays when the rest of its commit fails.
                if lookup.row_index.is_none() || commit_start.0 != Some(lookup.commit_index) {
                    commit_start = (
                        lookup.row_index.and(Some(lookup.commit_index)),
                        self.arena.len(),
                    );
                }
                let result = match result {
                    Ok(row) => {
                        self.store_row(lookup, row);
                        lookup.row_index.map_or(Ok(()), |_| {
                            check_read_bytes(
                                self.arena.len() - commit_start.1,
                                self.arena.len() - initial_length,
                            )
                        })
                    }
                    Err(ReadError::Storage(error)) => Err(convert_storage_error(&error)),
                    Err(ReadError::WouldBlock) => {
                        self.arena.truncate(initial_length);
                        self.probe_rows(later_lookups, view, io_mode);
                        return Err(WouldBlock);
                    }
                };
                if let Err(error) = result {
                    self.arena.truncate(commit_start.1);
                    let commit = &mut self.commits[lookup.commit_index];
                    commit.body = Err(error);
                    // Without the id's row, the error must precede deduplication.
                    commit.id.take_if(|_| lookup.row_index.is_none());
                }
            }
        }
        Ok(())
    }

    fn list_lookups(&self, view: &View) -> Vec<Lookup> {
        let mut lookups = Vec::with_capacity(self.commits.len() + self.rows.len());
        for (commit_index, commit) in self.commits.iter().enumerate() {
            let create_lookup = |row_index| Lookup {
                commit_index,
                row_index,
            };
            lookups.extend(commit.id.is_some().then_some(None).map(create_lookup));
            if let Ok(CommitBody::Transaction(transaction)) = &commit.body {
                // The sequencer rejects a commit whose table was dropped after it was bound.
                let row_indexes = transaction.rows.clone().filter(|&index| {
                    let row = &self.rows[index];
                    row.demand != RowDemand::Nothing
                        && view.get_schema().get_table(row.table).is_some()
                });
                lookups.extend(row_indexes.map(Some).map(create_lookup));
            }
        }
        lookups
    }

    /// Returns `None` if the row is no longer needed, because its commit has failed.
    fn get_slot(&self, lookup: Lookup) -> Option<&RowSlot> {
        let commit = &self.commits[lookup.commit_index];
        match lookup.row_index {
            Some(index) => commit.body.is_ok().then(|| &self.rows[index]),
            None => Some(&commit.id.as_ref()?.row),
        }
    }

    fn store_row(&mut self, lookup: Lookup, row: Option<Row<'_>>) {
        let slot = match (lookup.row_index, &mut self.commits[lookup.commit_index].id) {
            (Some(index), _) => &mut self.rows[index],
            (None, id) => &mut id.as_mut().expect("the lookup is that of an id").row,
        };
        slot.prefetched = row.map(|row| {
            let value = match slot.demand {
                RowDemand::Value => row.get_value(),
                _ => &[],
            };
            (row.get_version(), Span::append(&mut self.arena, value))
        });
    }
}

fn check_read_bytes(commit_bytes: usize, batch_bytes: usize) -> Result<(), Error> {
    if commit_bytes > MAX_COMMIT_READ_BYTES {
        return Err(Error::invalid(format_args!(
            "the rows that the commit reads exceed {MAX_COMMIT_READ_BYTES} bytes"
        )));
    }
    if batch_bytes > 2 * MAX_COMMIT_READ_BYTES {
        let message = "the pipelined commits read too many large rows at once";
        return Err(Error::new(ErrorCode::TryAgain, message));
    }
    Ok(())
}
