//! The stages off the commit path: flush, compaction, log maintenance and scrub.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use waybill_store::{CacheUsage, Store, WriteLoad};
use waybill_vfs::StorageError;
use waybill_wal::{Log, LogScrubber, Lsn};
use xxhash_rust::xxh3::xxh3_64;

use crate::bulk_pacing::BulkPacing;
use crate::log_max_age::FrameAges;
use crate::log_retention::LogAges;
use crate::purge::Purges;
use crate::segment_reports::SegmentReports;
use crate::write_load::WriteLoadMeter;
use crate::{Catalog, Clock, Database, DiskLevel, Stage};

/// A store that needs less for its scrub period is verified more often.
const MIN_SCRUB_BYTES_PER_SECOND: f64 = 16e6;
/// The scrub makes up for this much delay, because its thread wakes only a few times per second.
const MAX_SCRUB_DELAY: Duration = Duration::from_millis(500);
const LOG_SCRUB_STEP_BYTES: usize = 4 << 20;
const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A larger node checks the existence of all its files less often, so that this takes a constant share of a core.
const LISTED_BYTES_PER_CHECK: u64 = 128 << 30;
/// Each node lowers the size of its memtables by up to this fraction.
const MEMTABLE_SIZE_SPREAD: f64 = 0.25;

/// The newest durable checkpoint.
#[derive(Clone, Debug, Default)]
pub(crate) struct CheckpointStatus {
    pub lsn: Lsn,
    /// The last frame that it covers.
    pub position_lsn: Lsn,
    /// Recovery from it needs the frames after this LSN.
    pub replay_after_lsn: Lsn,
    /// The first `TABLE.PURGE` that it lists as unfinished.
    pub first_purge_lsn: Option<Lsn>,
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
    status_update: Mutex<()>,
    pub corruption: Mutex<Option<StorageError>>,
    pub segment_reports: SegmentReports,
    pub pacing: BulkPacing,
    /// The error of each stage that has not succeeded since.
    pub errors: Mutex<BTreeMap<Stage, StorageError>>,
    /// All nodes apply the same log, and would flush at the same moments with equal memtables.
    memtable_size_factor: f64,
    write_load: Mutex<WriteLoadMeter>,
    pub(crate) log_ages: Mutex<LogAges>,
    pub frame_ages: Mutex<FrameAges>,
    /// Makes the write stage close its segment.
    pub is_segment_expired: AtomicBool,
    pub purges: Mutex<Purges>,
    pub purge_wait: Mutex<Option<&'static str>>,
    scrub: Mutex<Scrub>,
    next_file_check_time: Mutex<Duration>,
    file_check_count: AtomicUsize,
    has_vote: AtomicBool,
}

impl Background {
    pub fn new(log: &Arc<Log>, store: &Store<Catalog>, clock: &dyn Clock) -> Self {
        let now = clock.get_monotonic_time();
        let hash = xxh3_64(&clock.get_unix_time().as_nanos().to_le_bytes());
        // With a fixed start, a node that restarts before each pass ends would never verify the rest.
        store.set_scrub_start_index(hash as usize);
        let scrub = Scrub {
            log_scrubber: LogScrubber::new(log),
            is_log_verified: false,
            // Leaves the disk to the followers that catch up after a start.
            next_step_time: now + Duration::from_secs(1),
        };
        Self {
            checkpoint: watch::Sender::default(),
            status_update: Mutex::default(),
            corruption: Mutex::default(),
            segment_reports: SegmentReports::default(),
            pacing: BulkPacing::default(),
            errors: Mutex::default(),
            memtable_size_factor: 1.0 - MEMTABLE_SIZE_SPREAD * (hash as f64 / u64::MAX as f64),
            write_load: Mutex::new(WriteLoadMeter::new(now)),
            log_ages: Mutex::default(),
            frame_ages: Mutex::default(),
            is_segment_expired: AtomicBool::new(false),
            purges: Mutex::default(),
            purge_wait: Mutex::default(),
            scrub: Mutex::new(scrub),
            next_file_check_time: Mutex::new(now),
            file_check_count: AtomicUsize::new(0),
            has_vote: AtomicBool::new(true),
        }
    }
}

impl Database {
    pub(crate) fn run_flush(&self) -> Result<bool, StorageError> {
        let has_worked = self
            .run_with_reserve(
                || self.store.run_flush(),
                || self.store.has_pending_deletion(),
            )
            .inspect_err(|error| {
                self.background
                    .checkpoint
                    .send_modify(|status| status.error = Some(error.clone()));
            })?;
        if has_worked {
            self.update_checkpoint_status()?;
        }
        Ok(has_worked)
    }

    pub(crate) fn update_checkpoint_status(&self) -> Result<(), StorageError> {
        // Otherwise a slow thread could replace the status with that of an older checkpoint.
        let _guard = self.background.status_update.lock();
        let pin = self.read_checkpoint_pin()?;
        self.store.set_expiry_lsn(pin.commit_id_expiry_lsn);
        self.background.checkpoint.send_modify(|status| {
            status.lsn = status.lsn.max(pin.checkpoint.lsn);
            status.position_lsn = status.position_lsn.max(pin.position.lsn);
            status.replay_after_lsn = status.replay_after_lsn.max(pin.replay_after.lsn);
            status.first_purge_lsn = pin.first_purge_lsn;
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
        // An idle store keeps no spare files, and merges its garbage away.
        let is_disk_low = self.get_disk_level() > DiskLevel::Normal;
        self.store
            .set_write_load(if is_disk_low { WriteLoad::Idle } else { load });
        // On a full disk, compaction plans only the jobs that free space.
        self.run_with_reserve(|| self.store.run_compaction(), || true)
    }

    /// Tells whether this node is a voter, which keeps the filters of the commit ids in memory.
    pub fn set_has_vote(&self, has_vote: bool) {
        self.background.has_vote.store(has_vote, Relaxed);
    }

    pub(crate) fn run_id_maintenance(&self) -> Result<bool, StorageError> {
        // Only a synchronous voter is elected without an operator. With little memory, the reads of
        // another follower need the space more, and loading the tags takes about a second.
        let holds_filters = !self.is_follower()
            || (self.is_synchronous() && self.background.has_vote.load(Relaxed))
            || self.options.get_memory_plan().is_large();
        self.commit_ids.run_maintenance(holds_filters)
    }

    pub(crate) fn run_maintenance(&self) -> Result<bool, StorageError> {
        // A read only records the damage that it finds; this logs it.
        let marker_result =
            (self.store).persist_damage(|error| tracing::error!(%error, "stored data is damaged"));
        let plan = self.options.get_memory_plan();
        let index_bytes = self.commit_ids.get_reserved_bytes() + self.store.get_pinned_bytes();
        let size_factor = self.background.memtable_size_factor;
        (self.store).set_checkpoint_bytes(plan.get_memtable_bytes(index_bytes, size_factor));
        let required_after = self.background.checkpoint.borrow().replay_after_lsn;
        // A header that cannot be repaired must not stop the truncation that removes it.
        let damage_result = self.handle_log_damage(required_after);
        let retention_bytes: u64 =
            self.choose_retention_bytes(&mut self.background.log_ages.lock(), required_after);
        let age_result = self.limit_log_age(required_after);
        self.log.truncate(required_after, retention_bytes)?;
        if self.must_release_log() || self.store.lacks_merge_space() {
            self.log.remove_surplus_spares()?;
        }
        damage_result?;
        let space = self.choose_spare_space();
        // A merge can fill a low disk for a moment, which the log survives with its spare segments.
        let has_worked =
            self.get_disk_level() < DiskLevel::Critical && self.log.prepare_segment(space)?;
        (marker_result.and(self.advance_purges())).and(age_result.map(|it| it || has_worked))
    }

    /// Stops the database if a restart would not find its log. Other missing files are damage that
    /// loses no commit, and the node goes on reading those that it has open.
    pub(crate) fn verify_files_exist_if_due(&self) -> Result<(), StorageError> {
        let now = self.clock.get_monotonic_time();
        let mut next_check_time = self.background.next_file_check_time.lock();
        if now < *next_check_time {
            return Ok(());
        }
        *next_check_time = now + FILE_CHECK_INTERVAL;
        let required_after = self.background.checkpoint.borrow().replay_after_lsn;
        self.log
            .verify_files_exist(required_after)
            .inspect_err(|error| {
                if error.is_corruption() {
                    self.fail(error);
                }
            })?;
        self.recount_recent_repairs()?;
        let check_index = self.background.file_check_count.fetch_add(1, Relaxed);
        let stored_bytes = self.store.get_file_bytes() + self.log.get_retained_bytes();
        if check_index.is_multiple_of(1 + (stored_bytes / LISTED_BYTES_PER_CHECK) as usize) {
            self.log.verify_files_exist(0)?;
            self.store.verify_files_exist()?;
        }
        self.store.verify_file_lengths(check_index)
    }

    /// Returns the size and the capacity of the caches.
    pub fn get_cache_usage(&self) -> CacheUsage {
        self.store.get_cache_usage()
    }

    /// See [`Store::set_cache_bytes`](waybill_store::Store::set_cache_bytes).
    pub fn set_cache_bytes(&self, bytes: u64) {
        self.store.set_cache_bytes(bytes);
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
            let reports = &self.background.segment_reports;
            if !scrub.log_scrubber.is_in_pass() {
                reports.begin_pass();
            }
            let result = scrub.log_scrubber.run_step(LOG_SCRUB_STEP_BYTES);
            if matches!(result, Ok(true)) {
                reports.finish_pass(&self.log);
            }
            scrub.is_log_verified = match &result {
                Ok(is_complete) => *is_complete,
                // Recovery may need a later segment, whose damage must be found too.
                Err(error) if error.is_corruption() => scrub.log_scrubber.skip_segment(),
                Err(_) => true,
            };
            Some(if result? {
                0
            } else {
                scrub.log_scrubber.get_step_bytes() as u64
            })
        };
        if let Some(bytes) = verified_bytes {
            scrub.next_step_time = scrub
                .next_step_time
                .max(now.saturating_sub(MAX_SCRUB_DELAY))
                + Duration::from_secs_f64(bytes as f64 / self.get_scrub_bytes_per_second());
        } else {
            scrub.is_log_verified = false;
            scrub.next_step_time = now + self.options.scrub_interval;
            self.scrub_witness_and_manifest()?;
        }
        Ok(true)
    }

    pub(crate) fn get_scrub_bytes_per_second(&self) -> f64 {
        let stored_bytes = self.store.get_file_bytes() + self.log.get_retained_bytes();
        (stored_bytes as f64 / self.options.scrub_period.as_secs_f64())
            .max(MIN_SCRUB_BYTES_PER_SECOND)
    }

    /// Writes these files again from memory if they are damaged.
    fn scrub_witness_and_manifest(&self) -> Result<(), StorageError> {
        match self.log.verify_witness() {
            Ok(true) => {}
            Ok(false) | Err(StorageError::Corrupt { .. }) => {
                tracing::warn!("the witness file is damaged; writing it again");
                self.rewrite_witness()?;
                self.log.verify_witness()?;
            }
            Err(error) => return Err(error),
        }
        if !self.store.scrub_manifest()? {
            tracing::warn!("the manifest was damaged, and has been written again");
        }
        Ok(())
    }

    /// Keeps the error of `stage` until one of its steps succeeds. Returns `result`.
    pub(crate) fn record_background_result(
        &self,
        stage: Stage,
        result: Result<bool, StorageError>,
    ) -> Result<bool, StorageError> {
        // An idle step of these stages proves nothing: another thread may be repeating the failed
        // work, or its time has not come.
        let needs_work = matches!(stage, Stage::Flush | Stage::Compact | Stage::Scrub);
        match &result {
            Ok(false) if needs_work => {}
            Ok(_) => drop(self.background.errors.lock().remove(&stage)),
            Err(error) if error.is_corruption() => self.report_corruption(error.clone()),
            Err(error) => {
                tracing::error!(?stage, %error, "background step failed; it will be retried");
                self.record_quota_error(error);
                self.background.errors.lock().insert(stage, error.clone());
            }
        }
        result
    }
}
