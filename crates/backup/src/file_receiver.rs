//! Writes the files of a checkpoint to a directory, and verifies each.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use waybill_store::{Checkpoint, CheckpointFile, verify_checkpoint_file};
use waybill_vfs::{File, IoContext, OpenMode, OsFileSystem, SharedFileSystem, StorageError};

/// The directory that receives the files of one checkpoint.
#[derive(Clone)]
pub struct CheckpointDirectory {
    pub file_system: SharedFileSystem,
    pub path: PathBuf,
    pub checkpoint: Arc<Checkpoint>,
}

/// A file that is being written, or is written but not verified.
pub struct ReceivedFile {
    pub listing: CheckpointFile,
    pub path: PathBuf,
    pub contents: Arc<dyn File>,
    length: u64,
}

/// Creates a directory below `parent` that is removed with the first value.
pub fn create_spool(
    parent: &Path,
    checkpoint: Arc<Checkpoint>,
) -> Result<(TempDir, CheckpointDirectory)> {
    let spool = TempDir::with_prefix_in("waybill-backup-", parent)?;
    let file_system: SharedFileSystem = Arc::new(OsFileSystem);
    let directory = CheckpointDirectory::create(&file_system, spool.path(), checkpoint)?;
    Ok((spool, directory))
}

impl CheckpointDirectory {
    pub fn create(
        file_system: &SharedFileSystem,
        path: &Path,
        checkpoint: Arc<Checkpoint>,
    ) -> Result<Self, StorageError> {
        file_system.create_directory(path).context("create", path)?;
        Ok(Self {
            file_system: file_system.clone(),
            path: path.to_owned(),
            checkpoint,
        })
    }

    pub fn create_file(&self, listing: &CheckpointFile) -> Result<ReceivedFile, StorageError> {
        let path = self.path.join(&listing.name);
        let contents = self.file_system.open(&path, OpenMode::Create);
        Ok(ReceivedFile {
            listing: listing.clone(),
            contents: contents.context("create", &path)?,
            path,
            length: 0,
        })
    }

    /// Syncs `file` and verifies every byte of it, on a blocking thread.
    pub async fn verify_file(&self, file: ReceivedFile) -> Result<ReceivedFile, StorageError> {
        let Self {
            file_system,
            path,
            checkpoint,
        } = self.clone();
        let task = spawn_blocking(move || {
            file.contents.sync_data().context("sync", &file.path)?;
            verify_checkpoint_file(&file_system, &path, &checkpoint, &file.listing.name)?;
            Ok(file)
        });
        task.await.expect("verification does not panic")
    }
}

impl ReceivedFile {
    pub fn append_bytes(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        (self.contents.write_all_at(bytes, self.length)).context("write", &self.path)?;
        self.length += bytes.len() as u64;
        Ok(())
    }
}

/// Assembles the chunks that a node sends into files.
pub struct FileReceiver {
    pub directory: CheckpointDirectory,
    /// The index and listing of each file that is not complete, the next one last.
    missing: Vec<(usize, CheckpointFile)>,
    current: Option<ReceivedFile>,
}

impl FileReceiver {
    /// Expects the files for which `is_needed` holds. Also returns the offsets that request them.
    pub fn new(
        directory: CheckpointDirectory,
        mut is_needed: impl FnMut(&CheckpointFile) -> bool,
    ) -> (Self, Vec<u64>) {
        let (mut missing, mut file_offsets) = (Vec::new(), Vec::new());
        for (index, file) in directory.checkpoint.get_files().into_iter().enumerate() {
            let is_needed = is_needed(&file);
            file_offsets.push(if is_needed { 0 } else { file.length });
            missing.extend(is_needed.then_some((index, file)));
        }
        missing.reverse();
        (
            Self {
                directory,
                missing,
                current: None,
            },
            file_offsets,
        )
    }

    /// Returns the indexes of the incomplete files, in the order of their arrival.
    pub fn list_missing_indexes(&self) -> impl Iterator<Item = usize> {
        self.missing.iter().rev().map(|(index, _)| *index)
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }

    /// Writes a chunk, and returns the file that it completes.
    pub fn write_chunk(
        &mut self,
        file_index: usize,
        offset: u64,
        bytes: &[u8],
    ) -> Result<Option<ReceivedFile>> {
        let expected_offset = self.current.as_ref().map_or(0, |file| file.length);
        ensure!(
            offset == expected_offset
                && self.missing.last().is_some_and(|next| next.0 == file_index),
            "the chunk of file {file_index} at offset {offset} is out of order"
        );
        let mut file = match self.current.take() {
            Some(file) => file,
            None => (self.directory).create_file(&self.missing[self.missing.len() - 1].1)?,
        };
        file.append_bytes(bytes)?;
        if file.length < file.listing.length {
            self.current = Some(file);
            return Ok(None);
        }
        self.missing.pop();
        Ok(Some(file))
    }
}
