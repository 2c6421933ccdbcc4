//! The damage that was reported in log segments. A burst of read errors looks like a bad sector, so
//! a report ends once a later pass of the scrub has verified its whole segment.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use waybill_vfs::StorageError;
use waybill_wal::Log;

struct Report {
    /// The first one in the segment.
    error: StorageError,
    /// Whether damage was reported since the running pass of the scrub began.
    is_recent: bool,
}

#[derive(Default)]
pub(crate) struct SegmentReports(Mutex<BTreeMap<PathBuf, Report>>);

impl SegmentReports {
    pub fn add_report(&self, path: &Path, error: &StorageError) {
        let mut reports = self.0.lock();
        let report = reports.entry(path.to_owned()).or_insert_with(|| {
            tracing::error!(%error, "stored data is damaged");
            Report {
                error: error.clone(),
                is_recent: true,
            }
        });
        report.is_recent = true;
    }

    pub fn get_first_error(&self) -> Option<StorageError> {
        Some(self.0.lock().values().next()?.error.clone())
    }

    pub fn begin_pass(&self) {
        self.0
            .lock()
            .values_mut()
            .for_each(|report| report.is_recent = false);
    }

    /// Takes the end of a pass that has reported all damage that it found. The report of a truncated
    /// segment stays, as nothing has shown that the disk is sound.
    pub fn finish_pass(&self, log: &Log) {
        self.0.lock().retain(|path, report| {
            let is_verified = !report.is_recent && log.find_segment_end_lsn(path).is_some();
            if is_verified {
                tracing::warn!(path = %path.display(), "a segment that was reported as damaged is intact now");
            }
            !is_verified
        });
    }
}
