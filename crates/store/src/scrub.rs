//! The order in which the scrub visits files.

use std::sync::{Arc, Weak};
use std::vec;

use crate::Checkpoint;
use crate::run::directory::TableFile;

/// One pass, by ascending number, over the files that exist at its start. With later files too, it
/// would never end under steady writes.
#[derive(Default)]
pub(crate) struct ScrubPass {
    remaining_files: Option<vec::IntoIter<Weak<TableFile>>>,
    /// Whether the verification of a file has failed in this pass.
    pub has_failure: bool,
}

impl ScrubPass {
    /// Returns `None` at the end of the pass. The next call begins another.
    pub fn take_next_file(&mut self, checkpoint: &Checkpoint) -> Option<Arc<TableFile>> {
        let mut files = self
            .remaining_files
            .take()
            .unwrap_or_else(|| list_files(checkpoint).into_iter());
        let file = files.find_map(|file| file.upgrade())?;
        self.remaining_files = Some(files);
        Some(file)
    }
}

fn list_files(checkpoint: &Checkpoint) -> Vec<Weak<TableFile>> {
    let runs = checkpoint.tables.values().flat_map(|table| &table.runs);
    let mut files = Vec::from_iter(runs.flat_map(|run| run.iter_files()));
    files.sort_by_key(|file| file.record.number);
    files.into_iter().map(Arc::downgrade).collect()
}
