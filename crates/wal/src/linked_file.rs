//! An open file that a restart must find under its path.
//!
//! Writes to a file that was deleted, moved or replaced still succeed, so its writer checks the path
//! before each group. No commit that is submitted after such a change is then acknowledged.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use waybill_vfs::{File, FileSystem, IoContext, OpenMode, StorageError};

use crate::Result;

#[derive(Clone, Debug)]
pub(crate) struct LinkedFile {
    path: PathBuf,
    file: Arc<dyn File>,
    identity: u128,
    /// The file is at least this long, unless another process has truncated it.
    min_length: Arc<AtomicU64>,
}

impl LinkedFile {
    /// `file` must be the one at `path`.
    pub fn new(file_system: &dyn FileSystem, path: &Path, file: Arc<dyn File>) -> Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            identity: file_system
                .get_file_identity(path)
                .context("access", path)?,
            min_length: Arc::new(file.get_length().context("access", path)?.into()),
            file,
        })
    }

    /// Returns another open file description of this file, for concurrent writes. A write-back error
    /// is reported once to each description, so a shared one could hide it from one of the syncs.
    pub fn reopen(&self, file_system: &dyn FileSystem) -> Result<Self> {
        let file = file_system.open(&self.path, OpenMode::WriteDirect);
        self.verify_link(file_system)?;
        Ok(Self {
            file: file.context("open", &self.path)?,
            ..self.clone()
        })
    }

    pub fn get_identity(&self) -> u128 {
        self.identity
    }

    /// Fails as corruption unless the path still names this file, with all that was written to it.
    pub fn verify_link(&self, file_system: &dyn FileSystem) -> Result<()> {
        let min_length = self.min_length.load(Relaxed);
        verify_file(file_system, &self.path, self.identity, min_length, || {
            self.file.get_length()
        })
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let result = self.file.write_all_at(bytes, offset);
        result.context("write", &self.path)?;
        let end_offset = offset + bytes.len() as u64;
        self.min_length.fetch_max(end_offset, Relaxed);
        Ok(())
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().context("sync", &self.path)
    }
}

/// Fails as corruption unless `path` names a file with `identity` and at least `min_length` bytes.
pub(crate) fn verify_file(
    file_system: &dyn FileSystem,
    path: &Path,
    identity: u128,
    min_length: u64,
    get_length: impl FnOnce() -> io::Result<u64>,
) -> Result<()> {
    let found = file_system.get_file_identity(path);
    let change = match found.and_then(|found_identity| Ok((found_identity, get_length()?))) {
        Err(error) if error.kind() == ErrorKind::NotFound => "deleted or moved",
        Err(error) => return Err(error).context("access", path),
        Ok((found_identity, _)) if found_identity != identity => "replaced",
        Ok((_, length)) if length < min_length => "truncated",
        Ok(_) => return Ok(()),
    };
    let reason = format!("the file was {change} while the log was open");
    Err(StorageError::corrupt(path, 0, reason))
}
