//! Removes the deleted and replaced values of a table from the store's directory.
//!
//! A purge is one merge of all runs that moves no file. For a key prefix of a large table, it rewrites
//! only the files with that prefix. It ends once the files that it has replaced are removed, so the store
//! keeps no spares meanwhile. Nothing of it is durable: after a restart, the caller begins it again.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use waybill_vfs::IoContext;

use crate::compaction::backlog::{list_lengths, sum_lengths};
use crate::compaction::planner::TablePlanner;
use crate::compaction::reclaim::replace_files;
use crate::compaction::scheduler::{Job, JobKind};
use crate::compaction::space::get_max_peak_bytes;
use crate::key::KeyRange;
use crate::layer::Layer;
use crate::manifest::delta::BASE_NAME;
use crate::read::layer_iterator::IteratorEntry;
use crate::row_selection::may_have_prefix;
use crate::run::Run;
use crate::run::builder::RunBuilder;
use crate::run::directory::{TableFile, parse_file_name};
use crate::{ReadError, Result, Store, TableId};

/// A prefix is rewritten in one step, which may take this many whole files.
const MAX_PREFIX_FILE_COUNT: u64 = 128;

/// Appends a row to the buffer, without the parts that the purge removes.
pub type RowFilter = Box<dyn Fn(&[u8], &mut Vec<u8>) + Send + Sync>;

/// What a purge waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PurgeWait {
    /// Other merges, free space or a repair.
    Start,
    /// Its own merge.
    Rewrite,
    /// The release of old files by their readers.
    Readers,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Waiting,
    InStep,
    /// Between the steps of the merge whose output has this id.
    Merging(u64),
    Rewritten,
    /// A file with a lower number must be removed, or be listed by the checkpoint.
    Removing(u64),
}

/// The result of [`Store::begin_purge`].
pub struct Purge {
    table: TableId,
    prefix: Vec<u8>,
    pub(super) filter: Option<RowFilter>,
    state: Mutex<State>,
}

impl Purge {
    /// Returns the jobs of the table, given those that it would have without the purge.
    pub(super) fn adjust_jobs(
        self: &Arc<Self>,
        planner: &TablePlanner<'_>,
        mut jobs: Vec<Job>,
    ) -> Vec<Job> {
        let runs = &planner.table.runs;
        match *self.state.lock() {
            State::Merging(id) if runs.iter().any(|run| run.record.id == id) => {
                for job in jobs.iter_mut().filter(|job| job.runs[0].record.id == id) {
                    job.purge = matches!(job.kind, JobKind::Merge { .. }).then(|| self.clone());
                }
                return jobs;
            }
            // A repair has replaced the runs of the merge.
            State::Waiting | State::Merging(_) => {}
            _ => return jobs,
        }
        let is_frozen = planner.runs.len() < runs.len();
        if runs.is_empty() || is_frozen || runs.iter().any(|run| run.is_merging()) {
            return jobs;
        }
        let Some(kind) = self.choose_kind(planner) else {
            return jobs;
        };
        // The running steps are the last ones before the purge.
        let is_idle = !runs.iter().any(|run| planner.is_busy(run));
        Vec::from_iter(is_idle.then(|| Job {
            purge: Some(self.clone()),
            ..planner.create_job(0..runs.len(), kind)
        }))
    }

    /// Returns `None` if the disk lacks the space.
    fn choose_kind(&self, planner: &TablePlanner<'_>) -> Option<JobKind> {
        let (runs, options) = (planner.runs, planner.options);
        let files = runs.iter().flat_map(|run| &run.files);
        let files = files.filter(|file| may_have_prefix(&file.record, &self.prefix));
        let input_bytes: u64 = files.map(|file| file.get_length()).sum();
        let max_bytes = (sum_lengths(runs) / 2)
            .min(MAX_PREFIX_FILE_COUNT * options.file_bytes)
            .min(planner.budget.merge_bytes);
        if !self.prefix.is_empty() && input_bytes <= max_bytes {
            return Some(JobKind::PurgePrefix { input_bytes });
        }
        let peak_bytes = get_max_peak_bytes(&list_lengths(runs), options);
        let step_bytes = options.file_bytes;
        (planner.check_space(peak_bytes, planner.budget.merge_bytes))
            .then_some(JobKind::Merge { step_bytes })
    }

    pub(super) fn begin_step(&self) {
        *self.state.lock() = State::InStep;
    }

    /// `installed_runs` have replaced those of `job`, unless the step has failed.
    pub(super) fn end_step(&self, job: &Job, installed_runs: Option<&[Arc<Run>]>) {
        let first_run = installed_runs.unwrap_or(&job.runs).first();
        *self.state.lock() = match first_run.filter(|run| run.is_merging()) {
            Some(output) => State::Merging(output.record.id),
            None if installed_runs.is_some() => State::Rewritten,
            None => State::Waiting,
        };
    }
}

impl<S> Store<S> {
    /// Begins to purge the rows of `table` with `prefix`, as of the durable checkpoint. The table must have
    /// no other purge. [`Self::run_compaction`] does the work.
    pub fn begin_purge(
        &self,
        table: TableId,
        prefix: &[u8],
        filter: Option<RowFilter>,
    ) -> Arc<Purge> {
        let purge = Arc::new(Purge {
            table,
            prefix: prefix.to_vec(),
            filter,
            state: Mutex::new(State::Waiting),
        });
        (self.compactor.scheduler.lock().purges).insert(table, purge.clone());
        self.compactor.purge_count.fetch_add(1, Ordering::Relaxed);
        self.reschedule_compaction();
        purge
    }

    pub(crate) fn is_purging(&self) -> bool {
        self.compactor.purge_count.load(Ordering::Relaxed) > 0
    }

    /// Returns what `purge` waits for. Call it periodically until it returns `None`, also after an error.
    pub fn advance_purge(&self, purge: &Purge) -> Result<Option<PurgeWait>> {
        let checkpoint = self.get_checkpoint();
        let has_runs = (checkpoint.tables.get(&purge.table)).is_some_and(|it| !it.runs.is_empty());
        drop(checkpoint);
        let mut state = purge.state.lock();
        let end_number = match *state {
            State::Waiting if has_runs => return Ok(Some(PurgeWait::Start)),
            State::InStep => return Ok(Some(PurgeWait::Rewrite)),
            State::Merging(_) if has_runs => return Ok(Some(PurgeWait::Rewrite)),
            State::Removing(end_number) => end_number,
            // A new file in the space of a spare has its old contents until it is finished.
            _ if self.directory.get_spare_bytes() > 0 => return Ok(Some(PurgeWait::Readers)),
            _ => self.directory.get_next_number(),
        };
        *state = State::Removing(end_number);
        drop(state);
        if self.has_unlisted_files(end_number)? {
            return Ok(Some(PurgeWait::Readers));
        }
        self.remove_manifest_base()?;
        self.compactor.scheduler.lock().purges.remove(&purge.table);
        self.compactor.purge_count.fetch_sub(1, Ordering::Relaxed);
        Ok(None)
    }

    fn has_unlisted_files(&self, end_number: u64) -> Result<bool> {
        let (file_system, path) = (&self.directory.file_system, &self.directory.path);
        let checkpoint = self.get_checkpoint();
        let listed = BTreeSet::from_iter(checkpoint.manifest.iter_files().map(|it| it.number));
        let names = file_system.list_directory(path).context("list", path)?;
        let mut numbers = names.iter().filter_map(|name| parse_file_name(name));
        Ok(numbers.any(|number| number < end_number && !listed.contains(&number)))
    }

    /// The base has keys of the replaced files. This also makes the removal of those files durable.
    fn remove_manifest_base(&self) -> Result<()> {
        let (file_system, directory) = (&self.directory.file_system, &self.directory.path);
        let mut lock = self.manifest_lock.lock();
        self.rewrite_manifest(&mut lock)?;
        let path = directory.join(BASE_NAME);
        match file_system.remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => (result.and_then(|()| file_system.sync_directory(directory)))
                .context("remove", &path),
        }
    }
}

impl<S: Send + Sync> Store<S> {
    /// Moves the live rows with the prefix into a run above those of `job`, and rewrites their files without
    /// that prefix. Returns `None` if the step was interrupted.
    pub(super) fn purge_prefix(&self, job: &Job) -> Result<Option<Vec<Arc<Run>>>> {
        let prefix = &job.purge.as_ref().expect("the job is a purge's").prefix[..];
        let upper = (prefix.iter().rposition(|&byte| byte < u8::MAX))
            .map(|index| [&prefix[..index], &[prefix[index] + 1]].concat());
        let range = KeyRange {
            lower: prefix,
            upper: upper.as_deref(),
        };
        let (mut builder, inputs) = self.begin_output(job, self.options.file_bytes);
        let layers = Vec::from_iter(inputs.iter().cloned().map(Layer::Run));
        self.merge_range(job, &layers, range, &mut builder, u64::MAX)?;
        let mut runs = vec![self.finish_purged_run(builder)?];
        for run in inputs {
            let mut outputs = Vec::new();
            for file in &run.files {
                let has_prefix = may_have_prefix(&file.record, prefix);
                let output = has_prefix.then(|| self.copy_without_prefix(job, file, prefix));
                outputs.push(output.transpose()?);
            }
            let mut files = Vec::new();
            for (file, output) in run.files.iter().zip(&outputs) {
                match output {
                    Some(output) => files.extend(output.files.iter().map(|it| (&**output, it))),
                    None => files.push((&**run, file)),
                }
            }
            runs.push(replace_files(run, files));
        }
        runs.retain(|run| !run.is_empty());
        Ok((!self.is_interrupted()).then_some(runs))
    }

    /// The result is incomplete after an interruption.
    fn copy_without_prefix(&self, job: &Job, file: &TableFile, prefix: &[u8]) -> Result<Arc<Run>> {
        let (key_prefix, file_bytes) = (job.options.key_prefix, self.options.file_bytes);
        let mut builder = RunBuilder::new(&self.directory, key_prefix, 2 * file_bytes, 0);
        let cursor = file.sstable.scan_sequentially(Bound::Unbounded);
        let mut cursor = cursor.map_err(ReadError::into_storage_error)?;
        while let Some((key, version, value)) =
            cursor.get_entry().filter(|_| !self.is_interrupted())
        {
            if !key.starts_with(prefix) {
                let entry = IteratorEntry {
                    key,
                    version,
                    value,
                };
                builder.add_entry(entry, None)?;
            }
            cursor.advance().map_err(ReadError::into_storage_error)?;
        }
        self.finish_purged_run(builder)
    }

    fn finish_purged_run(&self, builder: RunBuilder<'_>) -> Result<Arc<Run>> {
        let (run, written_bytes) = builder.finish([], 0)?;
        (self.compactor.written_bytes).fetch_add(written_bytes, Ordering::Relaxed);
        Ok(run)
    }
}
