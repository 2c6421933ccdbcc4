//! The order in which the scrub and the length check visit files.

use std::sync::{Arc, Weak};
use std::vec;

use waybill_vfs::{IoContext, OpenMode, StorageError, open_durable_file};

use crate::run::directory::TableFile;
use crate::{Checkpoint, Result, Store};

/// Bounds the duration of a length check, because a large store has tens of thousands of files.
const FILES_PER_CHECK: usize = 32;

/// One pass over the files that exist at its start. With later files too, it would never end under
/// steady writes.
#[derive(Default)]
pub(crate) struct ScrubPass {
    remaining_files: Option<vec::IntoIter<Weak<TableFile>>>,
    /// A pass begins at this index, modulo the file count, and wraps around.
    pub start_index: usize,
    /// Whether the verification of a file has failed in this pass.
    pub has_failure: bool,
}

impl ScrubPass {
    /// Returns `None` at the end of the pass. The next call begins another.
    pub fn take_next_file(&mut self, checkpoint: &Checkpoint) -> Option<Arc<TableFile>> {
        let mut files = self
            .remaining_files
            .take()
            .unwrap_or_else(|| list_files(checkpoint, self.start_index).into_iter());
        let file = files.find_map(|file| file.upgrade())?;
        self.remaining_files = Some(files);
        Some(file)
    }
}

fn list_files(checkpoint: &Checkpoint, start_index: usize) -> Vec<Weak<TableFile>> {
    let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
    let mut files = Vec::from_iter(runs.flat_map(|run| run.iter_files()));
    files.sort_by_key(|file| file.record.number);
    let start_index = start_index % files.len().max(1);
    files.rotate_left(start_index);
    files.into_iter().map(Arc::downgrade).collect()
}

impl<S> Store<S> {
    /// Fails as corruption if one of some files of the durable checkpoint has the wrong length.
    /// Consecutive values of `check_index` cover all files.
    pub fn verify_file_lengths(&self, check_index: usize) -> Result<()> {
        let checkpoint = self.get_checkpoint();
        let files = || checkpoint.manifest.iter_files();
        let chunk_index = check_index % files().count().div_ceil(FILES_PER_CHECK).max(1);
        for record in files()
            .skip(chunk_index * FILES_PER_CHECK)
            .take(FILES_PER_CHECK)
        {
            let path = self.directory.get_file_path(record.number);
            let file = open_durable_file(&*self.directory.file_system, &path, OpenMode::Read)?;
            let length = file.get_length().context("access", &path)?;
            if length != record.info.length {
                let reason = format!("file length is {length}, expected {}", record.info.length);
                return Err(StorageError::corrupt(
                    &path,
                    length.min(record.info.length),
                    reason,
                ));
            }
        }
        Ok(())
    }
}
