//! Merges adjacent runs of the durable checkpoint, about one output file per step.
//!
//! A merge proceeds in key order. After each step, the manifest lists the output so far, directly
//! above the inputs, and the inputs from the first unmerged key on. That is its whole state: any
//! thread can continue it, also after a restart, and consumed input files are released at once.

mod garbage;
mod scheduler;
pub(crate) mod tiering;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::compaction::scheduler::{Conditions, Job, Scheduler};
use crate::key::KeyRange;
use crate::layer::Layer;
use crate::read::iterator_options::IteratorOptions;
use crate::read::merging_iterator::MergingIterator;
use crate::run::Run;
use crate::run::builder::RunBuilder;
use crate::run::directory::TableFile;
use crate::{Checkpoint, ReadError, Result, Store, StoreOptions, WriteLoad};

/// The backlog that causes no pressure, as a fraction of `max_run_count`: about one due merge.
const REGULAR_BACKLOG_FRACTION: f64 = 0.125;
const CACHE_SAMPLE_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct Compactor {
    scheduler: Mutex<Scheduler>,
    /// Cleared while the scheduler is known to have no job, which makes polling cheap.
    may_have_job: AtomicBool,
    is_interrupted: AtomicBool,
    write_load: Mutex<WriteLoad>,
    expiry_lsn: AtomicU64,
    /// The largest [`Scheduler::get_run_backlog`] of any table, as the bits of an `f64`.
    run_backlog: AtomicU64,
    written_bytes: AtomicU64,
    /// The files from before the store was opened whose filter and index are not yet loaded.
    cold_files: Mutex<Vec<Weak<TableFile>>>,
}

impl Compactor {
    pub fn new(checkpoint: &Checkpoint) -> Self {
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        let mut files: Vec<_> = runs.flat_map(|run| &run.files).collect();
        files.sort_by_key(|file| file.record.number);
        Self {
            cold_files: Mutex::new(files.into_iter().map(Arc::downgrade).collect()),
            ..Self::default()
        }
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Loads the index and the filter of the newest cold file. Returns whether there was one.
    fn load_cold_file(&self) -> Result<bool> {
        let Some(file) = self.cold_files.lock().pop() else {
            return Ok(false);
        };
        if let Some(file) = file.upgrade() {
            file.sstable.load_index_and_filter()?;
        }
        Ok(true)
    }
}

impl<S> Store<S> {
    /// Performs one step of the most urgent compaction, and removes unused files and memtables.
    /// Returns whether there was any work. Call it periodically: dropping a view can create work.
    ///
    /// Several threads may call this at once. After an I/O error, a later call repeats the work.
    /// After corruption, the affected runs stay as they are, and their merge is not tried again.
    pub fn run_compaction(&self) -> Result<bool> {
        self.run_with_cleanup(|| {
            if self.is_interrupted() {
                return Ok(false);
            }
            let is_idle = *self.compactor.write_load.lock() == WriteLoad::Idle;
            let spare_budget_bytes = if is_idle { 0 } else { self.options.spare_bytes };
            let has_worked = self.compactor.load_cold_file()?
                | self.directory.remove_excess_spare(spare_budget_bytes)?;
            let Some(job) = self.claim_job()? else {
                return Ok(has_worked);
            };
            let result = self.run_job(&job);
            let is_damaged = result.as_ref().is_err_and(|error| error.is_corruption());
            self.compactor
                .scheduler
                .lock()
                .release_job(&job, is_damaged);
            self.reschedule_compaction();
            result
        })
    }

    /// Returns the part of [`Self::get_pressure`] that late merges cause. At 1, a table has so many
    /// runs that a merge is due under any write load.
    pub(crate) fn get_merge_pressure(&self) -> f64 {
        let backlog = f64::from_bits(self.compactor.run_backlog.load(Ordering::Relaxed));
        (backlog / self.options.max_run_count as f64 - REGULAR_BACKLOG_FRACTION).max(0.0)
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

    /// Must follow each change of the durable runs or of the scheduler.
    pub(crate) fn reschedule_compaction(&self) {
        let scheduler = self.compactor.scheduler.lock();
        let checkpoint = self.get_checkpoint();
        let tables = checkpoint.tables.values();
        let load = *self.compactor.write_load.lock();
        let backlogs = tables.map(|table| scheduler.get_run_backlog(table, load, &self.options));
        let backlog = backlogs.fold(0.0, f64::max).to_bits();
        self.compactor.run_backlog.store(backlog, Ordering::Relaxed);
        self.compactor.may_have_job.store(true, Ordering::Release);
    }

    fn is_interrupted(&self) -> bool {
        self.compactor.is_interrupted.load(Ordering::Relaxed)
    }

    fn claim_job(&self) -> Result<Option<Job>> {
        let compactor = &self.compactor;
        if !compactor.may_have_job.swap(false, Ordering::Acquire) {
            return Ok(None);
        }
        let result = self.update_shadow_masks().map(|()| {
            let conditions = Conditions {
                write_load: *compactor.write_load.lock(),
                expiry_lsn: compactor.expiry_lsn.load(Ordering::Relaxed),
            };
            // A step replaces its runs before it releases them, so the checkpoint is read second.
            let mut scheduler = compactor.scheduler.lock();
            scheduler.claim_job(&self.get_checkpoint().tables, conditions, &self.options)
        });
        if !matches!(result, Ok(None)) {
            compactor.may_have_job.store(true, Ordering::Release);
        }
        result
    }

    fn update_shadow_masks(&self) -> Result<()> {
        let checkpoint = self.get_checkpoint();
        let mut tables = checkpoint
            .tables
            .values()
            .filter(|table| !table.options.expires);
        tables.try_for_each(garbage::update_shadow_masks)
    }

    fn run_job(&self, job: &Job) -> Result<bool> {
        let replacement = match job.is_expired {
            true => Some(Vec::new()),
            false => self.run_merge_step(job)?,
        };
        let Some(replacement) = replacement else {
            return Ok(false);
        };
        let mut lock = self.manifest_lock.lock();
        let previous = self.get_checkpoint();
        let mut tables = previous.tables.clone();
        // A checkpoint may have dropped the table during the step.
        if let Some(table) = tables.get_mut(&job.table) {
            let is_first = |run: &Arc<Run>| Arc::ptr_eq(run, &job.runs[0]);
            let start = table.runs.iter().position(is_first);
            let start = start.expect("claimed runs stay in their table");
            table
                .runs
                .splice(start..start + job.runs.len(), replacement);
            let metadata = previous.metadata.clone();
            let durable = self.write_manifest(&mut lock, previous.lsn, metadata, tables)?;
            self.update_view(None, |state| {
                state.durable = durable;
                state.refresh_table(job.table);
            });
        }
        Ok(true)
    }

    /// Returns the runs that replace those of `job`, or `None` if the step was interrupted.
    fn run_merge_step(&self, job: &Job) -> Result<Option<Vec<Arc<Run>>>> {
        let file_bytes = self.options.file_bytes;
        let input_bytes = job.runs.iter().map(|run| run.totals.length).sum();
        let mut builder = RunBuilder::new(
            &self.directory,
            job.options.key_prefix,
            file_bytes,
            input_bytes,
        );
        let mut inputs = &job.runs[..];
        if inputs[0].record.merge_input_count > 0 {
            builder.resume(&inputs[0]);
            inputs = &inputs[1..];
        }
        builder.set_min_version(
            inputs
                .iter()
                .fold(u64::MAX, |version, run| version.min(run.record.min_version)),
        );
        // Otherwise the output would displace the pages that readers use.
        let seed = self.directory.get_next_number();
        if input_bytes >= 2 * file_bytes && is_mostly_uncached(inputs, seed) {
            builder.set_cold();
        }
        let layers: Vec<_> = inputs.iter().cloned().map(Layer::Run).collect();
        let mut movable_files =
            list_movable_files(inputs, job.is_bottom, &self.options).into_iter();
        let mut position = inputs[0].record.start_key.clone().unwrap_or_default();
        let next_key = 'step: loop {
            let movable_file = movable_files.next();
            let options = IteratorOptions::sequential(KeyRange {
                lower: &position,
                upper: movable_file.map(|(_, file)| file.get_first_key()),
            });
            let mut iterator =
                MergingIterator::open(&layers, options).map_err(ReadError::into_storage_error)?;
            while let Some(entry) = iterator.fold_entry(self.operator, job.is_bottom) {
                if self.is_interrupted() {
                    return Ok(None);
                }
                if builder.get_written_bytes() >= file_bytes.max(1) {
                    break 'step Some(entry.key.to_vec());
                }
                if !(entry.value.is_tombstone() && job.is_bottom) {
                    builder.add_entry(entry)?;
                }
                iterator.advance().map_err(ReadError::into_storage_error)?;
            }
            drop(iterator);
            let Some((run, file)) = movable_file else {
                break None;
            };
            builder.add_file(run, file)?;
            position = [file.get_last_key(), &[0]].concat();
        };
        let (output, written_bytes) = match next_key {
            Some(_) => builder.finish([], inputs.len())?,
            None if job.is_bottom => builder.finish([], 0)?,
            None => builder.finish(inputs.iter().map(|run| &run.range_tombstones), 0)?,
        };
        self.compactor
            .written_bytes
            .fetch_add(written_bytes, Ordering::Relaxed);
        let mut replacement = vec![output];
        match next_key {
            Some(key) => replacement.extend(inputs.iter().map(|run| run.trim_start(&key))),
            None => replacement.retain(|run| !run.is_empty()),
        }
        Ok(Some(replacement))
    }
}

/// Returns whether the page cache lacks most of a sample of the longest of `inputs`. A probe can
/// load its page, so `seed` must differ between steps.
fn is_mostly_uncached(inputs: &[Arc<Run>], seed: u64) -> bool {
    let longest = inputs.iter().max_by_key(|run| run.totals.length);
    let files = longest.map_or(&[][..], |run| &run.files);
    let cached_samples = (0..CACHE_SAMPLE_COUNT).filter(|index| {
        let sample = xxh3_64_with_seed(&index.to_le_bytes(), seed);
        let file = files.get(index * files.len() / CACHE_SAMPLE_COUNT);
        file.is_none_or(|file| file.sstable.is_sample_cached(sample))
    });
    cached_samples.count() < CACHE_SAMPLE_COUNT / 2
}

/// Returns, in key order, the files that a merge of `inputs` takes over unchanged, with their runs.
fn list_movable_files<'a>(
    inputs: &'a [Arc<Run>],
    is_bottom: bool,
    options: &StoreOptions,
) -> Vec<(&'a Run, &'a Arc<TableFile>)> {
    let mut files: Vec<_> = garbage::classify_files(inputs, is_bottom, options)
        .filter_map(|(run, file, is_movable)| is_movable.then_some((run, file)))
        .collect();
    files.sort_by_key(|(_, file)| file.get_first_key());
    files
}
