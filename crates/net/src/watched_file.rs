//! Detects that a file with credentials was rewritten or replaced.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A path, and the version of the file that was last seen there.
#[derive(Clone, Debug)]
pub struct WatchedFile {
    path: PathBuf,
    /// The device, the inode, the length, and the time of the last change in seconds and nanoseconds.
    version: Option<(u64, u64, u64, i64, i64)>,
}

impl WatchedFile {
    /// No version has been seen yet.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self {
            path: path.into(),
            version: None,
        }
    }

    /// Returns the path if it leads to a regular file that differs from the one at the previous call.
    /// A pipe never counts, because it cannot be read again.
    pub fn take_change(&mut self) -> Option<&Path> {
        let file = self.path.metadata().ok().filter(|file| file.is_file())?;
        let version = (
            file.dev(),
            file.ino(),
            file.len(),
            file.ctime(),
            file.ctime_nsec(),
        );
        (self.version.replace(version) != Some(version)).then_some(&self.path)
    }
}
