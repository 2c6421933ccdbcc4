//! Downloads the table files of a checkpoint in parallel, and continues where an earlier download ended.

use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use waybill_store::{
    Checkpoint, CheckpointFile, KeptFile, complete_checkpoint_file, resume_checkpoint_copy,
};
use waybill_vfs::{File, IoContext, OpenMode, SharedFileSystem, StorageError};

use crate::Repository;
use crate::object_contents::TableContents;
use crate::objects::{Object, TableObject};
use crate::planner::CompleteCheckpoint;

/// One connection to S3 carries 50 to 100 MB/s.
const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 16;
/// The most that a download holds in memory, and so loses in a crash.
const WRITE_BYTES: usize = 256 << 10;

/// Leaves exactly the verified files of `complete` in `directory`, without a manifest.
pub async fn download_checkpoint(
    repository: &Repository,
    complete: &CompleteCheckpoint,
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<()> {
    let download = Download {
        repository: repository.clone(),
        checkpoint: complete.pin.checkpoint.clone(),
        file_system: file_system.clone(),
        directory: directory.to_owned(),
    };
    let kept_files =
        resume_checkpoint_copy(file_system, directory, &download.checkpoint, |_| false)?;
    let (mut missing_files, mut total_bytes, mut missing_bytes) = (Vec::new(), 0, 0);
    for (index, ((listing, object), kept)) in complete.tables.iter().zip(kept_files).enumerate() {
        total_bytes += listing.length;
        if let KeptFile::Partial(offset) = kept {
            missing_bytes += listing.length - offset;
            missing_files.push((index, listing, object, offset));
        }
    }
    tracing::info!(
        lsn = download.checkpoint.lsn,
        file_count = complete.tables.len(),
        total_bytes,
        missing_bytes,
        "downloading a checkpoint"
    );
    let downloads = stream::iter(missing_files).map(async |(index, listing, object, offset)| {
        match download.fetch_file(index, listing, object, offset).await {
            // A power loss can have damaged the kept part, and some servers refuse a range.
            Err(_) if offset > 0 => download.fetch_file(index, listing, object, 0).await,
            result => result,
        }
    });
    (downloads.buffer_unordered(MAX_CONCURRENT_DOWNLOAD_COUNT))
        .try_collect()
        .await
}

#[derive(Clone)]
struct Download {
    repository: Repository,
    checkpoint: Arc<Checkpoint>,
    file_system: SharedFileSystem,
    directory: PathBuf,
}

impl Download {
    async fn fetch_file(
        &self,
        index: usize,
        listing: &CheckpointFile,
        object: &TableObject,
        offset: u64,
    ) -> Result<()> {
        let (object_path, path) = (object.get_path(), listing.get_partial_path(&self.directory));
        let contents = self.repository.open_table(&object_path, offset).await?;
        let mode = if offset == 0 {
            OpenMode::Create
        } else {
            OpenMode::Write
        };
        let file = (self.file_system.open(&path, mode)).context("create", &path)?;
        let mut writer = Writer { file, path, offset };
        match contents {
            TableContents::File(source) => {
                spawn_blocking(move || writer.copy_from(source)).await??;
            }
            TableContents::Stream(mut chunks) => loop {
                let mut buffer = Vec::with_capacity(WRITE_BYTES);
                while buffer.len() < WRITE_BYTES
                    && let Some(chunk) = chunks.try_next().await?
                {
                    buffer.extend_from_slice(&chunk);
                }
                let is_last = buffer.len() < WRITE_BYTES;
                writer = spawn_blocking(move || writer.append(&buffer).map(|()| writer)).await??;
                if is_last {
                    break;
                }
            },
        }
        let download = self.clone();
        let task = spawn_blocking(move || {
            let Self {
                file_system,
                directory,
                checkpoint,
                ..
            } = &download;
            complete_checkpoint_file(file_system, directory, checkpoint, index)
        });
        (task.await?).map_err(|error| self.repository.set_error_path(&object_path, error))
    }
}

struct Writer {
    file: Arc<dyn File>,
    path: PathBuf,
    offset: u64,
}

impl Writer {
    fn append(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        (self.file.write_all_at(bytes, self.offset)).context("write", &self.path)?;
        self.offset += bytes.len() as u64;
        Ok(())
    }

    fn copy_from(&mut self, mut source: std::fs::File) -> Result<()> {
        source.seek(SeekFrom::Start(self.offset))?;
        let mut buffer = vec![0; WRITE_BYTES];
        loop {
            match source.read(&mut buffer)? {
                0 => return Ok(()),
                length => self.append(&buffer[..length])?,
            }
        }
    }
}
