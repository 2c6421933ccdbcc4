//! A queue on disk for the frames that arrive while a follower has no database to append them to.
//!
//! The spool is derived data: it is never synced, and a restart removes it. Each file is a series
//! of `length: u32 | frames`, packed as they arrived, and is removed once it has been read.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use waybill_vfs::{File, IoContext, OpenMode, SharedFileSystem, StorageError};
use waybill_wal::{FrameBatch, LogPosition};

use super::paced_file::{PacedFile, WriteBack};
use crate::protocol::SpoolRange;

const FILE_BYTES: u64 = 64 << 20;
const LENGTH_BYTES: u64 = 4;

pub(super) struct Spool {
    file_system: SharedFileSystem,
    directory: PathBuf,
    range: SpoolRange,
    unread_bytes: u64,
    /// The path and length of each full file, oldest first.
    full_files: VecDeque<(PathBuf, u64)>,
    last_file: PacedFile,
    file_count: u64,
    /// The oldest file, if it is open, and the offset of the next batch in it.
    reader: Option<(Arc<dyn File>, u64)>,
}

impl Spool {
    /// Creates an empty spool in `directory`, for the frames after `start`.
    pub fn create(
        file_system: SharedFileSystem,
        directory: PathBuf,
        start: LogPosition,
    ) -> Result<Self, StorageError> {
        file_system
            .create_directory(&directory)
            .context("create", &directory)?;
        Ok(Self {
            last_file: PacedFile::open(&*file_system, directory.join("0"), 0)?,
            file_system,
            directory,
            range: SpoolRange { start, end: start },
            unread_bytes: 0,
            full_files: VecDeque::new(),
            file_count: 1,
            reader: None,
        })
    }

    pub fn get_range(&self) -> SpoolRange {
        self.range
    }

    pub fn get_unread_bytes(&self) -> u64 {
        self.unread_bytes
    }

    pub fn push_batch(&mut self, batch: &FrameBatch) -> Result<Option<WriteBack>, StorageError> {
        assert_eq!(
            batch.get_previous(),
            self.range.end,
            "batch must continue the spool"
        );
        if self.last_file.length >= FILE_BYTES {
            let path = self.directory.join(self.file_count.to_string());
            let next_file = PacedFile::open(&*self.file_system, path, 0)?;
            let full_file = std::mem::replace(&mut self.last_file, next_file);
            self.full_files
                .push_back((full_file.path, full_file.length));
            self.file_count += 1;
        }
        let bytes = batch.list_packed_bytes().concat();
        self.last_file.append(&(bytes.len() as u32).to_le_bytes())?;
        self.last_file.append(&bytes)?;
        self.range.end = batch.get_last();
        self.unread_bytes += LENGTH_BYTES + bytes.len() as u64;
        Ok(self.last_file.take_write_back())
    }

    /// Removes the oldest batch and verifies it again.
    pub fn pop_batch(&mut self) -> Result<Option<FrameBatch>, StorageError> {
        if self.unread_bytes == 0 {
            return Ok(None);
        }
        let read_offset = self.reader.as_ref().map_or(0, |(_, offset)| *offset);
        if let Some((path, _)) = self
            .full_files
            .pop_front_if(|(_, length)| *length == read_offset)
        {
            self.reader = None;
            self.file_system
                .remove_file(&path)
                .context("remove", &path)?;
        }
        let path = self
            .full_files
            .front()
            .map_or(&self.last_file.path, |(path, _)| path);
        let (file, offset) = match self.reader.take() {
            Some(reader) => reader,
            None => (
                self.file_system
                    .open(path, OpenMode::Read)
                    .context("open", path)?,
                0,
            ),
        };
        let mut length_bytes = [0; LENGTH_BYTES as usize];
        file.read_exact_at(&mut length_bytes, offset)
            .context("read", path)?;
        let length = u64::from(u32::from_le_bytes(length_bytes));
        if LENGTH_BYTES + length > self.unread_bytes {
            return Err(StorageError::corrupt(
                path,
                offset,
                format!("invalid length {length}"),
            ));
        }
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, offset + LENGTH_BYTES)
            .context("read", path)?;
        let batch = FrameBatch::verify(self.range.start, bytes.into())
            .map_err(|error| StorageError::corrupt(path, offset, error.to_string()))?;
        self.reader = Some((file, offset + LENGTH_BYTES + length));
        self.range.start = batch.get_last();
        self.unread_bytes -= LENGTH_BYTES + length;
        Ok(Some(batch))
    }
}

#[cfg(test)]
mod tests {
    use waybill_faultfs::FaultFileSystem;
    use waybill_wal::{BatchBuilder, DatabaseId, FrameKind, Packer};

    use super::*;

    #[test]
    fn packed_frames_stay_packed() {
        let origin = LogPosition::origin(DatabaseId(1));
        let mut builder = BatchBuilder::new(origin);
        builder.append(FrameKind::Commit, &[&b"parcel loaded ".repeat(100)]);
        let mut batch = builder.take_batch();
        Packer::default().pack_batch(&mut batch, 0, usize::MAX);
        let file_system = FaultFileSystem::with_seed(0).to_shared();
        let mut spool = Spool::create(file_system, "/spool".into(), origin).unwrap();

        spool.push_batch(&batch).unwrap();
        assert!(spool.get_unread_bytes() < 100);
        let popped = spool.pop_batch().unwrap().unwrap();
        assert_eq!(popped.list_packed_bytes(), batch.list_packed_bytes());
        assert_eq!((popped, spool.get_unread_bytes()), (batch, 0));
    }
}
