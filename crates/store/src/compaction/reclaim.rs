//! Frees the space of unreachable entries without a merge, and so also in the runs of an unfinished one.
//!
//! An entry is **unreachable** if a range tombstone of a newer run covers it, or an unfinished merge
//! has consumed it. A file without other entries is removed unread. Rewriting a file with some of
//! them needs the space of less than one file, however many runs overlap it.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::manifest::RunRecord;
use crate::range_tombstones::Fragment;
use crate::read::layer_iterator::IteratorEntry;
use crate::run::Run;
use crate::run::builder::RunBuilder;
use crate::run::directory::TableFile;
use crate::run::key_sample::KeySample;
use crate::{KeyPrefix, ReadError, Result, Store};

/// A file is rewritten only if this share of it is unreachable.
const MIN_UNREACHABLE_FRACTION: f64 = 0.125;

/// A run, and the newer runs that have range tombstones.
pub(crate) struct Reachability {
    run: Arc<Run>,
    deleting_runs: Vec<Arc<Run>>,
}

/// The rewrite of one file without its unreachable entries.
pub(crate) struct FileRewrite {
    reachability: Reachability,
    file_index: usize,
    /// An upper estimate.
    pub output_bytes: u64,
}

impl Reachability {
    /// Describes `runs[index]`, among all `runs` of a table.
    pub fn new(runs: &[Arc<Run>], index: usize) -> Self {
        let deleting_runs = (runs[..index].iter()).filter(|run| !run.range_tombstones.is_empty());
        Self {
            run: runs[index].clone(),
            deleting_runs: deleting_runs.cloned().collect(),
        }
    }

    /// Returns the run without its wholly unreachable files, if it has any.
    pub fn remove_unreachable_files(&self) -> Option<Arc<Run>> {
        let is_unreachable = |file: &&Arc<TableFile>| {
            let start_key = self.run.record.start_key.as_deref().unwrap_or_default();
            let mut key = file.get_first_key().max(start_key);
            while let Some(fragment) = self.find_covering(key) {
                key = &fragment.before;
                if key > file.get_last_key() {
                    return true;
                }
            }
            false
        };
        self.deleting_runs.first()?;
        self.run.files.iter().find(is_unreachable)?;
        let files = self.run.files.iter().filter(|file| !is_unreachable(file));
        Some(replace_files(
            &self.run,
            files.map(|file| (&*self.run, file)),
        ))
    }

    /// Returns the first worthwhile rewrite that writes at most `max_bytes`.
    pub fn choose_rewrite(self, max_bytes: u64) -> Option<FileRewrite> {
        let estimate_output_bytes = |file: &TableFile| {
            let before = [file.get_last_key(), &[0]].concat();
            let samples = (self.run.record.key_sample).iter_range(file.get_first_key(), &before);
            let (mut total_weight, mut unreachable_weight, mut max_weight) = (0, 0, 0);
            for (key, weight) in samples {
                total_weight += weight;
                if !self.is_reachable(key) {
                    unreachable_weight += weight;
                    max_weight = max_weight.max(weight);
                }
            }
            let get_fraction = |weight: u64| weight as f64 / total_weight.max(1) as f64;
            // The entries that one unreachable key stands for can be reachable.
            let live_fraction = 1.0 - get_fraction(unreachable_weight - max_weight);
            (get_fraction(unreachable_weight) >= MIN_UNREACHABLE_FRACTION)
                .then_some((live_fraction * file.get_length() as f64) as u64)
        };
        let mut files = self.run.files.iter().enumerate();
        let (file_index, output_bytes) = files.find_map(|(index, file)| {
            let output_bytes = estimate_output_bytes(file).filter(|&bytes| bytes <= max_bytes)?;
            Some((index, output_bytes))
        })?;
        Some(FileRewrite {
            reachability: self,
            file_index,
            output_bytes,
        })
    }

    fn is_reachable(&self, key: &[u8]) -> bool {
        !self.run.is_trimmed(key) && self.find_covering(key).is_none()
    }

    fn find_covering(&self, key: &[u8]) -> Option<&Fragment> {
        let mut runs = self.deleting_runs.iter();
        runs.find_map(|run| run.range_tombstones.find_covering(key))
    }
}

impl<S> Store<S> {
    /// Returns the run with the rewritten file, or `None` if the step was interrupted.
    pub(super) fn rewrite_file(
        &self,
        rewrite: &FileRewrite,
        key_prefix: KeyPrefix,
    ) -> Result<Option<Arc<Run>>> {
        let (run, index) = (&rewrite.reachability.run, rewrite.file_index);
        let file_bytes = self.options.file_bytes;
        let mut builder = RunBuilder::new(
            &self.directory,
            key_prefix,
            file_bytes,
            rewrite.output_bytes,
        );
        builder.inherit_symbols([run]);
        let cursor = run.files[index].sstable.scan_sequentially(Bound::Unbounded);
        let mut cursor = cursor.map_err(ReadError::into_storage_error)?;
        while let Some((key, version, value)) = cursor.get_entry() {
            if self.is_interrupted() {
                return Ok(None);
            }
            if rewrite.reachability.is_reachable(key) {
                builder.add_entry(
                    IteratorEntry {
                        key,
                        version,
                        value,
                    },
                    None,
                )?;
            }
            cursor.advance().map_err(ReadError::into_storage_error)?;
        }
        let (output, written_bytes) = builder.finish([], 0)?;
        (self.compactor.written_bytes).fetch_add(written_bytes, Ordering::Relaxed);
        let mut files = Vec::from_iter(run.files.iter().map(|file| (&**run, file)));
        files.splice(
            index..=index,
            output.files.iter().map(|file| (&*output, file)),
        );
        Ok(Some(replace_files(run, files)))
    }
}

/// Returns `run` with other `files`. Each comes with the run that has its sampled keys.
pub(super) fn replace_files<'a>(
    run: &Run,
    files: impl IntoIterator<Item = (&'a Run, &'a Arc<TableFile>)>,
) -> Arc<Run> {
    let (mut key_sample, mut kept_files) = (KeySample::default(), Vec::new());
    for (source, file) in files {
        key_sample.add_range(
            &source.record.key_sample,
            file.get_first_key(),
            file.get_last_key(),
        );
        kept_files.push(file.clone());
    }
    let record = RunRecord {
        key_sample,
        ..RunRecord::clone(&run.record)
    };
    let tombstone_file = run.range_tombstone_file.clone();
    Run::new(
        record,
        kept_files,
        tombstone_file,
        run.range_tombstones.clone(),
    )
}
