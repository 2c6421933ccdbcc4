//! The order in which the scrub visits files.

use std::sync::{Arc, Weak};

use crate::Checkpoint;
use crate::run::directory::TableFile;

/// One pass over all files by ascending number, including those that are written meanwhile.
#[derive(Default)]
pub(crate) struct ScrubPass {
    /// By descending number.
    listed_files: Vec<Weak<TableFile>>,
    last_listed_number: u64,
}

impl ScrubPass {
    /// Returns `None` at the end of the pass. The next call begins another.
    pub fn take_next_file(&mut self, checkpoint: &Checkpoint) -> Option<Arc<TableFile>> {
        self.take_listed_file().or_else(|| {
            self.list_newer_files(checkpoint);
            self.take_listed_file()
        })
    }

    fn take_listed_file(&mut self) -> Option<Arc<TableFile>> {
        std::iter::from_fn(|| self.listed_files.pop()).find_map(|file| file.upgrade())
    }

    fn list_newer_files(&mut self, checkpoint: &Checkpoint) {
        let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
        let mut files = Vec::from_iter(runs.flat_map(|run| run.iter_files()));
        files.retain(|file| file.record.number > self.last_listed_number);
        files.sort_by_key(|file| file.record.number);
        self.last_listed_number = files.last().map_or(0, |file| file.record.number);
        self.listed_files = files.into_iter().rev().map(Arc::downgrade).collect();
    }
}
