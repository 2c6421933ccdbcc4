//! Merges adjacent runs of the durable checkpoint, about one output file per step.
//!
//! A merge proceeds in key order. After each step, the manifest lists the output so far, directly
//! above the inputs, and the inputs from the first unmerged key on. That is its whole state: any
//! thread can continue it, also after a restart, and consumed input files are released at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::directory::TableFile;
use crate::key_range::KeyRange;
use crate::layer::Layer;
use crate::merge::{Merge, MergePlan};
use crate::run::Run;
use crate::run_builder::RunBuilder;
use crate::state::DurableTable;
use crate::{ReadError, Result, Store, TableId, TableOptions, policy};

/// The ids of the runs that no new job may include.
#[derive(Default)]
struct Claims {
    /// In a running step.
    busy: BTreeSet<u64>,
    /// In a step that found corruption. Compaction continues only above these.
    damaged: BTreeSet<u64>,
}

impl Claims {
    fn get_intact_runs<'a>(&self, table: &'a DurableTable) -> &'a [Arc<Run>] {
        let is_damaged = |run: &Arc<Run>| self.damaged.contains(&run.record.id);
        table.runs.split(is_damaged).next().unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct Compactor {
    claims: Mutex<Claims>,
    is_interrupted: AtomicBool,
    is_idle: AtomicBool,
    expiry_lsn: AtomicU64,
    run_backlog: AtomicU64,
    written_bytes: AtomicU64,
}

impl Compactor {
    pub fn get_run_backlog(&self) -> u64 {
        self.run_backlog.load(Ordering::Relaxed)
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }
}

struct Job {
    table: TableId,
    options: TableOptions,
    /// Adjacent runs, newest first.
    runs: Vec<Arc<Run>>,
    /// Whether no older run exists, so that tombstones have nothing left to hide.
    is_bottom: bool,
    /// Whether the runs have expired, and are removed instead of merged.
    is_expired: bool,
}

/// Returns the run count for back-pressure. The runs that one staging spilled count as little more
/// than one, so that the commit of a large import does not stall the writer.
fn count_run_backlog(runs: &[Arc<Run>]) -> usize {
    let origins = runs.chunk_by(|left, right| left.record.origin == right.record.origin);
    origins.map(|runs| runs.len().div_ceil(16)).sum()
}

impl<S> Store<S> {
    /// Performs one step of the most urgent compaction, and removes unused files and memtables.
    /// Returns whether there was any work. Call it periodically: dropping a view can create work.
    ///
    /// Several threads may call this at once. After an I/O error, a later call repeats the work.
    /// Corruption is reported once; the affected runs then stay as they are.
    pub fn run_compaction(&self) -> Result<bool> {
        self.run_with_cleanup(|| {
            let Some(job) = self.claim_job() else {
                return Ok(false);
            };
            let result = self.run_job(&job);
            let mut claims = self.compactor.claims.lock();
            for run in &job.runs {
                claims.busy.remove(&run.record.id);
                if result.as_ref().is_err_and(|error| error.is_corruption()) {
                    claims.damaged.insert(run.record.id);
                }
            }
            drop(claims);
            self.update_run_backlog();
            result
        })
    }

    /// Makes running and later compactions return early, for a shutdown.
    pub fn interrupt(&self) {
        self.compactor.is_interrupted.store(true, Ordering::Relaxed);
    }

    /// States whether writes are rare enough that compaction should spend more disk bandwidth on
    /// having fewer runs.
    pub fn set_idle(&self, is_idle: bool) {
        self.compactor.is_idle.store(is_idle, Ordering::Relaxed);
    }

    /// Allows rows with a version below `lsn` to disappear from the tables that have `expires`.
    pub fn set_expiry_lsn(&self, lsn: u64) {
        self.compactor.expiry_lsn.fetch_max(lsn, Ordering::Relaxed);
    }

    pub(crate) fn update_run_backlog(&self) {
        let claims = self.compactor.claims.lock();
        let checkpoint = self.get_checkpoint();
        let tables = checkpoint.tables.values();
        let backlogs = tables.map(|table| count_run_backlog(claims.get_intact_runs(table)));
        let backlog = backlogs.max().unwrap_or(0) as u64;
        self.compactor.run_backlog.store(backlog, Ordering::Relaxed);
    }

    fn is_interrupted(&self) -> bool {
        self.compactor.is_interrupted.load(Ordering::Relaxed)
    }

    /// Claims the job with the least input, so that a large merge never delays a small one.
    fn claim_job(&self) -> Option<Job> {
        if self.is_interrupted() {
            return None;
        }
        let mut claims = self.compactor.claims.lock();
        let checkpoint = self.get_checkpoint();
        let tables = checkpoint.tables.iter();
        let jobs = tables.flat_map(|(&id, table)| self.list_jobs(id, table, &claims));
        let job = jobs.min_by_key(|job| match job.is_expired {
            true => 0,
            false => job.runs.iter().map(|run| run.get_length()).sum(),
        })?;
        claims.busy.extend(job.runs.iter().map(|run| run.record.id));
        Some(job)
    }

    fn list_jobs(&self, id: TableId, table: &DurableTable, claims: &Claims) -> Vec<Job> {
        let runs = claims.get_intact_runs(table);
        let create_job = |range: std::ops::Range<usize>, is_expired| Job {
            table: id,
            options: table.options,
            is_bottom: range.end == table.runs.len(),
            runs: runs[range].to_vec(),
            is_expired,
        };
        let is_busy = |run: &Run| claims.busy.contains(&run.record.id);
        let is_forced = count_run_backlog(runs) >= self.options.max_run_count;
        let lengths: Vec<u64> = runs.iter().map(|run| run.get_length()).collect();
        let max_length = match table.options.expires {
            true => (lengths.iter().sum::<u64>() / 3).max(self.options.file_bytes / 2),
            false => u64::MAX,
        };
        let expiry_lsn = self.compactor.expiry_lsn.load(Ordering::Relaxed);
        let mut jobs = Vec::new();
        let mut start = 0;
        while let Some(run) = runs.get(start) {
            let is_free = |run: &&Arc<Run>| !is_busy(run) && run.record.merge_input_count == 0;
            let mut end = start + runs[start..].iter().take_while(is_free).count();
            if end == start {
                end = start + 1 + run.record.merge_input_count;
                if !is_busy(run) {
                    jobs.push(create_job(start..end, false));
                }
            } else if table.options.expires
                && end == table.runs.len()
                && runs[end - 1]
                    .record
                    .files
                    .iter()
                    .all(|file| file.max_version < expiry_lsn)
            {
                jobs.push(create_job(end - 1..end, true));
            } else if let Some(range) =
                policy::choose_merge(&lengths[start..end], max_length, is_forced, &self.options)
            {
                jobs.push(create_job(start + range.start..start + range.end, false));
            }
            start = end;
        }
        jobs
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
        let mut builder = RunBuilder::new(&self.directory, job.options.key_prefix, file_bytes);
        let mut inputs = &job.runs[..];
        if inputs[0].record.merge_input_count > 0 {
            builder.resume(&inputs[0]);
            inputs = &inputs[1..];
        }
        let layers: Vec<_> = inputs.iter().cloned().map(Layer::Run).collect();
        let mut movable_files = list_movable_files(inputs, job.is_bottom, file_bytes).into_iter();
        let mut position = inputs[0].record.start_key.clone();
        let next_key = 'step: loop {
            let movable_file = movable_files.next();
            let plan = MergePlan::sequential(KeyRange {
                lower: &position,
                upper: movable_file.map(|file| file.get_first_key()),
            });
            let mut merge = Merge::open(&layers, plan).map_err(ReadError::into_storage_error)?;
            while let Some(entry) = merge.get_entry() {
                if self.is_interrupted() {
                    return Ok(None);
                }
                if builder.get_written_bytes() >= file_bytes.max(1) {
                    break 'step Some(entry.key.to_vec());
                }
                if entry.value.is_some() || !job.is_bottom {
                    builder.add_entry(entry)?;
                }
                merge.advance().map_err(ReadError::into_storage_error)?;
            }
            drop(merge);
            let Some(file) = movable_file else {
                break None;
            };
            builder.add_file(file)?;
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
            Some(key) => {
                replacement.extend(inputs.iter().map(|run| Arc::new(run.trim_start(&key))))
            }
            None => replacement.retain(|run| !run.is_empty()),
        }
        Ok(Some(replacement))
    }
}

/// Returns, in key order, the files of `inputs` that a merge would copy unchanged. Small files are
/// left out, so that they are combined.
fn list_movable_files(
    inputs: &[Arc<Run>],
    is_bottom: bool,
    file_bytes: u64,
) -> Vec<&Arc<TableFile>> {
    let mut files = Vec::new();
    for (index, run) in inputs.iter().enumerate() {
        let (newer, older) = (&inputs[..index], &inputs[index + 1..]);
        files.extend(run.files.iter().filter(|file| {
            let (first_key, last_key) = (file.get_first_key(), file.get_last_key());
            let has_rows = |other: &Arc<Run>| other.find_file(first_key, last_key).is_some();
            let hides_rows =
                |other: &Arc<Run>| other.range_tombstones.overlaps(first_key, last_key);
            file.get_length() >= file_bytes / 4
                && *first_key >= *run.record.start_key
                && !(is_bottom && file.record.info.tombstone_count > 0)
                && !newer.iter().chain(older).any(has_rows)
                && !newer.iter().any(hides_rows)
        }));
    }
    files.sort_by_key(|file| file.get_first_key());
    files
}
