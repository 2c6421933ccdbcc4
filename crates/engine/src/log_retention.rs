//! Decides how much log is kept for followers and feed consumers, beyond what recovery needs.
//!
//! Each rule overrides those before it:
//! 1. The log of the retention time is kept, or a fraction of the store if that is more, but no more
//!    than the disk then has free.
//! 2. At least the retention size is kept.
//! 3. While a merge waits for disk space, at most a quarter of that size is kept. The runs would
//!    otherwise accumulate, and slow every lookup.
//! 4. Below twice the disk reserve, log is released before writes are refused: followers can re-seed.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

use crate::{Database, DatabaseOptions};

/// The number of samples per retention time, which bounds their memory and the excess log.
const SAMPLE_COUNT: u32 = 64;
/// A merge may never get its space, so the log keeps enough for a short outage of a follower.
const BLOCKED_MERGE_RETENTION_DIVISOR: u64 = 4;

/// The durable LSN at past monotonic times. Frames that precede the first sample count as new,
/// so a restart does not shorten the retention.
#[derive(Default)]
pub(crate) struct LogAges {
    /// The samples within the retention time, oldest first.
    samples: VecDeque<(Duration, Lsn)>,
    expired_lsn: Lsn,
    /// Replaces the retention in the database's own options.
    options: Option<DatabaseOptions>,
}

impl LogAges {
    /// Returns an LSN through which all frames are at least `retention_time` old.
    fn record_sample(&mut self, now: Duration, durable_lsn: Lsn, retention_time: Duration) -> Lsn {
        let interval: Duration = retention_time / SAMPLE_COUNT;
        if (self.samples.back()).is_none_or(|&(time, _)| now - time >= interval) {
            self.samples.push_back((now, durable_lsn));
        }
        while let Some((_, lsn)) =
            (self.samples).pop_front_if(|(time, _)| now - *time >= retention_time)
        {
            self.expired_lsn = lsn;
        }
        self.expired_lsn
    }
}

impl Database {
    /// Adopts the size, the times and the store fraction of the log retention in `options`.
    pub fn set_log_retention(&self, options: &DatabaseOptions) {
        self.background.log_ages.lock().options = Some(options.clone());
    }

    pub(crate) fn get_log_max_age(&self) -> Option<Duration> {
        let ages = self.background.log_ages.lock();
        ages.options.as_ref().unwrap_or(&self.options).log_max_age
    }

    /// Returns whether the disk needs the space of the log that recovery does not.
    pub(crate) fn must_release_log(&self) -> bool {
        self.get_available_disk_bytes() / 2 < self.options.disk_reserve_bytes
    }

    /// Returns the bytes of log to keep before `required_after`.
    pub(crate) fn choose_retention_bytes(&self, ages: &mut LogAges, required_after: Lsn) -> u64 {
        let (log, options) = (
            &self.log,
            ages.options.as_ref().unwrap_or(&self.options).clone(),
        );
        let durable_lsn: Lsn = log.get_durable_position().lsn;
        let now: Duration = self.clock.get_monotonic_time();
        let expired_lsn: Lsn = ages.record_sample(now, durable_lsn, options.log_retention_time);
        // In this order, a concurrent write can only enlarge the difference.
        let required_bytes: u64 = log.get_bytes_after(required_after);
        let recent_bytes: u64 = log
            .get_bytes_after(expired_lsn)
            .saturating_sub(required_bytes);

        let (available_bytes, retained_bytes) =
            (self.get_available_disk_bytes(), log.get_retained_bytes());
        let proportional_bytes =
            (self.store.get_file_bytes() as f64 * options.log_retention_store_fraction) as u64;
        let mut retention_bytes: u64 = recent_bytes
            .max(proportional_bytes)
            .min(
                available_bytes
                    .midpoint(retained_bytes)
                    .saturating_sub(required_bytes),
            )
            .max(options.log_retention_bytes);
        if self.store.lacks_merge_space() {
            retention_bytes = options.log_retention_bytes / BLOCKED_MERGE_RETENTION_DIVISOR;
        }
        if self.must_release_log() {
            return retention_bytes.min(retained_bytes.saturating_sub(required_bytes) / 2);
        }
        retention_bytes
    }
}
