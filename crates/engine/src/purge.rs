//! Runs the [pending purges](crate::replay::PendingPurges) of the durable checkpoint.
//!
//! Replay of a `TABLE.PURGE` starts a checkpoint, so all that was deleted before it is in files. The end of
//! a purge starts another one, which no longer lists it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use waybill_store::{IoMode, Purge, PurgeWait, ReadError, RowFilter, ScanOptions, TableId};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use crate::commit_ids::RETURN_TABLE;
use crate::format::patch::patch_row;
use crate::index::Accuracy;
use crate::replay::{CheckpointMetadata, PendingPurge};
use crate::{Catalog, ColumnId, Database, STORE_DIRECTORY_NAME, Stage};

/// The progress of `TABLE.PURGE` on one node.
#[derive(Clone, Copy, Debug)]
pub struct PurgeStatus {
    /// Every command through this LSN is finished.
    pub purged_lsn: Lsn,
    /// What the first unfinished command waits for, if the checkpoint has one.
    pub wait: Option<&'static str>,
}

#[derive(Default)]
pub(crate) struct Purges {
    /// Each with the last command that it serves.
    running: BTreeMap<TableId, (PendingPurge, Lsn, Arc<Purge>)>,
    /// The finished ones that the durable checkpoint still lists.
    finished: Vec<PendingPurge>,
    /// A checkpoint was requested when the view had this LSN.
    requested_lsn: Lsn,
}

/// What the last command of a pending purge waits for.
#[derive(Clone, Copy)]
struct Precondition {
    name: &'static str,
    /// The commands through this LSN do not wait for it.
    served_lsn: Lsn,
}

const CHECKPOINT_WAIT: &str = "checkpoint";

fn create_row_filter(purge: &PendingPurge) -> Option<RowFilter> {
    let mut ids = Vec::from_iter(purge.dropped_column_ids.iter().map(|&id| id as ColumnId));
    ids.sort_unstable();
    (!ids.is_empty()).then(|| -> RowFilter {
        Box::new(move |row, output| patch_row(row, ids.iter().map(|&id| (id, None)), output))
    })
}

impl Database {
    /// Returns how far the purges of this node are.
    pub fn get_purge_status(&self) -> PurgeStatus {
        let checkpoint = self.background.checkpoint.borrow().clone();
        let wait = *self.background.purge_wait.lock();
        PurgeStatus {
            purged_lsn: (checkpoint.first_purge_lsn)
                .map_or(checkpoint.lsn, |it| it.saturating_sub(1)),
            wait: (checkpoint.first_purge_lsn).map(|_| wait.unwrap_or(CHECKPOINT_WAIT)),
        }
    }

    pub(crate) fn advance_purges(&self) -> Result<(), StorageError> {
        if (self.background.checkpoint.borrow().first_purge_lsn).is_none() {
            return Ok(());
        }
        let purges = &mut *self.background.purges.lock();
        let directory = self.directory.join(STORE_DIRECTORY_NAME);
        let state = CheckpointMetadata::decode(&self.store.get_checkpoint(), &directory)?.state;
        purges.finished.retain(|it| state.purges.0.contains(it));
        let mut waits = Vec::new();
        for pending in &state.purges.0 {
            if purges.finished.contains(pending) || purges.running.contains_key(&pending.table_id) {
                continue;
            }
            let expiry_lsn = state.commit_ids.expiry_lsn;
            let wait = self.find_precondition(pending, &state.catalog, expiry_lsn)?;
            let served_lsn = wait.map_or(pending.last_lsn, |wait| wait.served_lsn);
            let is_blocking = |wait: &Precondition| wait.served_lsn < pending.first_lsn;
            if let Some(wait) = wait.filter(is_blocking) {
                waits.push((pending.first_lsn, wait.name));
                let (view, expiry_lsn) = (self.get_view(), self.commit_ids.get_expiry_lsn());
                if purges.requested_lsn <= state.commit_lsn
                    && !(self.find_precondition(pending, view.get_schema(), expiry_lsn)?)
                        .is_some_and(|it| is_blocking(&it))
                {
                    purges.requested_lsn = view.get_lsn().max(state.commit_lsn + 1);
                    self.schedule_paced_checkpoint();
                }
                continue;
            }
            // The flush stage may not have passed on that of this checkpoint yet.
            self.store.set_expiry_lsn(expiry_lsn);
            let filter = create_row_filter(pending);
            let purge = (self.store).begin_purge(pending.table_id, &pending.prefix, filter);
            (purges.running).insert(pending.table_id, (pending.clone(), served_lsn, purge));
            self.signals.wake_stage(Stage::Compact);
        }
        for (pending, last_lsn, purge) in Vec::from_iter(purges.running.values().cloned()) {
            let wait = match self.store.advance_purge(&purge)? {
                Some(PurgeWait::Start) => "merges",
                Some(PurgeWait::Rewrite) => "rewrite",
                Some(PurgeWait::Readers) => "readers",
                None => {
                    let served = PendingPurge {
                        last_lsn,
                        ..pending.clone()
                    };
                    (self.pipeline.applier.lock().replayer).remove_finished_purge(&served);
                    self.signals.wake_stage(Stage::Apply);
                    purges.running.remove(&pending.table_id);
                    purges.finished.push(pending);
                    continue;
                }
            };
            waits.push((pending.first_lsn, wait));
        }
        *self.background.purge_wait.lock() = waits.into_iter().min().map(|(_, wait)| wait);
        Ok(())
    }

    /// Returns what must happen before `purge` can remove all its values, in the state with `catalog` and
    /// the `expiry_lsn` of commit ids.
    fn find_precondition(
        &self,
        purge: &PendingPurge,
        catalog: &Catalog,
        expiry_lsn: Lsn,
    ) -> Result<Option<Precondition>, StorageError> {
        if let Some((_, index)) = catalog.get_index(purge.table_id) {
            let is_unswept = index.is_maintained() && index.status.accuracy == Accuracy::Unpurged;
            return Ok(is_unswept.then_some(Precondition {
                name: "sweep",
                served_lsn: purge.swept_lsn,
            }));
        }
        let (view, mut first_version) = (self.get_view(), None);
        if purge.table_id == RETURN_TABLE && view.has_table(RETURN_TABLE) {
            let [lower, upper] = [expiry_lsn, purge.last_lsn].map(Lsn::to_be_bytes);
            let scan = ScanOptions {
                lower: &lower,
                upper: Some(&upper),
                limit: 1,
                ..ScanOptions::ALL
            };
            let result = view.scan(RETURN_TABLE, scan, IoMode::Blocking, |_, version, _| {
                first_version = Some(version);
                ControlFlow::Break(())
            });
            result.map_err(ReadError::into_storage_error)?;
        }
        let awaited_lsn = purge.get_awaited_lsn();
        Ok(first_version.map(|version| Precondition {
            name: "commit_ids",
            served_lsn: if version > awaited_lsn {
                awaited_lsn
            } else {
                0
            },
        }))
    }
}
