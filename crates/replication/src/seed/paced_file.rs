//! An append-only file that is written to the device in small steps.
//!
//! Left to itself, the kernel writes gigabytes of dirty pages at once, and the log syncs of every
//! node on the same device wait behind them.

use std::path::PathBuf;
use std::sync::Arc;

use waybill_vfs::{Advice, File, FileSystem, IoContext, OpenMode, StorageError};

const WRITE_BACK_BYTES: u64 = 2 << 20;

#[derive(Clone)]
pub(super) struct PacedFile {
    pub file: Arc<dyn File>,
    pub path: PathBuf,
    pub length: u64,
    written_back_length: u64,
}

/// A range of a file that is due to be written to the device.
pub(super) struct WriteBack(PacedFile);

impl PacedFile {
    /// Continues after the first `length` bytes of the file. With 0, it is created.
    pub fn open(
        file_system: &dyn FileSystem,
        path: PathBuf,
        length: u64,
    ) -> Result<Self, StorageError> {
        let mode = if length == 0 {
            OpenMode::Create
        } else {
            OpenMode::Write
        };
        let file = file_system.open(&path, mode).context("create", &path)?;
        Ok(Self {
            file,
            path,
            length,
            written_back_length: length,
        })
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        self.file
            .write_all_at(bytes, self.length)
            .context("write", &self.path)?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    pub fn take_write_back(&mut self) -> Option<WriteBack> {
        (self.length - self.written_back_length >= WRITE_BACK_BYTES).then(|| {
            let write_back = WriteBack(self.clone());
            self.written_back_length = self.length;
            write_back
        })
    }
}

impl WriteBack {
    pub fn run(self) -> Result<(), StorageError> {
        let PacedFile {
            file,
            path,
            length,
            written_back_length: offset,
        } = self.0;
        file.advise(Advice::WriteBack, offset, length - offset)
            .context("write", &path)
    }
}
