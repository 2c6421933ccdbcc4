//! One step of a merge, which writes about one file on each of its threads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;

use waybill_sstable::Codes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::compaction::scheduler::Job;
use crate::compaction::split::choose_split_keys;
use crate::compaction::{expiry, garbage};
use crate::key::{KeyRange, LookupKey};
use crate::layer::Layer;
use crate::read::iterator_options::IteratorOptions;
use crate::read::layer_iterator::IteratorEntry;
use crate::read::merging_iterator::MergingIterator;
use crate::run::Run;
use crate::run::builder::RunBuilder;
use crate::run::directory::TableFile;
use crate::{EntryValue, FoldedEntry, IoMode, ReadError, Result, Store, StoreOptions};

const CACHE_SAMPLE_COUNT: usize = 16;

/// Where a part of a merge has ended.
pub(super) enum MergeEnd {
    Complete,
    /// The rest begins at this key.
    Before(Vec<u8>),
    Interrupted,
}

impl<S: Send + Sync> Store<S> {
    /// Returns the runs that replace those of `job`, or `None` if the step was interrupted.
    pub(super) fn run_merge_step(
        &self,
        job: &Job,
        step_bytes: u64,
    ) -> Result<Option<Vec<Arc<Run>>>> {
        let thread_count = (step_bytes / self.options.file_bytes) as usize;
        let file_bytes = step_bytes.min(self.options.file_bytes);
        let (mut builder, inputs) = self.begin_output(job, file_bytes);
        let layers: Vec<_> = inputs.iter().cloned().map(Layer::Run).collect();
        let movable_files = list_movable_files(job, inputs, &self.options);
        let start_key = inputs[0].record.start_key.clone().unwrap_or_default();
        let mut split_keys = match thread_count {
            0 | 1 => Vec::new(),
            _ => choose_split_keys(
                inputs,
                &start_key,
                file_bytes - file_bytes / 8,
                thread_count,
            ),
        };
        if let Some((_, file)) = movable_files.first() {
            split_keys.retain(|key| **key <= *file.get_first_key());
        }
        let end = match split_keys.len() {
            0 | 1 => self.merge_one_file(job, &layers, (start_key, movable_files), &mut builder)?,
            _ => self.merge_in_parallel(job, &layers, (start_key, split_keys), &mut builder)?,
        };
        let next_key = match end {
            MergeEnd::Complete => None,
            MergeEnd::Before(key) => Some(key),
            MergeEnd::Interrupted => return Ok(None),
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

    /// Merges from `position` on, and takes over `movable_files`, until `builder` has written a file.
    fn merge_one_file(
        &self,
        job: &Job,
        layers: &[Layer],
        (mut position, movable_files): (Vec<u8>, Vec<(&Run, &Arc<TableFile>)>),
        builder: &mut RunBuilder<'_>,
    ) -> Result<MergeEnd> {
        let (mut movable_files, max_bytes) = (movable_files.into_iter(), builder.get_file_bytes());
        loop {
            let movable_file = movable_files.next();
            let range = KeyRange {
                lower: &position,
                upper: movable_file.map(|(_, file)| file.get_first_key()),
            };
            let end = self.merge_range(job, layers, range, builder, max_bytes)?;
            let (MergeEnd::Complete, Some((run, file))) = (&end, movable_file) else {
                return Ok(end);
            };
            builder.add_file(run, file)?;
            position = [file.get_last_key(), &[0]].concat();
        }
    }

    /// Merges from `start_key` up to the last of `split_keys`, with one thread for each range.
    fn merge_in_parallel(
        &self,
        job: &Job,
        layers: &[Layer],
        (start_key, mut split_keys): (Vec<u8>, Vec<Vec<u8>>),
        builder: &mut RunBuilder<'_>,
    ) -> Result<MergeEnd> {
        let merge_part = |lower, upper, mut part: RunBuilder<'_>| {
            let range = KeyRange { lower, upper };
            match self.merge_range(job, layers, range, &mut part, u64::MAX)? {
                MergeEnd::Complete => part.finish([], 0).map(Some),
                _ => Ok(None),
            }
        };
        let parts: Vec<_> = thread::scope(|scope| {
            let ranges = [&start_key].into_iter().chain(&split_keys).zip(&split_keys);
            let threads = Vec::from_iter(ranges.map(|(lower, upper)| {
                let part = builder.create_part();
                scope.spawn(|| merge_part(&lower[..], Some(&upper[..]), part))
            }));
            (threads
                .into_iter()
                .map(|thread| thread.join().expect("a merge does not panic")))
            .collect()
        });
        for part in parts {
            let Some((run, written_bytes)) = part? else {
                return Ok(MergeEnd::Interrupted);
            };
            builder.add_part(&run, written_bytes)?;
        }
        Ok(MergeEnd::Before(
            split_keys.pop().expect("there are several"),
        ))
    }

    /// Adds the entries in `range` to `builder`, until it has written `max_bytes`.
    pub(super) fn merge_range(
        &self,
        job: &Job,
        layers: &[Layer],
        range: KeyRange<'_>,
        builder: &mut RunBuilder<'_>,
        max_bytes: u64,
    ) -> Result<MergeEnd> {
        let mut iterator = MergingIterator::open(layers, IteratorOptions::sequential(range))
            .map_err(ReadError::into_storage_error)?;
        while let Some(entry) = iterator.get_entry() {
            if self.is_interrupted() {
                return Ok(MergeEnd::Interrupted);
            }
            if builder.get_written_bytes() >= max_bytes.max(1) {
                return Ok(MergeEnd::Before(entry.key.to_vec()));
            }
            if entry.value.is_operand() {
                let (key, folded) = iterator.fold_operands(self.operator, job.is_bottom);
                self.complete_fold(job, key, folded, builder)?;
                let (version, value) = (folded.get_version(), folded.get_value());
                add_entry_if_needed(
                    builder,
                    job,
                    IteratorEntry {
                        key,
                        version,
                        value,
                    },
                    None,
                )?;
            } else {
                add_entry_if_needed(builder, job, entry, iterator.get_codes())?;
            }
            iterator.advance().map_err(ReadError::into_storage_error)?;
        }
        Ok(MergeEnd::Complete)
    }

    /// Returns the builder of the output of `job`, and the inputs.
    pub(super) fn begin_output<'a>(
        &self,
        job: &'a Job,
        step_bytes: u64,
    ) -> (RunBuilder<'_>, &'a [Arc<Run>]) {
        let file_bytes = self.options.file_bytes;
        let input_bytes = job.runs.iter().map(|run| run.totals.length).sum();
        let mut builder = RunBuilder::new(
            &self.directory,
            job.options.key_prefix,
            step_bytes,
            input_bytes,
        );
        // The symbols of the inputs can be parts of purged values.
        builder.inherit_symbols(job.runs.iter().filter(|_| job.purge.is_none()));
        builder.skips_loading = self.try_skip_loading(job.table);
        let mut inputs = &job.runs[..];
        if inputs[0].record.merge_input_count > 0 {
            builder.resume(&inputs[0]);
            inputs = &inputs[1..];
        } else {
            let records = inputs.iter().map(|run| &run.record);
            let min_versions = records.clone().map(|record| record.min_version);
            builder.set_min_version(min_versions.fold(u64::MAX, u64::min));
            let first_versions = records
                .clone()
                .map(|record| record.estimate_first_version());
            let first_version = first_versions.fold(u64::MAX, u64::min);
            let expiry_lsn = records.map(|record| record.expiry_lsn).fold(0, u64::max);
            let purged_lsn = if job.is_bottom { job.expiry_lsn } else { 0 };
            builder.set_expiry_lsns(expiry_lsn, purged_lsn.max(first_version));
        }
        // Otherwise the output would displace the pages that readers use.
        let seed = self.directory.get_next_number();
        if input_bytes >= 2 * file_bytes && is_mostly_uncached(inputs, seed) {
            builder.set_cold();
        }
        (builder, inputs)
    }

    /// Makes a row of an operand that cannot move below the expiry markers among the inputs.
    fn complete_fold(
        &self,
        job: &Job,
        key: &[u8],
        folded: &mut FoldedEntry,
        builder: &mut RunBuilder<'_>,
    ) -> Result<()> {
        if !folded.needs_older_entries() {
            return Ok(());
        }
        let is_deleting = |run: &Arc<Run>| run.range_tombstones.find_covering(key).is_some();
        if job.runs.iter().any(is_deleting) {
            folded.finish(self.operator);
            return Ok(());
        }
        // The markers of the older runs apply to `folded` too, so their row is not looked up alone.
        let lookup_key = LookupKey::new(job.options.key_prefix, key);
        for run in &job.older_runs {
            folded.add_expiry(self.operator, run.get_expiry_lsn(key));
            let entry = run.get(&lookup_key, IoMode::Blocking);
            if let Some(entry) = entry.map_err(ReadError::into_storage_error)? {
                folded.add_older(self.operator, entry.get_version(), entry.get_value());
                // The output now has the base of later operands, and `run` may lose it.
                builder.lower_min_version(run.record.min_version);
            }
            if !folded.get_value().is_operand() || is_deleting(run) {
                break;
            }
        }
        folded.finish(self.operator);
        Ok(())
    }
}

/// Omits the tombstones and the expired rows of the oldest run.
#[inline]
fn add_entry_if_needed(
    builder: &mut RunBuilder<'_>,
    job: &Job,
    entry: IteratorEntry<'_>,
    codes: Option<Codes<'_>>,
) -> Result<()> {
    if job.is_bottom && entry.value.is_tombstone() {
        return Ok(());
    }
    if job.is_bottom && entry.version < job.expiry_lsn {
        let key = LookupKey::new(job.options.key_prefix, entry.key);
        let is_base = expiry::has_live_operand(&job.operand_runs, &key, job.expiry_lsn);
        if !is_base.map_err(ReadError::into_storage_error)? {
            return Ok(());
        }
    }
    if let Some(filter) = job.purge.as_ref().and_then(|purge| purge.filter.as_ref())
        && let EntryValue::Put(row) = entry.value
    {
        let mut filtered_row = Vec::with_capacity(row.len());
        filter(row, &mut filtered_row);
        let value = EntryValue::Put(&filtered_row[..]);
        return builder.add_entry(IteratorEntry { value, ..entry }, None);
    }
    builder.add_entry(entry, codes)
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
    job: &Job,
    inputs: &'a [Arc<Run>],
    options: &StoreOptions,
) -> Vec<(&'a Run, &'a Arc<TableFile>)> {
    let has_expired_rows = |run: &Run| job.is_bottom && run.record.min_version < job.expiry_lsn;
    let min_length = options.get_min_movable_bytes(job.options.expires);
    let mut files: Vec<_> = garbage::classify_files(inputs, job.is_bottom, min_length)
        .filter(|&(run, _, is_movable)| is_movable && !has_expired_rows(run) && job.purge.is_none())
        .map(|(run, file, _)| (run, file))
        .collect();
    files.sort_by_key(|(_, file)| file.get_first_key());
    files
}
