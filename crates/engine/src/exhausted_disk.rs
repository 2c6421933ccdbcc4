//! Reacts to steps that fail for lack of space: because another program has filled the
//! disk, or because of a quota, which the free space of the file system does not show.

use std::collections::VecDeque;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::{IoContext, OpenMode, StorageError};

use crate::commit::Submission;
use crate::reserve_file::get_reserve_file_path;
use crate::{Database, Stage};

const QUOTA_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Exhaustion {
    /// Set while the next frames lack a segment, until the next measurement of the free space.
    pub is_writer_waiting: AtomicBool,
    /// Set from an `EDQUOT` until a probe succeeds.
    pub is_over_quota: AtomicBool,
    next_probe_time: Mutex<Duration>,
}

pub(crate) fn is_out_of_space(error: &StorageError) -> bool {
    matches!(error.get_io_kind(), Some(StorageFull | QuotaExceeded))
}

/// Returns whether the operation with this `result` had enough space.
pub(crate) fn check_space(result: Result<(), StorageError>) -> Result<bool, StorageError> {
    match result {
        Err(error) if is_out_of_space(&error) => Ok(false),
        result => result.map(|()| true),
    }
}

impl Database {
    /// Allocates log for `submissions` before they get LSNs, or returns why they must be refused.
    /// Their frames can be longer, so the writer checks again.
    pub(crate) fn reserve_space_for_requests(
        &self,
        submissions: &VecDeque<Submission>,
    ) -> Option<&'static str> {
        let sizes = submissions
            .iter()
            .map(|submission| submission.request.get_size_bytes() as u64);
        let request_bytes = sizes.sum::<u64>().min(self.get_bytes_before_low_disk());
        (request_bytes > 0
            && !self.reserve_log_space(request_bytes + self.pipeline.get_unwritten_bytes()))
        .then_some("the disk or its quota has no space for the log")
    }

    /// Returns whether the writer may append frames that need `spare_bytes` of spare segments.
    /// Otherwise they wait, because they have LSNs and cannot be refused.
    pub(crate) fn reserve_space_for_writer(&self, spare_bytes: u64) -> bool {
        let is_waiting = &self.exhaustion.is_writer_waiting;
        let has_space = !is_waiting.load(Relaxed) && self.reserve_log_space(spare_bytes);
        is_waiting.fetch_or(!has_space, Relaxed);
        has_space
    }

    /// Returns `false` only for a lack of space. The writer meets any other error again, and stops.
    fn reserve_log_space(&self, frame_bytes: u64) -> bool {
        let reserve = || {
            self.log
                .reserve_spares(frame_bytes)
                .err()
                .filter(is_out_of_space)
        };
        let error = reserve().and_then(|error| {
            if self.return_borrowed_space() {
                reserve()
            } else {
                Some(error)
            }
        });
        error
            .inspect(|error| self.record_quota_error(error))
            .is_none()
    }

    /// Makes the disk count as full if `error` is an `EDQUOT`.
    pub(crate) fn record_quota_error(&self, error: &StorageError) {
        if error.get_io_kind() == Some(QuotaExceeded)
            && !self.exhaustion.is_over_quota.swap(true, Relaxed)
        {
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
