//! The stages off the commit path: flush, compaction, log maintenance and scrub.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use waybill_vfs::{IoContext, StorageError};
use waybill_wal::{Log, LogScrubber, Lsn, SpareSpace};
use xxhash_rust::xxh3::xxh3_64;

use crate::write_load::WriteLoadMeter;
use crate::{Database, Stage};

/// The scrub reads 2 TB in about 36 hours.
const SCRUB_BYTES_PER_SECOND: f64 = 16e6;
const LOG_SCRUB_STEP_BYTES: usize = 4 << 20;
/// Each follower lowers its checkpoint scale by up to this fraction.
const CHECKPOINT_SCALE_SPREAD: f64 = 0.25;

/// The newest durable checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct CheckpointStatus {
    pub lsn: Lsn,
    /// Recovery from it needs the frames after this LSN.
    pub replay_after_lsn: Lsn,
    /// Why the last flush step failed, if it did.
    pub error: Option<StorageError>,
}

struct Scrub {
    log_scrubber: LogScrubber,
    /// A pass verifies the log and then the checkpoint.
    is_log_verified: bool,
    next_step_time: Duration,
}

/// The state of the background stages.
pub(crate) struct Background {
    pub checkpoint: watch::Sender<CheckpointStatus>,
    pub corruption: Mutex<Option<StorageError>>,
    pub last_error: Mutex<Option<StorageError>>,
    /// Whether the last frames came from upstream.
    pub is_following: AtomicBool,
    pub has_log_readers: AtomicBool,
    is_disk_low: AtomicBool,
    write_load: Mutex<WriteLoadMeter>,
    scrub: Mutex<Scrub>,
}

impl Background {
    pub fn new(log: &Arc<Log>, now: Duration) -> Self {
        let scrub = Scrub {
            log_scrubber: LogScrubber::new(log),
            is_log_verified: false,
            // Leaves the disk to the followers that catch up after a start.
            next_step_time: now + Duration::from_secs(1),
        };
        Self {
            checkpoint: watch::Sender::default(),
            corruption: Mutex::default(),
            last_error: Mutex::default(),
            is_following: AtomicBool::new(false),
            has_log_readers: AtomicBool::new(false),
            is_disk_low: AtomicBool::new(false),
            write_load: Mutex::new(WriteLoadMeter::new(now)),
            scrub: Mutex::new(scrub),
        }
    }

    pub fn is_disk_low(&self) -> bool {
        self.is_disk_low.load(Relaxed)
    }
}

impl Database {
    pub(crate) fn run_flush(&self) -> Result<bool, StorageError> {
        let has_worked = self.store.run_flush().inspect_err(|error| {
            self.background
                .checkpoint
                .send_modify(|status| status.error = Some(error.clone()));
        })?;
        if has_worked {
            self.update_checkpoint_status()?;
            self.signals.compact.notify();
            self.signals.apply.notify();
        }
        Ok(has_worked)
    }

    pub(crate) fn update_checkpoint_status(&self) -> Result<(), StorageError> {
        let pin = self.read_checkpoint_pin()?;
        self.background.checkpoint.send_modify(|status| {
            status.lsn = status.lsn.max(pin.checkpoint.lsn);
            status.replay_after_lsn = status.replay_after_lsn.max(pin.replay_after.lsn);
            status.error = None;
        });
        Ok(())
    }

    pub(crate) fn run_compaction(&self) -> Result<bool, StorageError> {
        let mut meter = self.background.write_load.lock();
        let load = meter.update(
            self.clock.get_monotonic_time(),
            self.log.get_written_bytes(),
        );
        drop(meter);
        self.store.set_write_load(load);
        let has_worked = self.store.run_compaction()?;
        if has_worked {
            self.signals.apply.notify();
        }
        Ok(has_worked)
    }

    pub(crate) fn run_maintenance(&self) -> Result<bool, StorageError> {
        // A read only records the damage that it finds; this logs it.
        if let Some(error) = self.get_corruption() {
            self.report_corruption(error);
        }
        let available_bytes = self
            .file_system
            .get_available_bytes(&self.directory)
            .context("access", &self.directory)?;
        let is_disk_low = available_bytes < self.options.disk_reserve_bytes;
        if self.background.is_disk_low.swap(is_disk_low, Relaxed) != is_disk_low {
            match is_disk_low {
                true => tracing::warn!(available_bytes, "the disk is almost full; refusing writes"),
                false => tracing::info!(
                    available_bytes,
                    "the disk has space again; accepting writes"
                ),
            }
            // Wakes a follower's receiver, which waits for capacity.
            self.applied_lsn.send_modify(|_| {});
        }
        self.store.set_checkpoint_scale(self.get_checkpoint_scale());
        let mut retention_bytes = self.options.log_retention_bytes;
        if self.background.is_following.load(Relaxed)
            && !self.background.has_log_readers.load(Relaxed)
        {
            retention_bytes = retention_bytes.min(self.options.leaf_log_retention_bytes);
        }
        // Log kept for followers is given up before writes are refused: they can re-seed.
        if available_bytes < 2 * self.options.disk_reserve_bytes {
            retention_bytes = retention_bytes.min(self.log.get_retained_bytes() / 2);
        }
        let required_after = self.background.checkpoint.borrow().replay_after_lsn;
        self.log.truncate(required_after, retention_bytes)?;
        // Only a node whose syncs delay replies pays for writing a segment twice.
        let space = if self.is_sync_awaited() {
            SpareSpace::ZeroFilled
        } else {
            SpareSpace::Allocated
        };
        Ok(!is_disk_low && self.log.prepare_segment(space)?)
    }

    /// Returns the log after which a checkpoint is due.
    pub(crate) fn get_checkpoint_interval_bytes(&self) -> u64 {
        (self.options.checkpoint_interval_bytes as f64 * self.get_checkpoint_scale()) as u64
    }

    /// A member of a synchronous cluster can become the primary at any moment, so it gets no scale.
    fn get_checkpoint_scale(&self) -> f64 {
        if !self.background.is_following.load(Relaxed)
            || self.is_synchronous()
            || !self.options.has_large_memory_limit()
        {
            return 1.0;
        }
        // Followers apply the same log, and would otherwise all flush at the same moment.
        let hash = xxh3_64(self.directory.as_os_str().as_encoded_bytes());
        let fraction = 1.0 - CHECKPOINT_SCALE_SPREAD * (hash as f64 / u64::MAX as f64);
        (self.options.follower_checkpoint_scale * fraction).max(1.0)
    }

    pub(crate) fn run_scrub(&self) -> Result<bool, StorageError> {
        let mut scrub = self.background.scrub.lock();
        let now = self.clock.get_monotonic_time();
        if now < scrub.next_step_time {
            return Ok(false);
        }
        let verified_bytes = if scrub.is_log_verified {
            self.store.run_scrub()?
        } else {
            let result = scrub.log_scrubber.run_step(LOG_SCRUB_STEP_BYTES);
            scrub.is_log_verified = !matches!(result, Ok(false));
            Some(if result? {
                0
            } else {
                LOG_SCRUB_STEP_BYTES as u64
            })
        };
        scrub.is_log_verified &= verified_bytes.is_some();
        scrub.next_step_time = now
            + verified_bytes.map_or(self.options.scrub_interval, |bytes| {
                Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND)
            });
        Ok(true)
    }

    pub(crate) fn report_background_error(&self, stage: Stage, error: &StorageError) {
        if error.is_corruption() {
            return self.report_corruption(error.clone());
        }
        tracing::error!(?stage, %error, "background step failed; it will be retried");
        *self.background.last_error.lock() = Some(error.clone());
    }
}
