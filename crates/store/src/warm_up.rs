//! Loads the indexes and filters of the files that a store was opened with. A read that has to load
//! them itself takes several rounds of disk reads in every run.
//!
//! Those of new files are loaded at once, except in a table that nobody has searched while the row cache
//! needs the memory. Its first search makes up for that.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::layer::Layer;
use crate::run::directory::TableFile;
use crate::{Checkpoint, Result, Store, TableId};

/// Adds about half a second to a start with a cold page cache.
const MAX_WARM_UP_BYTES: u64 = 256 << 20;
/// So do the two disk reads of each of this many files, however small their filters are.
const MAX_WARM_UP_FILE_COUNT: usize = 1024;

/// Whether the layers of a table were searched since the store was opened.
#[derive(Default)]
pub(crate) struct TableUse(AtomicU8);

impl TableUse {
    const IS_SEARCHED: u8 = 1;
    const HAS_UNLOADED_FILES: u8 = 2;

    /// Returns whether this is the first search, and [`Store::queue_unloaded_files`] is due.
    #[inline]
    pub fn record_search(&self) -> bool {
        self.0.load(Relaxed) & Self::IS_SEARCHED == 0
            && self.0.fetch_or(Self::IS_SEARCHED, Relaxed) == Self::HAS_UNLOADED_FILES
    }

    fn try_skip_loading(&self) -> bool {
        let skip = |flags| (flags & Self::IS_SEARCHED == 0).then_some(Self::HAS_UNLOADED_FILES);
        self.0.fetch_update(Relaxed, Relaxed, skip).is_ok()
    }

    fn take_due_load(&self) -> bool {
        let due_flags = Self::IS_SEARCHED | Self::HAS_UNLOADED_FILES;
        self.0.load(Relaxed) == due_flags && self.0.swap(Self::IS_SEARCHED, Relaxed) == due_flags
    }
}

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
    /// Returns whether the indexes and filters of the next files of table `id` stay on the disk.
    pub(crate) fn try_skip_loading(&self, id: TableId) -> bool {
        self.row_cache.is_mostly_full()
            && (self.load_view().find_table(id))
                .is_some_and(|table| table.cache.table_use.try_skip_loading())
    }

    /// Adds the files of the tables that have had their first search to the cold files.
    pub(crate) fn queue_unloaded_files(&self) {
        let view = self.load_view();
        for table in (view.tables.iter()).filter(|table| table.cache.table_use.take_due_load()) {
            let runs = table.layers.iter().rev().filter_map(Layer::as_run);
            let files = runs.flat_map(|run| &run.files).map(Arc::downgrade);
            self.cold_files.0.lock().extend(files);
        }
    }

    /// Loads the indexes and filters of the newest files. Call this before the first read.
    /// [`Self::run_compaction`] loads the others, and reports a file that has failed here.
    pub fn warm_up(&self) {
        let mut files = self.cold_files.0.lock();
        let is_loaded = |file: &mut Weak<TableFile>| {
            (file.upgrade()).is_none_or(|file| file.sstable.load_index_and_filter().is_ok())
        };
        let min_remaining_count = files.len().saturating_sub(MAX_WARM_UP_FILE_COUNT);
        while files.len() > min_remaining_count
            && self.directory.cache.get_pinned_bytes() < MAX_WARM_UP_BYTES
            && files.pop_if(is_loaded).is_some()
        {}
    }
}
