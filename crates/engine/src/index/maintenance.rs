//! The stage that builds indexes and sweeps their stale entries, on the primary.
//!
//! A step reads a few rows from a view and submits them as an [`IndexWork`]. The sequencer brings them up
//! to date as it does the rows of a commit, and logs the entries. A build's position is in the log, so
//! any later primary continues it. A sweep starts again after a restart.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use waybill_store::{IoMode, LOOKUP_BATCH_LENGTH, ReadError, Row, ScanOptions, TableId};
use waybill_vfs::StorageError;
use waybill_wal::Lsn;

use super::{Accuracy, EntryBatch, Index, IndexState};
use crate::commit::{IndexTask, IndexWork};
use crate::{Database, PendingOutcomes, Table, View, WriteRequest};

/// Bounds the rows that one step of a build reads.
const MAX_STEP_READ_BYTES: usize = 4 << 20;
/// A sweep reads one in this many of the rows that are not in memory, until one shows a stale entry.
const COLD_SAMPLE_INTERVAL: usize = 32;
/// The stage pauses while the store has more than this pressure, so that it slows no commit.
const MAX_STORE_PRESSURE: f64 = 0.25;
/// The least time between two sweeps of an index, and the pause after an error.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// The pause after a sweep, as a multiple of its duration.
const SWEEP_PAUSE_RATIO: u32 = 3;

/// One pass over the entries of an index.
#[derive(Clone)]
struct Sweep {
    start_lsn: Lsn,
    start_time: Duration,
    next_key: Vec<u8>,
    /// Whether every entry so far was compared with its row.
    is_complete: bool,
}

#[derive(Default)]
struct IndexProgress {
    sweep: Option<Sweep>,
    /// The index gets no step before this.
    resume_time: Duration,
}

/// The state of [`Stage::MaintainIndexes`](crate::Stage::MaintainIndexes).
#[derive(Default)]
pub(crate) struct IndexMaintenance {
    /// The submitted work, and the progress of its index once it has succeeded.
    pending: Option<(TableId, IndexProgress, PendingOutcomes)>,
    progress: BTreeMap<TableId, IndexProgress>,
    /// The indexes take turns.
    last_index_id: TableId,
}

impl IndexMaintenance {
    /// Returns `false` while the submitted work has no outcome.
    fn take_outcome(&mut self, now: Duration) -> bool {
        let Some((_, _, outcomes)) = &mut self.pending else {
            return true;
        };
        let Poll::Ready(outcomes) =
            Pin::new(outcomes).poll(&mut Context::from_waker(Waker::noop()))
        else {
            return false;
        };
        let (index_id, progress, _) = self.pending.take().expect("work is pending");
        match outcomes[0] {
            Ok(_) => _ = self.progress.insert(index_id, progress),
            Err(_) => self.progress.entry(index_id).or_default().resume_time = now + MIN_PAUSE,
        }
        true
    }

    /// Returns the next index that needs a step. Builds come before sweeps.
    fn choose_index<'a>(
        &mut self,
        view: &'a View,
        now: Duration,
    ) -> Option<(&'a Table, &'a Index)> {
        let catalog = view.get_schema();
        self.progress
            .retain(|&id, _| catalog.get_index(id).is_some());
        let candidates = catalog
            .iter_maintained_indexes()
            .filter_map(|(table, index)| {
                let is_sweep = match (&index.status.state, index.status.accuracy) {
                    (IndexState::Building(_), _) => false,
                    (IndexState::Ready, Accuracy::Unswept) => true,
                    _ => return None,
                };
                let is_due =
                    (self.progress.get(&index.id)).is_none_or(|entry| entry.resume_time <= now);
                is_due.then_some((
                    (is_sweep, index.id <= self.last_index_id, index.id),
                    table,
                    index,
                ))
            });
        let (_, table, index) = candidates.min_by_key(|candidate| candidate.0)?;
        self.last_index_id = index.id;
        Some((table, index))
    }
}

impl Database {
    pub(crate) fn run_index_maintenance(&self) -> Result<bool, StorageError> {
        let mut maintenance = self.index_maintenance.lock();
        if maintenance.pending.is_none() && !self.load_view().get_schema().has_indexes() {
            return Ok(false);
        }
        let now = self.clock.get_monotonic_time();
        if !maintenance.take_outcome(now)
            || !self.is_primary()
            || self.get_disk_refusal().is_some()
            || self.store.get_pressure() > MAX_STORE_PRESSURE
        {
            return Ok(false);
        }
        let pin = self.pipeline.prefetch_pins.load_full();
        let view = self.get_view();
        let Some((table, index)) = maintenance.choose_index(&view, now) else {
            return Ok(false);
        };
        let mut step = Step {
            work: IndexWork::new(index.id, view.get_lsn(), pin),
            row_count: self.options.index_step_row_count,
            view: &view,
            table,
            index,
            buffer: Vec::new(),
        };
        let progress = maintenance.progress.entry(index.id).or_default();
        let result = match &index.status.state {
            IndexState::Building(start_key) => step.read_unbuilt_rows(start_key),
            _ => step.continue_sweep(progress.sweep.clone(), now),
        };
        let next_progress = result
            .map_err(ReadError::into_storage_error)
            .inspect_err(|_| progress.resume_time = now + MIN_PAUSE)?;
        if step.work.is_empty() {
            *progress = next_progress;
        } else {
            let outcomes = self.submit(WriteRequest::MaintainIndex(Box::new(step.work)));
            maintenance.pending = Some((index.id, next_progress, outcomes));
        }
        Ok(true)
    }

    /// Returns whether the stage waits for the sequencer, which does not wake it.
    pub(crate) fn has_pending_index_work(&self) -> bool {
        self.index_maintenance.lock().pending.is_some()
    }
}

struct Step<'a> {
    work: IndexWork,
    row_count: usize,
    view: &'a View,
    table: &'a Table,
    index: &'a Index,
    buffer: Vec<u8>,
}

impl Step<'_> {
    fn read_unbuilt_rows(&mut self, start_key: &[u8]) -> Result<IndexProgress, ReadError> {
        // The sequencer looks up each entry of a unique index.
        let max_row_count = self
            .row_count
            .div_ceil(if self.index.is_unique { 4 } else { 1 });
        let scan = ScanOptions {
            lower: start_key,
            limit: max_row_count + 1,
            ..ScanOptions::ALL
        };
        let (mut next_key, mut row_count, mut read_bytes) = (None, 0, 0);
        self.view.scan(
            self.table.id,
            scan,
            IoMode::Blocking,
            |key, version, row| {
                if row_count == max_row_count
                    || read_bytes >= MAX_STEP_READ_BYTES
                    || self.work.is_full()
                {
                    next_key = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                (row_count, read_bytes) = (row_count + 1, read_bytes + row.len());
                (self.work).add_row((self.table, self.index), key, Some((version, row)), &[]);
                ControlFlow::Continue(())
            },
        )?;
        if self.index.is_unique {
            self.work.load_unique_entries(self.view, self.index)?;
        }
        self.work.task = IndexTask::Build {
            start_key: start_key.to_vec(),
            next_key,
        };
        Ok(IndexProgress::default())
    }

    fn continue_sweep(
        &mut self,
        sweep: Option<Sweep>,
        now: Duration,
    ) -> Result<IndexProgress, ReadError> {
        let mut sweep = sweep.unwrap_or(Sweep {
            start_lsn: self.view.get_lsn(),
            start_time: now,
            next_key: Vec::new(),
            is_complete: true,
        });
        let scan = ScanOptions {
            lower: &sweep.next_key,
            limit: self.row_count,
            ..ScanOptions::ALL
        };
        let mut batch = EntryBatch::default();
        let has_more =
            batch.load_entries(self.view, (self.table, self.index), scan, IoMode::Blocking)?;
        sweep.is_complete &= self.find_stale_entries(&batch)?;
        if has_more {
            sweep.next_key = [batch.get_entry_key(batch.get_entry_count() - 1), &[0]].concat();
            return Ok(IndexProgress {
                sweep: Some(sweep),
                resume_time: now,
            });
        }
        self.work.task = IndexTask::FinishSweep {
            start_lsn: sweep.start_lsn,
            accuracy: match sweep.is_complete {
                true => Accuracy::Exact,
                false => Accuracy::Sampled,
            },
        };
        Ok(IndexProgress {
            sweep: None,
            resume_time: now + MIN_PAUSE.max((now - sweep.start_time) * SWEEP_PAUSE_RATIO),
        })
    }

    /// Adds the stale entries of `batch` to the work. Returns whether it has compared all entries.
    fn find_stale_entries(&mut self, batch: &EntryBatch) -> Result<bool, ReadError> {
        let (view, table_id) = (self.view, self.table.id);
        let positions = Vec::from_iter(0..batch.get_entry_count());
        let mut cold_positions = Vec::new();
        for group in positions.chunks(LOOKUP_BATCH_LENGTH) {
            let keys = group
                .iter()
                .map(|&position| (table_id, batch.get_row_key(position)));
            for (&position, row) in group.iter().zip(view.get_many(keys, IoMode::CacheOnly)) {
                match row {
                    Err(ReadError::WouldBlock) => cold_positions.push(position),
                    row => _ = self.add_entry_if_stale(batch, position, row?),
                }
            }
        }
        let mut is_worth_reading = cold_positions.len() <= COLD_SAMPLE_INTERVAL;
        // Each sweep takes other samples.
        let offset = view.get_lsn() as usize;
        let (samples, others): (Vec<_>, Vec<_>) = (cold_positions.into_iter().zip(offset..))
            .partition(|(_, number)| number % COLD_SAMPLE_INTERVAL == 0);
        let mut compare_cold_entry = |position| {
            let row = view.get(table_id, batch.get_row_key(position), IoMode::Blocking)?;
            Ok::<_, ReadError>(self.add_entry_if_stale(batch, position, row))
        };
        for (position, _) in samples {
            is_worth_reading |= compare_cold_entry(position)?;
        }
        for (position, _) in others.into_iter().filter(|_| is_worth_reading) {
            compare_cold_entry(position)?;
        }
        Ok(is_worth_reading)
    }

    /// Returns whether the entry at `position`, which names `row`, is stale.
    fn add_entry_if_stale(
        &mut self,
        batch: &EntryBatch,
        position: usize,
        row: Option<Row<'_>>,
    ) -> bool {
        let (entry_key, row_key) = (batch.get_entry_key(position), batch.get_row_key(position));
        let image = row.as_ref().map(|row| (row.get_version(), row.get_value()));
        let is_stale = image.is_none_or(|(_, row)| {
            !(self.index).is_entry_of_row(entry_key, row_key, row, &mut self.buffer)
        });
        if is_stale {
            (self.work).add_row((self.table, self.index), row_key, image, entry_key);
        }
        is_stale
    }
}
