//! Serializes the renames of concurrent exports.
//!
//! The lock is a file of its own, because a caller may run the export under `flock(1)` on the
//! output or its directory.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;

pub const LOCK_FILE_NAME: &str = ".waybill-export-lock";
const SHARED_MODE: u32 = 0o666;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A longer wait is logged once.
const SILENT_POLL_COUNT: u64 = 100;

/// Dropping this removes the lock file, and then releases the lock.
pub struct DirectoryLock {
    path: PathBuf,
    _file: File,
}

impl DirectoryLock {
    /// Polls, so that dropping the future ends the wait.
    async fn acquire(path: &Path) -> io::Result<Self> {
        let mut poll_count = 0;
        loop {
            if let Some(lock) = Self::try_acquire(path)? {
                return Ok(lock);
            }
            poll_count += 1;
            if poll_count == SILENT_POLL_COUNT {
                tracing::warn!("waiting for the export that holds {}", path.display());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn try_acquire(path: &Path) -> io::Result<Option<Self>> {
        let Some(file) = open_lock_file(path)? else {
            return Ok(None);
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            result => result?,
        }
        // The previous holder may have removed the file.
        match fs::metadata(path) {
            Ok(metadata) if metadata.ino() == file.metadata()?.ino() => Ok(Some(Self {
                path: path.to_owned(),
                _file: file,
            })),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(None),
        }
    }
}

/// Returns `None` if the holder has removed the file meanwhile.
fn open_lock_file(path: &Path) -> io::Result<Option<File>> {
    let mut options = File::options();
    options.read(true).write(true);
    options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed());
    match options.clone().create_new(true).open(path) {
        Ok(file) => {
            // The exports of other users open it too. Some file systems have no permissions.
            let _ = file.set_permissions(Permissions::from_mode(SHARED_MODE));
            Ok(Some(file))
        }
        Err(error) if error.kind() == ErrorKind::AlreadyExists => match options.open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        },
        Err(error) => Err(error),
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
pub async fn lock_directories(directories: &[&Path]) -> Vec<DirectoryLock> {
    // The rename into a directory without metadata reports that error.
    let by_inode = BTreeMap::from_iter(directories.iter().filter_map(|directory| {
        let metadata = directory.metadata().ok()?;
        Some(((metadata.ino(), metadata.dev()), directory))
    }));
    let mut locks = Vec::new();
    for directory in by_inode.into_values() {
        let path = directory.join(LOCK_FILE_NAME);
        match DirectoryLock::acquire(&path).await {
            Ok(lock) => locks.push(lock),
            Err(error) => tracing::warn!(
                "cannot lock {} against concurrent exports: {error}",
                path.display()
            ),
        }
    }
    locks
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn wait_for_the_lock_can_be_cancelled() {
        let directory = tempfile::tempdir().unwrap();
        let directories = [directory.path()];
        let held_locks = lock_directories(&directories).await;

        assert!(lock_directories(&directories).now_or_never().is_none());

        drop(held_locks);
        assert_eq!(lock_directories(&directories).await.len(), 1);
    }

    #[tokio::test]
    async fn other_users_can_open_the_lock_file() {
        let directory = tempfile::tempdir().unwrap();
        let locks = lock_directories(&[directory.path()]).await;
        assert_eq!(locks[0].path.metadata().unwrap().mode() & 0o777, 0o666);
    }
}
