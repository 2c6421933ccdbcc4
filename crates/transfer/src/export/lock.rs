//! Serializes the renames of concurrent exports.
//!
//! The lock is a file of its own, because a caller may run the export under `flock(1)` on the
//! output or its directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

const LOCK_FILE_NAME: &str = ".waybill-export-lock";

/// Dropping this removes the lock file, and then releases the lock.
pub struct DirectoryLock {
    path: PathBuf,
    _file: File,
}

impl DirectoryLock {
    fn acquire(directory: &Path) -> io::Result<Self> {
        let path = directory.join(LOCK_FILE_NAME);
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
        loop {
            let file = options.open(&path)?;
            file.lock()?;
            // The previous holder may have removed the file.
            match fs::metadata(&path) {
                Ok(metadata) if metadata.ino() == file.metadata()?.ino() => {
                    return Ok(Self { path, _file: file });
                }
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        // The next export reuses a file that remains.
        let _ = fs::remove_file(&self.path);
    }
}

/// Locks each of `directories` once, in the same order in all processes. A directory that cannot be
/// locked, as on a file system without locks, gets a warning.
pub fn lock_directories<'a>(directories: impl Iterator<Item = &'a Path>) -> Vec<DirectoryLock> {
    // The rename into a directory without metadata reports that error.
    let by_inode = BTreeMap::from_iter(directories.filter_map(|directory| {
        let metadata = directory.metadata().ok()?;
        Some(((metadata.ino(), metadata.dev()), directory))
    }));
    let locks = by_inode.into_values().filter_map(|directory| {
        let lock = DirectoryLock::acquire(directory).inspect_err(|error| {
            let path = directory.join(LOCK_FILE_NAME);
            tracing::warn!(
                "cannot lock {} against concurrent exports: {error}",
                path.display()
            );
        });
        lock.ok()
    });
    locks.collect()
}
