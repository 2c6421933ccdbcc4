//! Copies the rows with a key prefix out of archived table files, with range requests.

use std::any::Any;
use std::io::{self, ErrorKind::Unsupported};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use object_store::path::Path as ObjectPath;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use waybill_store::Checkpoint;
use waybill_vfs::{File, FileSystem, IoContext, OpenMode, SharedFileSystem, StorageError};

use crate::Repository;
use crate::objects::Object;
use crate::planner::CompleteCheckpoint;

const MAX_CONCURRENT_FILE_COUNT: usize = 16;
/// While a file is read sequentially, each request is twice as long as the last, up to this.
const MAX_READ_AHEAD_BYTES: u64 = 4 << 20;

/// Writes the rows of `complete` with one of `prefixes` into `directory`, and returns their checkpoint.
pub async fn download_rows(
    repository: &Repository,
    complete: &CompleteCheckpoint,
    prefixes: &[Vec<u8>],
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<Checkpoint> {
    (file_system.create_directory(directory)).context("create", directory)?;
    let fetched_bytes = Arc::new(AtomicU64::new(0));
    let copies = stream::iter(&complete.tables).map(async |(listing, object)| {
        let source = ArchivedFile(Arc::new(ArchivedObject {
            repository: repository.clone(),
            runtime: Handle::current(),
            path: object.get_path(),
            length: listing.length,
            buffer: Mutex::default(),
            fetched_bytes: fetched_bytes.clone(),
        }));
        let (checkpoint, name) = (complete.pin.checkpoint.clone(), listing.name.clone());
        let (prefixes, file_system) = (prefixes.to_vec(), file_system.clone());
        let directory = directory.to_owned();
        let copy = spawn_blocking(move || {
            let source: SharedFileSystem = Arc::new(source);
            checkpoint.copy_file_rows(&name, &prefixes, &source, &file_system, &directory)
        });
        (copy.await?).map_err(|error| match error {
            StorageError::Corrupt { .. } => repository.set_error_path(&object.get_path(), error),
            error => error.into(),
        })
    });
    // After a failure, no copy may go on writing into the directory.
    let results: Vec<_> = copies
        .buffer_unordered(MAX_CONCURRENT_FILE_COUNT)
        .collect()
        .await;
    let copies = results.into_iter().collect::<Result<Vec<_>>>()?;
    let (file_count, fetched_bytes) = (copies.len(), fetched_bytes.load(Relaxed));
    tracing::info!(file_count, fetched_bytes, "read the rows of a checkpoint");
    Ok(complete.pin.checkpoint.replace_files(copies))
}

#[derive(Debug)]
struct ArchivedObject {
    repository: Repository,
    runtime: Handle,
    path: ObjectPath,
    length: u64,
    /// The last response, and its offset.
    buffer: Mutex<(Bytes, u64)>,
    fetched_bytes: Arc<AtomicU64>,
}

impl File for ArchivedObject {
    fn read_exact_at(&self, output: &mut [u8], offset: u64) -> io::Result<()> {
        let (bytes, start) = &mut *self.buffer.lock();
        let (end, buffer_end) = (offset + output.len() as u64, *start + bytes.len() as u64);
        if end > self.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if offset < *start || end > buffer_end {
            let read_ahead_bytes = match (*start..=buffer_end).contains(&offset) {
                true => (2 * bytes.len() as u64).min(MAX_READ_AHEAD_BYTES),
                false => 0,
            };
            let range = offset..end.max(offset + read_ahead_bytes).min(self.length);
            let read = self.repository.read_range(&self.path, range);
            (*bytes, *start) = (
                self.runtime.block_on(read).map_err(io::Error::other)?,
                offset,
            );
            self.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
        }
        output.copy_from_slice(&bytes[(offset - *start) as usize..][..output.len()]);
        Ok(())
    }

    fn try_read_cached_at(&self, _: &mut [u8], _: u64) -> io::Result<bool> {
        Ok(false)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length)
    }

    fn write_all_at(&self, _: &[u8], _: u64) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn allocate(&self, _: u64) -> io::Result<()> {
        Err(Unsupported.into())
    }
}

/// A read-only file system in which every path names one object.
#[derive(Debug)]
struct ArchivedFile(Arc<ArchivedObject>);

impl FileSystem for ArchivedFile {
    fn open(&self, _: &Path, _: OpenMode) -> io::Result<Arc<dyn File>> {
        Ok(self.0.clone())
    }

    fn exists(&self, _: &Path) -> io::Result<bool> {
        Ok(true)
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn remove_file(&self, _: &Path) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn remove_directory(&self, _: &Path) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn list_directory(&self, _: &Path) -> io::Result<Vec<String>> {
        Err(Unsupported.into())
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Err(Unsupported.into())
    }

    fn lock_directory(&self, _: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        Err(Unsupported.into())
    }

    fn get_available_bytes(&self, _: &Path) -> io::Result<u64> {
        Err(Unsupported.into())
    }

    fn get_file_identity(&self, _: &Path) -> io::Result<u128> {
        Err(Unsupported.into())
    }
}
