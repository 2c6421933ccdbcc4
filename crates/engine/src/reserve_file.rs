//! `wal/reserve` holds disk space that no other program can take.
//!
//! | Part | Length | Released for |
//! |---|---|---|
//! | Flush part | The next checkpoint's flush, up to the disk reserve | Any step of the store that lacks space |
//! | Upper half of the base | 1/16 of the disk reserve, at most 4 MiB | A step that frees space |
//! | Lower half of the base | The same | A start |
//!
//! After a start on a full disk, too little is free for that. The file then only **borrows** the free
//! space, and returns it to any step, so that the next start has something to release.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use waybill_vfs::{File, FileSystem, IoContext, OpenMode, StorageError};

use crate::disk_space::CRITICAL_RESERVE_DIVISOR;
use crate::exhausted_disk::{check_space, is_out_of_space};
use crate::{Database, DatabaseOptions, DiskLevel, LOG_DIRECTORY_NAME};

const RESERVE_FILE_NAME: &str = "reserve";
/// A start needs space for a few small files and one log segment of the minimum length.
pub(crate) const MAX_BASE_BYTES: u64 = 8 << 20;
/// On a full disk, this fraction of the base stays free for the `node` file.
const FREE_BASE_DIVISOR: u64 = 64;

#[derive(Default)]
pub(crate) struct ReserveFile {
    /// Whether this process has allocated the file, which may be a sparse copy. Held while its length
    /// changes, and while a step uses a part of it.
    is_allocated: Mutex<bool>,
    /// The length of the file while it only borrows the free space, and otherwise 0.
    pub borrowed_bytes: AtomicU64,
}

impl Database {
    /// Returns the length of the flush part.
    pub(crate) fn get_reserved_flush_bytes(&self) -> Result<u64, StorageError> {
        let length =
            open_reserve_file(&*self.file_system, &self.directory)?.map_or(0, |(_, length)| length);
        Ok(length.saturating_sub(get_base_bytes(&self.options)))
    }

    /// Adapts the file to a flush of `flush_bytes`, and to the last measurement of the free space.
    pub(crate) fn resize_reserve_file(&self, flush_bytes: u64) -> Result<(), StorageError> {
        let (base_bytes, reserve_bytes) = (
            get_base_bytes(&self.options),
            self.options.disk_reserve_bytes,
        );
        let Some(mut is_allocated) = self
            .reserve_file
            .is_allocated
            .try_lock()
            .filter(|_| base_bytes > 0)
        else {
            return Ok(());
        };
        let (file_system, path) = (&*self.file_system, get_reserve_file_path(&self.directory));
        let opened = open_reserve_file(file_system, &self.directory)?;
        let length = opened.as_ref().map_or(0, |(_, length)| *length);
        let available_bytes = self.get_available_disk_bytes();
        let borrowed_bytes = &self.reserve_file.borrowed_bytes;
        let is_flush_pending =
            flush_bytes > 0 && self.background.checkpoint.borrow().error.is_none();
        let (mut new_length, mut is_borrowing) = (length, length == borrowed_bytes.load(Relaxed));
        if self.get_disk_level() == DiskLevel::Normal {
            // Doubling keeps the file ahead of a burst, and its changes rare.
            let flush_part =
                (flush_bytes > base_bytes / 2).then(|| (2 * flush_bytes).next_power_of_two());
            let needed_length = base_bytes + flush_part.unwrap_or(0).min(reserve_bytes);
            // A disk that fills slowly gets the space back in time, and flushes once it is low.
            let max_length = (length + available_bytes).saturating_sub(2 * reserve_bytes);
            new_length = needed_length.max(length).min(max_length);
        } else if !is_flush_pending && is_borrowing {
            new_length = length + available_bytes.saturating_sub(base_bytes / FREE_BASE_DIVISOR);
            new_length = new_length.min(base_bytes);
        } else if !is_flush_pending {
            new_length = length.min(base_bytes);
        }
        if available_bytes >= 3 * base_bytes {
            (new_length, is_borrowing) = (new_length.max(base_bytes), false);
        }
        let is_over_quota = self.exhaustion.is_over_quota.load(Relaxed);
        match opened {
            Some((file, _)) if new_length < length => {
                file.set_length(new_length).context("truncate", &path)?
            }
            _ if is_over_quota || new_length == 0 => return Ok(()),
            _ if new_length == length && *is_allocated => {}
            _ => allocate_file(file_system, &path, new_length)?,
        }
        *is_allocated = true;
        borrowed_bytes.store(if is_borrowing { new_length } else { 0 }, Relaxed);
        Ok(())
    }

    /// Frees the space that the file has borrowed. Returns whether there was any.
    pub(crate) fn return_borrowed_space(&self) -> bool {
        if self.reserve_file.borrowed_bytes.swap(0, Relaxed) == 0 {
            return false;
        }
        // After a failure, the caller reports its own lack of space.
        let opened = open_reserve_file(&*self.file_system, &self.directory)
            .ok()
            .flatten();
        opened.is_some_and(|(file, _)| file.set_length(0).and_then(|()| file.sync_data()).is_ok())
    }

    /// Runs `step` of the store. If it lacks space, repeats it with the flush part and, if
    /// `frees_space` holds, half of the base, because only a new manifest frees deleted rows.
    pub(crate) fn run_with_reserve(
        &self,
        step: impl Fn() -> Result<bool, StorageError>,
        frees_space: impl FnOnce() -> bool,
    ) -> Result<bool, StorageError> {
        let mut result = step();
        if result.as_ref().is_err_and(is_out_of_space) && self.return_borrowed_space() {
            result = step();
        }
        let step_error = match result {
            Err(error) if is_out_of_space(&error) => error,
            result => return result,
        };
        self.record_quota_error(&step_error);
        let Some(_lock) = self.reserve_file.is_allocated.try_lock() else {
            return Err(step_error);
        };
        let kept_length = get_base_bytes(&self.options) / if frees_space() { 2 } else { 1 };
        let opened = open_reserve_file(&*self.file_system, &self.directory)?;
        let Some((file, length)) = opened.filter(|(_, length)| *length > kept_length) else {
            return Err(step_error);
        };
        let path = get_reserve_file_path(&self.directory);
        // A journaling file system reuses the blocks only after the sync.
        let truncation = file.set_length(kept_length).and_then(|()| file.sync_data());
        let result = truncation.context("truncate", &path).and_then(|()| step());
        // Space that stayed free would go to the program that has filled the disk.
        let available_bytes = self.file_system.get_available_bytes(&self.directory);
        let allocation = available_bytes
            .and_then(|bytes| file.allocate(kept_length.saturating_add(bytes).min(length)));
        check_space(allocation.context("allocate", &path))?;
        result
    }
}

pub(crate) fn get_reserve_file_path(directory: &Path) -> PathBuf {
    directory.join(LOG_DIRECTORY_NAME).join(RESERVE_FILE_NAME)
}

pub(crate) fn get_base_bytes(options: &DatabaseOptions) -> u64 {
    (options.disk_reserve_bytes / CRITICAL_RESERVE_DIVISOR).min(MAX_BASE_BYTES)
}

/// An open file, and its length.
type OpenedFile = (Arc<dyn File>, u64);

/// Returns `None` if the database in `directory` has no reserve file.
fn open_reserve_file(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Option<OpenedFile>, StorageError> {
    let path = get_reserve_file_path(directory);
    let file = match file_system.open(&path, OpenMode::Write) {
        Err(error) if error.kind() == NotFound => return Ok(None),
        result => result.context("open", &path)?,
    };
    let length = file.get_length().context("access", &path)?;
    Ok(Some((file, length)))
}

fn allocate_file(
    file_system: &dyn FileSystem,
    path: &Path,
    length: u64,
) -> Result<(), StorageError> {
    let mode = match file_system.exists(path).context("access", path)? {
        true => OpenMode::Write,
        false => OpenMode::Create,
    };
    let file = file_system.open(path, mode).context("create", path)?;
    file.allocate(length).context("allocate", path)
}

/// Sets space aside in `log_directory` for a start on a full disk, if twice as much then remains free.
pub fn create_reserve_file(
    file_system: &dyn FileSystem,
    log_directory: &Path,
    options: &DatabaseOptions,
) -> Result<(), StorageError> {
    let length = get_base_bytes(options);
    let available_bytes = file_system.get_available_bytes(log_directory);
    if length == 0 || available_bytes.context("access", log_directory)? < 3 * length {
        return Ok(());
    }
    allocate_file(file_system, &log_directory.join(RESERVE_FILE_NAME), length)
}

/// Frees the space that the database in `directory` keeps, if the disk has less available than a start
/// may need. Must precede the first write of a process.
pub fn release_reserve_file(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    let length = open_reserve_file(file_system, directory)?.map_or(0, |(_, length)| length);
    let available_bytes = file_system.get_available_bytes(directory);
    if available_bytes.context("access", directory)? < length.max(MAX_BASE_BYTES) {
        remove_reserve_file(file_system, directory)?;
    }
    Ok(())
}

pub(crate) fn remove_reserve_file(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    let path = get_reserve_file_path(directory);
    if file_system.exists(&path).context("access", &path)? {
        tracing::warn!(path = %path.display(), "the disk is full; releasing the reserve file");
        file_system.remove_file(&path).context("remove", &path)?;
    }
    Ok(())
}
