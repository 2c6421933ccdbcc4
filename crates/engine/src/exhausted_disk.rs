//! Reacts to background steps that fail for lack of space: because another program has filled the
//! disk, or because of a quota, which the free space of the file system does not show.

use std::io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::{IoContext, OpenMode, StorageError};

use crate::disk_space::{get_reserve_file_bytes, get_reserve_file_path};
use crate::{Database, Stage};

const QUOTA_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Exhaustion {
    /// Held while a step uses a part of the reserve file.
    reserve_lock: Mutex<()>,
    /// Set after each such step, which can leave the file too short.
    pub has_used_reserve: AtomicBool,
    /// Set from an `EDQUOT` until a probe succeeds.
    pub is_over_quota: AtomicBool,
    next_probe_time: Mutex<Duration>,
}

pub(crate) fn is_out_of_space(error: &StorageError) -> bool {
    matches!(error.get_io_kind(), Some(StorageFull | QuotaExceeded))
}

/// Returns whether the operation with this `result` had enough space.
fn check_space(result: Result<(), StorageError>) -> Result<bool, StorageError> {
    match result {
        Err(error) if is_out_of_space(&error) => Ok(false),
        result => result.map(|()| true),
    }
}

impl Database {
    /// Runs `step` of the store. If it lacks space and `frees_space` holds, repeats it with half of the
    /// reserve file, because only a new manifest frees deleted rows. The other half stays for a start.
    pub(crate) fn run_with_reserve(
        &self,
        step: impl Fn() -> Result<bool, StorageError>,
        frees_space: impl FnOnce() -> bool,
    ) -> Result<bool, StorageError> {
        let step_error = match step() {
            Err(error) if is_out_of_space(&error) => error,
            result => return result,
        };
        self.record_quota_error(&step_error);
        let Some(_lock) = self
            .exhaustion
            .reserve_lock
            .try_lock()
            .filter(|_| frees_space())
        else {
            return Err(step_error);
        };
        let path = get_reserve_file_path(&self.directory);
        let file = match self.file_system.open(&path, OpenMode::Write) {
            Err(error) if error.kind() == NotFound => return Err(step_error),
            result => result.context("open", &path)?,
        };
        let full_length = get_reserve_file_bytes(&self.options);
        let kept_length = full_length / 2;
        if file.get_length().context("access", &path)? <= kept_length {
            return Err(step_error);
        }
        // A journaling file system reuses the blocks only after the sync.
        let truncation = file.set_length(kept_length).and_then(|()| file.sync_data());
        let result = truncation.context("truncate", &path).and_then(|()| step());
        self.exhaustion.has_used_reserve.store(true, Relaxed);
        // Space that stayed free would go to the program that has filled the disk.
        let available_bytes = self.file_system.get_available_bytes(&self.directory);
        let allocation = available_bytes
            .and_then(|bytes| file.allocate(kept_length.saturating_add(bytes).min(full_length)));
        check_space(allocation.context("allocate", &path))?;
        result
    }

    /// Makes the disk count as full if `error` is an `EDQUOT`. The log has its spare segments by
    /// then, so writes are refused before one of them fails.
    pub(crate) fn record_quota_error(&self, error: &StorageError) {
        if error.get_io_kind() == Some(QuotaExceeded) {
            self.exhaustion.is_over_quota.store(true, Relaxed);
            self.signals.wake_stage(Stage::CheckDisk);
        }
    }

    /// Returns whether a quota was reached, and has not allowed `required_bytes` since.
    pub(crate) fn probe_quota(
        &self,
        required_bytes: u64,
        available_bytes: u64,
    ) -> Result<bool, StorageError> {
        if !self.exhaustion.is_over_quota.load(Relaxed) {
            return Ok(false);
        }
        let now = self.clock.get_monotonic_time();
        let mut next_probe_time = self.exhaustion.next_probe_time.lock();
        // An allocation that fails has first taken all free space, also that of other programs.
        if now < *next_probe_time || available_bytes < required_bytes {
            return Ok(true);
        }
        *next_probe_time = now + QUOTA_PROBE_INTERVAL;
        let is_over_quota = !check_space(self.allocate_temporary_file(required_bytes))?;
        self.exhaustion.is_over_quota.store(is_over_quota, Relaxed);
        Ok(is_over_quota)
    }

    fn allocate_temporary_file(&self, length: u64) -> Result<(), StorageError> {
        let path = get_reserve_file_path(&self.directory).with_added_extension("tmp");
        let file = self
            .file_system
            .open(&path, OpenMode::Create)
            .context("create", &path)?;
        // The space of a file without a name is freed also if the process is killed.
        self.file_system
            .remove_file(&path)
            .context("remove", &path)?;
        file.allocate(length).context("allocate", &path)
    }
}
