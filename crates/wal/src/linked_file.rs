//! An open file that a restart must find under its path.
//!
//! Writes to a file that was deleted, moved or replaced still succeed, so its writer checks the path
//! before each group. No commit that is submitted after such a change is then acknowledged.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use waybill_vfs::{File, FileSystem, IoContext, StorageError};

use crate::Result;

#[derive(Debug)]
pub(crate) struct LinkedFile {
    path: PathBuf,
    file: Arc<dyn File>,
    identity: u128,
    /// The file is at least this long, unless another process has truncated it.
    min_length: u64,
}

impl LinkedFile {
    /// `file` must be the one at `path`.
    pub fn new(file_system: &dyn FileSystem, path: &Path, file: Arc<dyn File>) -> Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            identity: file_system
                .get_file_identity(path)
                .context("access", path)?,
            min_length: file.get_length().context("access", path)?,
            file,
        })
    }

    /// Fails as corruption unless the path still names this file, with all that was written to it.
    pub fn verify_link(&self, file_system: &dyn FileSystem) -> Result<()> {
        let path = &self.path;
        let change = match file_system.get_file_identity(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => "deleted or moved",
            Err(error) => return Err(error).context("access", path),
            Ok(identity) if identity != self.identity => "replaced",
            Ok(_) if self.file.get_length().context("access", path)? < self.min_length => {
                "truncated"
            }
            Ok(_) => return Ok(()),
        };
        let reason = format!("the file was {change} while the log was open");
        Err(StorageError::corrupt(path, 0, reason))
    }

    pub fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> Result<()> {
        let result = self.file.write_all_at(bytes, offset);
        result.context("write", &self.path)?;
        self.min_length = self.min_length.max(offset + bytes.len() as u64);
        Ok(())
    }

    pub fn sync_data(&self) -> Result<()> {
        self.file.sync_data().context("sync", &self.path)
    }
}
