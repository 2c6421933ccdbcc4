//! Keeps a node running, and able to restart, while its disk fills.
//!
//! | Free space | Primary | Follower |
//! |---|---|---|
//! | Below twice the reserve | Gives up retained log | The same |
//! | Below the reserve ([`DiskLevel::Low`]) | Accepts only what frees space or settles an outcome | Continues, because a remedy arrives behind other frames |
//! | Below an eighth of it ([`DiskLevel::Critical`]) | The same | Stops appending |
//!
//! The last two also keep room for the flush of the log since the last checkpoint, and take
//! checkpoints, because only those free log and deleted rows. [`ReserveAccess`] keeps the last
//! space for a start.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::{IoContext, StorageError};
use waybill_wal::Lsn;

use crate::reserve_file::{MAX_BASE_BYTES, get_base_bytes};
use crate::{Database, Stage};

pub(crate) const CRITICAL_RESERVE_DIVISOR: u64 = 8;
/// The minimum time between the checkpoints of a low disk, each of which adds a run to its tables.
const LOW_DISK_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);

/// How little free space the disk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskLevel {
    /// All writes are accepted.
    #[default]
    Normal,
    /// A primary refuses the writes that free no space.
    Low,
    /// A follower appends no frames.
    Critical,
}

/// Which of the commits that a low disk allows have room in the log. Each takes a block of it, so
/// a burst of them would otherwise use up the space that a start and a checkpoint need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReserveAccess {
    /// Only drops of tables, whose number is bounded.
    Drops,
    /// Also range deletes and expiries.
    Deletions,
    /// Also resolves.
    All,
}

/// The state of the stage that checks the free space.
#[derive(Default)]
struct Monitor {
    level: DiskLevel,
    /// The applied LSN at the last checkpoint request.
    checkpoint_lsn: Lsn,
    next_checkpoint_time: Duration,
}

/// The last measurement of the free space.
pub(crate) struct DiskSpace {
    monitor: Mutex<Monitor>,
    available_bytes: AtomicU64,
    /// The total of appended bytes at which the level becomes low, and critical. A burst thus
    /// cannot pass a level between two measurements.
    low_appended_bytes: AtomicU64,
    critical_appended_bytes: AtomicU64,
    /// The total of bytes written to the log at which resolves are refused, and deletions.
    resolve_written_bytes: AtomicU64,
    deletion_written_bytes: AtomicU64,
    is_quorum_low: AtomicBool,
}

impl DiskSpace {
    pub fn new() -> Self {
        Self {
            monitor: Mutex::default(),
            available_bytes: u64::MAX.into(),
            low_appended_bytes: u64::MAX.into(),
            critical_appended_bytes: u64::MAX.into(),
            resolve_written_bytes: u64::MAX.into(),
            deletion_written_bytes: u64::MAX.into(),
            is_quorum_low: AtomicBool::new(false),
        }
    }
}

impl Database {
    /// Returns how little free space the disk has.
    pub fn get_disk_level(&self) -> DiskLevel {
        let appended_bytes = self.pipeline.get_appended_bytes();
        if appended_bytes < self.disk_space.low_appended_bytes.load(Relaxed) {
            DiskLevel::Normal
        } else if appended_bytes < self.disk_space.critical_appended_bytes.load(Relaxed) {
            DiskLevel::Low
        } else {
            DiskLevel::Critical
        }
    }

    /// Returns the frames that can be appended at [`DiskLevel::Normal`].
    pub(crate) fn get_bytes_before_low_disk(&self) -> u64 {
        (self.disk_space.low_appended_bytes.load(Relaxed))
            .saturating_sub(self.pipeline.get_appended_bytes())
    }

    /// Returns the free disk space at the last measurement.
    pub fn get_available_disk_bytes(&self) -> u64 {
        self.disk_space.available_bytes.load(Relaxed)
    }

    pub(crate) fn get_reserve_access(&self) -> ReserveAccess {
        let written_bytes = self.log.get_written_bytes() + self.pipeline.get_unapplied_bytes();
        if written_bytes < self.disk_space.resolve_written_bytes.load(Relaxed) {
            ReserveAccess::All
        } else if written_bytes < self.disk_space.deletion_written_bytes.load(Relaxed) {
            ReserveAccess::Deletions
        } else {
            ReserveAccess::Drops
        }
    }

    /// Returns the size of the largest database that fits beside this one, and whose disk would not
    /// be at [`DiskLevel::Critical`] once this one is removed.
    pub fn get_max_replacement_bytes(&self) -> u64 {
        let available_bytes = self.get_available_disk_bytes();
        let own_bytes = self.store.get_statistics().file_bytes + self.log.get_retained_bytes();
        let critical_bytes = self.options.disk_reserve_bytes / CRITICAL_RESERVE_DIVISOR;
        available_bytes.saturating_sub(critical_bytes.saturating_sub(own_bytes))
    }

    /// Sets whether every quorum of this primary includes a follower with a low disk. The primary
    /// then accepts only the writes that it accepts on a low disk of its own.
    pub fn set_quorum_disk_low(&self, is_low: bool) {
        self.disk_space.is_quorum_low.store(is_low, Relaxed);
    }

    /// Returns why a primary refuses the writes that free no space, if it does.
    pub fn get_disk_refusal(&self) -> Option<&'static str> {
        if self.get_disk_level() > DiskLevel::Normal {
            return Some(
                "the disk has less free space than --disk-reserve or the next checkpoint needs",
            );
        }
        let is_quorum_low = self.disk_space.is_quorum_low.load(Relaxed);
        (is_quorum_low && self.is_primary() && self.is_synchronous()).then_some(
            "too few synchronous followers have more free disk space than --disk-reserve",
        )
    }

    pub(crate) fn run_space_check(&self) -> Result<bool, StorageError> {
        let monitor = &mut *self.disk_space.monitor.lock();
        let initial_level = self.get_disk_level();
        if self.exhaustion.is_writer_waiting.swap(false, Relaxed) {
            self.signals.wake_stage(Stage::Write);
        }
        let unflushed_bytes = (self.log).get_frame_bytes_after(self.get_checkpoint_position_lsn());
        // Files have indexes and filters, and the spare segments grow with the log.
        let flush_bytes = unflushed_bytes + unflushed_bytes / 2;
        let available_bytes = self.measure_disk_space(flush_bytes)?;
        let level = self.get_disk_level();
        if level < initial_level.max(monitor.level) {
            // Wakes a follower's receiver, which waits for capacity.
            self.applied_lsn.notify_subscribers();
        }
        let was_low = std::mem::replace(&mut monitor.level, level) > DiskLevel::Normal;
        if level == DiskLevel::Normal {
            if was_low {
                tracing::info!(available_bytes, "the disk has space again");
            }
            self.resize_reserve_file(flush_bytes)?;
            return Ok(false);
        }
        if !was_low {
            tracing::warn!(available_bytes, "the disk is almost full");
            // The first frame after a start needs a new segment, and the checkpoint below can take
            // all free space.
            if let Err(error) = self.log.reserve_spares(1) {
                tracing::warn!(%error, "cannot reserve a log segment");
            }
        }
        let now = self.clock.get_monotonic_time();
        let applied_lsn = self.get_applied_lsn();
        let is_checkpoint_due =
            applied_lsn > monitor.checkpoint_lsn && now >= monitor.next_checkpoint_time;
        if is_checkpoint_due {
            monitor.checkpoint_lsn = applied_lsn;
            monitor.next_checkpoint_time = now + LOW_DISK_CHECKPOINT_INTERVAL;
            self.schedule_checkpoint();
        }
        self.resize_reserve_file(flush_bytes)?;
        Ok(is_checkpoint_due)
    }

    /// Returns the available bytes.
    fn measure_disk_space(&self, flush_bytes: u64) -> Result<u64, StorageError> {
        let pipeline = &self.pipeline;
        let written_bytes = pipeline.get_appended_bytes();
        let written_bytes = written_bytes.saturating_sub(pipeline.get_unapplied_bytes());
        let log_capacity_bytes = self.log.get_written_bytes() + self.log.get_spare_bytes();
        let available_bytes = self.file_system.get_available_bytes(&self.directory);
        let mut available_bytes = available_bytes.context("access", &self.directory)?;

        let reserve_bytes = self.options.disk_reserve_bytes;
        let flush_bytes = flush_bytes.saturating_sub(self.get_reserved_flush_bytes()?);
        let critical_bytes = reserve_bytes / CRITICAL_RESERVE_DIVISOR + flush_bytes;
        let low_bytes = reserve_bytes.max(critical_bytes);
        if self.probe_quota(low_bytes.max(MAX_BASE_BYTES), available_bytes)? {
            available_bytes = 0;
        }
        let get_limit = |required_bytes: u64| {
            let free_bytes = available_bytes.checked_sub(required_bytes);
            free_bytes.map_or(0, |free_bytes| written_bytes.saturating_add(free_bytes))
        };
        let disk_space = &self.disk_space;
        disk_space.available_bytes.store(available_bytes, Relaxed);
        let low_limit = get_limit(low_bytes);
        disk_space.low_appended_bytes.store(low_limit, Relaxed);
        let critical_limit = get_limit(critical_bytes);
        disk_space
            .critical_appended_bytes
            .store(critical_limit, Relaxed);
        let borrowed_bytes = self.reserve_file.borrowed_bytes.load(Relaxed);
        let get_log_limit = |kept_bytes: u64| {
            let free_bytes = available_bytes.saturating_add(borrowed_bytes);
            log_capacity_bytes.saturating_add(free_bytes.saturating_sub(kept_bytes))
        };
        let file_bytes = get_base_bytes(&self.options);
        (disk_space.resolve_written_bytes).store(get_log_limit(file_bytes / 2), Relaxed);
        (disk_space.deletion_written_bytes).store(get_log_limit(file_bytes / 4), Relaxed);
        Ok(available_bytes)
    }

    /// Describes the condition of a disk that is not at [`DiskLevel::Normal`].
    pub(crate) fn describe_low_disk(&self) -> Option<String> {
        let effect = match self.get_disk_level() {
            DiskLevel::Normal => return self.get_disk_refusal().map(str::to_owned),
            _ if self.is_primary() => "writes that free no space are refused",
            DiskLevel::Low => "replication will stop if it fills further",
            DiskLevel::Critical => "replication has stopped",
        };
        if self.exhaustion.is_over_quota.load(Relaxed) {
            return Some(format!(
                "the disk quota leaves less than --disk-reserve or the next checkpoint needs; {effect}"
            ));
        }
        Some(format!(
            "the disk is almost full, with {} bytes free and a reserve of {}; {effect}",
            self.get_available_disk_bytes(),
            self.options.disk_reserve_bytes
        ))
    }
}
