//! Loads the indexes and filters of the files that a store was opened with. A read that has to load
//! them itself takes several rounds of disk reads in every run.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::run::directory::TableFile;
use crate::{Checkpoint, Result, Store};

/// Adds about half a second to a start with a cold page cache.
const MAX_WARM_UP_BYTES: u64 = 256 << 20;

/// The files whose index and filter are not loaded yet, oldest first.
pub(crate) struct ColdFiles(Mutex<Vec<Weak<TableFile>>>);

impl ColdFiles {
    pub fn new(checkpoint: &Checkpoint) -> Self {
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        let mut files: Vec<_> = runs.flat_map(|run| &run.files).collect();
        files.sort_by_key(|file| file.record.number);
        Self(Mutex::new(files.into_iter().map(Arc::downgrade).collect()))
    }

    /// Loads the newest one. Returns whether there was one.
    pub fn load_next_file(&self) -> Result<bool> {
        let Some(file) = self.0.lock().pop() else {
            return Ok(false);
        };
        if let Some(file) = file.upgrade() {
            file.sstable.load_index_and_filter()?;
        }
        Ok(true)
    }
}

impl<S> Store<S> {
    /// Loads the indexes and filters of the newest files. Call this before the first read.
    /// [`Self::run_compaction`] loads the others, and reports a file that has failed here.
    pub fn warm_up(&self) {
        let mut files = self.cold_files.0.lock();
        let is_loaded = |file: &mut Weak<TableFile>| {
            (file.upgrade()).is_none_or(|file| file.sstable.load_index_and_filter().is_ok())
        };
        while self.directory.cache.get_pinned_bytes() < MAX_WARM_UP_BYTES
            && files.pop_if(is_loaded).is_some()
        {}
    }
}
