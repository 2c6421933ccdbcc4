//! The stage that builds indexes and sweeps their stale entries, on the primary.
//!
//! A step reads a few rows from a view and submits them as an [`IndexWork`]. The sequencer brings them up
//! to date as it does the rows of a commit, and logs the entries. The position of a build or a sweep is in
//! the log too, so any later primary continues it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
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
/// A step of a sweep that finds few stale entries passes this many times the rows of a step.
const MAX_STEP_BATCH_COUNT: usize = 8;
/// This many steps can wait for their commits at once.
const MAX_PENDING_STEP_COUNT: usize = 8;
/// The same for one build, which therefore slows down as the latency of commits rises.
const MAX_PENDING_BUILD_STEP_COUNT: usize = 4;
/// After this many steps without another commit among them, those of a build are larger by the factor.
const MIN_LONE_STEP_COUNT: usize = 4 * MAX_PENDING_STEP_COUNT;
const LONE_STEP_FACTOR: usize = 4;
/// A sweep reads one in this many of the rows that are not in memory, until one shows a stale entry.
const COLD_SAMPLE_INTERVAL: usize = 32;
/// The stage pauses while the store has more than this pressure, so that it slows no commit.
const MAX_STORE_PRESSURE: f64 = 0.25;
/// The least time between two sweeps of an index, and the pause after an error.
const MIN_PAUSE: Duration = Duration::from_secs(1);
/// The pause after a sweep, as a multiple of its duration.
const SWEEP_PAUSE_RATIO: u32 = 3;

/// What spaces the steps of one index.
#[derive(Default)]
struct Pacing {
    /// The outcomes of the submitted steps, oldest first.
    pending: VecDeque<PendingOutcomes>,
    /// Where a build continues while `pending` is not empty. A sweep waits for each of its steps.
    next_build_key: Option<Vec<u8>>,
    /// When this primary took its first step of the current sweep.
    sweep_start_time: Option<Duration>,
    /// The index gets no step before this.
    resume_time: Duration,
}

/// The state of [`Stage::MaintainIndexes`](crate::Stage::MaintainIndexes).
#[derive(Default)]
pub(crate) struct IndexMaintenance {
    pacings: BTreeMap<TableId, Pacing>,
    /// The indexes take turns.
    last_index_id: TableId,
    was_last_step_sweep: bool,
    /// See [`IndexWork::has_met_commits`].
    has_met_commits: Arc<AtomicBool>,
    /// The steps since that was last set.
    lone_step_count: usize,
    /// The LSN of the last commit, and when this stage first saw it.
    last_commit: (Lsn, Duration),
}

impl IndexMaintenance {
    /// A pause spares the commits, so it ends once the last one, at `lsn`, is [`MIN_PAUSE`] old.
    fn shorten_pauses_if_idle(&mut self, lsn: Lsn, now: Duration) {
        if self.last_commit.0 != lsn {
            self.last_commit = (lsn, now);
        } else if now >= self.last_commit.1 + MIN_PAUSE {
            for pacing in self.pacings.values_mut() {
                pacing.resume_time = pacing.resume_time.min(now + MIN_PAUSE);
            }
        }
    }

    fn count_pending_steps(&self) -> usize {
        (self.pacings.values().map(|pacing| pacing.pending.len())).sum()
    }

    fn take_outcomes(&mut self, now: Duration) {
        for pacing in self.pacings.values_mut() {
            while let Some(pending) = pacing.pending.front_mut()
                && let Poll::Ready(outcomes) =
                    Pin::new(pending).poll(&mut Context::from_waker(Waker::noop()))
            {
                pacing.pending.pop_front();
                if outcomes[0].is_err() {
                    // The sequencer refuses the steps that follow too.
                    pacing.next_build_key = None;
                    pacing.resume_time = now + MIN_PAUSE;
                }
            }
        }
    }

    /// Returns the next index that needs a step, and the key at which that starts. Builds come first.
    fn choose_index<'a>(
        &mut self,
        view: &'a View,
        now: Duration,
    ) -> Option<(&'a Table, &'a Index, Vec<u8>)> {
        let catalog = view.get_schema();
        self.pacings.retain(|&id, _| catalog.has_index(id));
        for (&id, pacing) in &mut self.pacings {
            // A purge waits for that sweep.
            if (catalog.get_index(id)).is_some_and(|it| it.1.status.accuracy == Accuracy::Unpurged)
            {
                pacing.resume_time = pacing.resume_time.min(now + MIN_PAUSE);
            }
        }
        let find_start_key = |index: &'a Index| match self.pacings.get(&index.id) {
            Some(pacing) if pacing.resume_time > now => None,
            Some(pacing) if pacing.pending.len() >= MAX_PENDING_BUILD_STEP_COUNT => None,
            Some(pacing) if !pacing.pending.is_empty() => pacing.next_build_key.as_deref(),
            _ => index.status.get_next_key(),
        };
        let (table, index, start_key) = (catalog.iter_maintained_indexes())
            .filter_map(|(table, index)| Some((table, index, find_start_key(index)?)))
            .min_by_key(|(_, index, _)| {
                (
                    index.status.state == IndexState::Ready,
                    index.id <= self.last_index_id,
                    index.id,
                )
            })?;
        self.last_index_id = index.id;
        Some((table, index, start_key.to_vec()))
    }
}

impl Database {
    pub(crate) fn run_index_maintenance(&self) -> Result<bool, StorageError> {
        let mut maintenance = self.index_maintenance.lock();
        if !self.load_view().get_schema().has_indexes() || !self.is_primary() {
            *maintenance = IndexMaintenance::default();
            return Ok(false);
        }
        let now = self.clock.get_monotonic_time();
        maintenance.take_outcomes(now);
        if maintenance.count_pending_steps() >= MAX_PENDING_STEP_COUNT
            || self.get_disk_refusal().is_some()
            || self.store.get_pressure() > MAX_STORE_PRESSURE
        {
            return Ok(false);
        }
        let pin = self.pipeline.prefetch_pins.load_full();
        let view = self.get_view();
        maintenance.shorten_pauses_if_idle(view.get_lsn(), now);
        let Some((table, index, start_key)) = maintenance.choose_index(&view, now) else {
            return Ok(false);
        };
        let mut step = Step {
            work: IndexWork::new(index.id, &start_key, view.get_lsn(), pin),
            row_count: self.options.index_step_row_count,
            view: &view,
            table,
            index,
            buffer: Vec::new(),
        };
        let is_sweep = index.status.state == IndexState::Ready;
        step.work.has_met_commits = maintenance.has_met_commits.clone();
        maintenance.lone_step_count = match maintenance.has_met_commits.swap(false, Relaxed) {
            true => 0,
            false => maintenance.lone_step_count + 1,
        };
        if !is_sweep && maintenance.lone_step_count >= MIN_LONE_STEP_COUNT {
            step.row_count *= LONE_STEP_FACTOR;
        }
        let pacing = maintenance.pacings.entry(index.id).or_default();
        let result = match is_sweep {
            true => step.continue_sweep(&start_key),
            false => step.read_unbuilt_rows(&start_key),
        };
        (result.map_err(ReadError::into_storage_error))
            .inspect_err(|_| pacing.resume_time = now + MIN_PAUSE)?;
        if is_sweep {
            let duration = now - *pacing.sweep_start_time.get_or_insert(now);
            if step.work.next_key.is_none() {
                pacing.sweep_start_time = None;
                pacing.resume_time = now + MIN_PAUSE.max(duration * SWEEP_PAUSE_RATIO);
            }
        }
        pacing.next_build_key = step.work.next_key.clone().filter(|_| !is_sweep);
        let outcomes = self.submit(WriteRequest::MaintainIndex(Box::new(step.work)));
        pacing.pending.push_back(outcomes);
        maintenance.was_last_step_sweep = is_sweep;
        Ok(true)
    }

    /// Lets the build of an index that was just created begin at once.
    pub fn wake_index_maintenance(&self) {
        self.signals.wake_stage(crate::Stage::MaintainIndexes);
    }

    pub(crate) fn was_last_index_step_sweep(&self) -> bool {
        self.index_maintenance.lock().was_last_step_sweep
    }

    /// Returns whether the stage waits for the sequencer, which does not wake it.
    pub(crate) fn has_pending_index_work(&self) -> bool {
        self.index_maintenance.lock().count_pending_steps() > 0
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
    fn read_unbuilt_rows(&mut self, start_key: &[u8]) -> Result<(), ReadError> {
        // The sequencer looks up each entry of a unique index.
        let max_row_count = self
            .row_count
            .div_ceil(if self.index.is_unique { 4 } else { 1 });
        let scan = ScanOptions {
            lower: start_key,
            limit: max_row_count + 1,
            ..ScanOptions::ALL
        };
        let mut read_bytes = 0;
        self.view.scan(
            self.table.id,
            scan,
            IoMode::Blocking,
            |key, version, row| {
                if read_bytes >= MAX_STEP_READ_BYTES || self.work.is_full(max_row_count) {
                    self.work.next_key = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                read_bytes += row.len();
                (self.work).add_row((self.table, self.index), key, Some((version, row)), &[]);
                ControlFlow::Continue(())
            },
        )?;
        if self.index.is_unique {
            self.work.load_unique_entries(self.view, self.index)?;
        }
        Ok(())
    }

    fn continue_sweep(&mut self, start_key: &[u8]) -> Result<(), ReadError> {
        let (mut batch, mut accuracy) = (EntryBatch::default(), Accuracy::Exact);
        for _ in 0..MAX_STEP_BATCH_COUNT {
            let scan = ScanOptions {
                lower: self.work.next_key.as_deref().unwrap_or(start_key),
                limit: self.row_count,
                ..ScanOptions::ALL
            };
            let has_more =
                batch.load_entries(self.view, (self.table, self.index), scan, IoMode::Blocking)?;
            if !self.find_stale_entries(&batch)? {
                accuracy = Accuracy::Sampled;
            }
            let get_next_key = || [batch.get_entry_key(batch.get_entry_count() - 1), &[0]].concat();
            self.work.next_key = has_more.then(get_next_key);
            if !has_more || self.work.is_full(self.row_count.div_ceil(2)) {
                break;
            }
        }
        self.work.task = IndexTask::Sweep(accuracy);
        Ok(())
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
        let mut is_worth_reading = cold_positions.len() <= COLD_SAMPLE_INTERVAL
            || self.index.status.accuracy == Accuracy::Unpurged;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_after_a_sweep_lasts_only_while_commits_arrive() {
        let mut maintenance = IndexMaintenance::default();
        maintenance.pacings.entry(1).or_default().resume_time = Duration::from_secs(100);
        let resume_times_s = [(1, 0), (2, 5), (3, 10), (3, 11), (3, 12)].map(|(lsn, time_s)| {
            maintenance.shorten_pauses_if_idle(lsn, Duration::from_secs(time_s));
            maintenance.pacings[&1].resume_time.as_secs()
        });
        assert_eq!(resume_times_s, [100, 100, 100, 12, 12]);
    }
}
