//! Merges adjacent runs of the durable checkpoint, about one output file per step.
//!
//! A merge proceeds in key order. After each step, the manifest lists the output so far, directly
//! above the inputs, and the inputs from the first unmerged key on. That is its whole state: any
//! thread can continue it, also after a restart, and consumed input files are released at once.

mod backlog;
pub(crate) mod expiry;
mod garbage;
mod merge;
mod planner;
pub(crate) mod purge;
pub(crate) mod read_cost;
mod reclaim;
mod scheduler;
mod space;
pub(crate) mod split;
pub(crate) mod tiering;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use waybill_vfs::IoContext;

use crate::compaction::scheduler::{Conditions, Job, JobKind, Scheduler};
use crate::run::Run;
use crate::state::DurableTable;
use crate::{Result, Store, TableId, WriteLoad};

/// The backlog that raises the pressure by 1.
const BACKLOG_PER_PRESSURE: f64 = 32.0;

#[derive(Default)]
pub(crate) struct Compactor {
    scheduler: Mutex<Scheduler>,
    /// Cleared while the scheduler is known to have no job, which makes polling cheap. Views share it.
    pub may_have_job: Arc<AtomicBool>,
    is_interrupted: AtomicBool,
    /// A copy of [`Scheduler::lacks_space`], which needs no lock.
    lacks_space: AtomicBool,
    write_load: Mutex<WriteLoad>,
    expiry_lsn: AtomicU64,
    /// The largest [`Scheduler::measure_run_backlog`] of any table, as the bits of an `f64`.
    run_backlog: AtomicU64,
    written_bytes: AtomicU64,
    running_step_count: AtomicUsize,
    /// The length of [`Scheduler::purges`].
    purge_count: AtomicUsize,
}

impl Compactor {
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }
}

impl<S> Store<S> {
    /// Performs one step of the most urgent compaction, or many small ones, and removes unused files
    /// and memtables.
    /// Returns whether there was any work. Call it periodically: dropping a view can create work.
    ///
    /// Several threads may call this at once. After an I/O error, a later call repeats the work.
    /// After corruption, the affected runs stay as they are until a repair, or a scrub pass without an error.
    pub fn run_compaction(&self) -> Result<bool>
    where
        S: Send + Sync,
    {
        self.run_with_cleanup(|| {
            if self.is_interrupted() {
                return Ok(false);
            }
            if self.compactor.may_have_job.load(Ordering::Acquire) {
                self.queue_unloaded_files();
            }
            if self.cold_files.load_next_file()? {
                return Ok(true);
            }
            let is_idle = *self.compactor.write_load.lock() == WriteLoad::Idle;
            let spare_budget_bytes = if is_idle || self.lacks_merge_space() || self.is_purging() {
                0
            } else {
                self.options.spare_bytes
            };
            let has_worked = self.directory.remove_excess_spare(spare_budget_bytes)?;
            let jobs = self.claim_jobs()?;
            if jobs.is_empty() {
                return Ok(has_worked);
            }
            (self.compactor.running_step_count).fetch_add(1, Ordering::Relaxed);
            let (mut replacements, mut job_result) = (Vec::new(), Ok(()));
            for job in &jobs {
                job.purge.iter().for_each(|purge| purge.begin_step());
                match self.run_job(job) {
                    Ok(Some(runs)) => replacements.push((job, runs)),
                    Ok(None) => break,
                    Err(error) => {
                        job_result = Err(error);
                        break;
                    }
                }
            }
            let is_corrupt = job_result
                .as_ref()
                .is_err_and(|error| error.is_corruption());
            let damaged_index = is_corrupt.then_some(replacements.len());
            let install_result = self.install_runs(replacements.clone());
            for (index, job) in jobs.iter().enumerate() {
                let runs = replacements.get(index).filter(|_| install_result.is_ok());
                (job.purge.iter()).for_each(|it| it.end_step(job, runs.map(|runs| &runs.1[..])));
            }
            drop(replacements);
            (self.compactor.running_step_count).fetch_sub(1, Ordering::Relaxed);
            let mut scheduler = self.compactor.scheduler.lock();
            for (index, job) in jobs.iter().enumerate() {
                scheduler.release_job(job, damaged_index == Some(index));
            }
            drop(scheduler);
            self.reschedule_compaction();
            job_result.and(install_result)
        })
    }

    /// Returns the part of [`Self::get_pressure`] that late merges cause.
    pub fn get_merge_pressure(&self) -> f64 {
        let backlog = f64::from_bits(self.compactor.run_backlog.load(Ordering::Relaxed));
        // One due merge causes no pressure.
        (backlog - self.options.merge_ratio.ceil()).max(0.0) / BACKLOG_PER_PRESSURE
    }

    /// Returns whether a merge waited for disk space when compaction last looked for work.
    pub fn lacks_merge_space(&self) -> bool {
        self.compactor.lacks_space.load(Ordering::Relaxed)
    }

    /// Returns the length of the merges that cold scans have paid for. A merge lowers it.
    pub fn get_paid_merge_bytes(&self) -> u64 {
        let checkpoint = self.get_checkpoint();
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        runs.map(|run| read_cost::get_surplus_read_bytes(run)).sum()
    }

    /// Returns the number of calls of [`Self::run_compaction`] that are working on a merge.
    pub fn count_running_merges(&self) -> usize {
        self.compactor.running_step_count.load(Ordering::Relaxed)
    }

    /// Returns the bytes that unfinished merges have yet to read, and those of the obsolete files
    /// that are to be removed.
    pub fn get_unfinished_work_bytes(&self) -> u64 {
        let checkpoint = self.get_checkpoint();
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        let inputs = runs.filter(|run| run.record.start_key.is_some());
        inputs.map(|run| run.totals.length).sum::<u64>()
            + (self.directory.get_spare_bytes()).saturating_sub(self.options.spare_bytes)
    }

    /// Makes running and later compactions return early, for a shutdown.
    pub fn interrupt(&self) {
        self.compactor.is_interrupted.store(true, Ordering::Relaxed);
    }

    /// States how much disk bandwidth compaction should spend on having fewer runs.
    pub fn set_write_load(&self, load: WriteLoad) {
        if std::mem::replace(&mut *self.compactor.write_load.lock(), load) != load {
            self.compactor.may_have_job.store(true, Ordering::Release);
        }
    }

    /// Allows rows with a version below `lsn` to disappear from the tables that have `expires`.
    pub fn set_expiry_lsn(&self, lsn: u64) {
        if self.compactor.expiry_lsn.fetch_max(lsn, Ordering::Relaxed) < lsn {
            self.compactor.may_have_job.store(true, Ordering::Release);
        }
    }

    /// Allows merges of the runs in which a step found corruption.
    pub(crate) fn resume_stopped_merges(&self) {
        let had_damaged_runs = self.compactor.scheduler.lock().clear_damaged_runs();
        if had_damaged_runs {
            self.reschedule_compaction();
        }
    }

    /// Returns table `id` with only the durable runs below `boundary`, if no step has claimed one.
    /// They then stay as they are while `boundary` is held.
    pub(crate) fn get_idle_runs_below(
        &self,
        id: TableId,
        boundary: &Arc<Run>,
    ) -> Option<DurableTable> {
        let scheduler = self.compactor.scheduler.lock();
        let mut table = self.get_checkpoint().tables.get(&id)?.clone();
        let index = (table.runs.iter()).position(|run| Arc::ptr_eq(run, boundary))?;
        table.runs.drain(..=index);
        (!table.runs.iter().any(|run| scheduler.is_busy(run))).then_some(table)
    }

    /// Must follow each change of the durable runs or of the scheduler.
    pub(crate) fn reschedule_compaction(&self) {
        let mut scheduler = self.compactor.scheduler.lock();
        let backlog = scheduler.measure_run_backlog(&self.get_checkpoint().tables, &self.options);
        (self.compactor.run_backlog).store(backlog.to_bits(), Ordering::Relaxed);
        self.compactor.may_have_job.store(true, Ordering::Release);
    }

    fn is_interrupted(&self) -> bool {
        self.compactor.is_interrupted.load(Ordering::Relaxed)
    }

    fn claim_jobs(&self) -> Result<Vec<Job>> {
        let compactor = &self.compactor;
        if !compactor.may_have_job.swap(false, Ordering::Acquire) {
            return Ok(Vec::new());
        }
        let result = self.update_estimates().and_then(|()| {
            let (file_system, path) = (&self.directory.file_system, &self.directory.path);
            let conditions = Conditions {
                write_load: *compactor.write_load.lock(),
                expiry_lsn: compactor.expiry_lsn.load(Ordering::Relaxed),
                available_bytes: file_system
                    .get_available_bytes(path)
                    .context("access", path)?,
            };
            // A step replaces its runs before it releases them, so the checkpoint is read second.
            let mut scheduler = compactor.scheduler.lock();
            let jobs =
                scheduler.claim_jobs(&self.get_checkpoint().tables, conditions, &self.options);
            let lacked_space =
                (compactor.lacks_space).swap(scheduler.lacks_space(), Ordering::Relaxed);
            if lacked_space || scheduler.lacks_space() {
                drop(scheduler);
                // Nothing announces that space has become free, so the next call looks again.
                self.reschedule_compaction();
            }
            Ok(jobs)
        });
        if !result.as_ref().is_ok_and(Vec::is_empty) {
            compactor.may_have_job.store(true, Ordering::Release);
        }
        result
    }

    fn update_estimates(&self) -> Result<()> {
        let checkpoint = self.get_checkpoint();
        let mut tables = checkpoint
            .tables
            .values()
            .filter(|table| !table.options.expires);
        tables.try_for_each(|table| {
            garbage::update_shadow_masks(table, self.operator)?;
            expiry::load_version_samples(table)
        })
    }

    /// Returns the runs that replace those of `job`, or `None` if it was interrupted.
    fn run_job(&self, job: &Job) -> Result<Option<Vec<Arc<Run>>>>
    where
        S: Send + Sync,
    {
        let replacement = match &job.kind {
            JobKind::Merge { step_bytes } => return self.run_merge_step(job, *step_bytes),
            JobKind::PurgePrefix { .. } => return self.purge_prefix(job),
            JobKind::RemoveFiles(run) => Some(run.clone()),
            JobKind::RewriteFile(rewrite) => self.rewrite_file(rewrite, job.options.key_prefix)?,
        };
        Ok(replacement.map(|replacement| {
            let runs = job
                .runs
                .iter()
                .map(|run| match run.record.id == replacement.record.id {
                    true => &replacement,
                    false => run,
                });
            runs.filter(|run| run.is_merging() || !run.is_empty())
                .cloned()
                .collect()
        }))
    }

    /// Replaces the runs of each job, with one manifest. Returns whether there were any jobs.
    fn install_runs(&self, mut replacements: Vec<(&Job, Vec<Arc<Run>>)>) -> Result<bool> {
        if replacements.is_empty() {
            return Ok(false);
        }
        let mut lock = self.manifest_lock.lock();
        let previous = self.get_checkpoint();
        let mut tables = previous.tables.clone();
        // A checkpoint may have dropped a table during the step.
        replacements.retain(|(job, _)| tables.contains_key(&job.table));
        let mut changed_tables = Vec::new();
        for (job, replacement) in replacements {
            let runs = &mut tables.get_mut(&job.table).expect("the table exists").runs;
            let start = runs.iter().position(|run| Arc::ptr_eq(run, &job.runs[0]));
            let start = start.expect("claimed runs stay in their table");
            runs.splice(start..start + job.runs.len(), replacement);
            changed_tables.push(job.table);
        }
        if !changed_tables.is_empty() {
            let metadata = previous.metadata.clone();
            let durable = self.write_manifest(&mut lock, previous.lsn, metadata, tables)?;
            self.update_view(None, |state| {
                state.durable = durable;
                changed_tables
                    .into_iter()
                    .for_each(|id| state.refresh_table(id));
            });
        }
        Ok(true)
    }
}
