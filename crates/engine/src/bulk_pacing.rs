//! Chooses how fast a node issues bulk I/O: as evenly as its load allows, because each request that
//! is queued on the device delays the log's syncs, and many devices sustain far less than a burst.
//! `journal/even-bulk-writes.md` and `journal/sustained-writes.md` have the measurements.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_vfs::BulkPace;
use waybill_wal::{Lsn, SpareSpace};

use crate::{Database, DiskLevel};

/// The time constant of the measured rates.
const AVERAGING_SECONDS: f64 = 3.0;
/// Below this insert rate, a flush is so rare that it may as well end early.
const MIN_LIMITED_BYTES_PER_SECOND: f64 = 1e6;
/// Flushes get this multiple of the rate that they need, and so end before the next one is due. Each
/// running merge gets as much, because each level of merges rewrites the flushed bytes once.
const RATE_MARGIN_FACTOR: f64 = 1.25;
/// The rows of imports add the rate that would flush them in this time. They would otherwise delay the
/// next checkpoint until its backlog lifts the limit, on all nodes at once.
const IMPORT_FLUSH_SECONDS: f64 = 20.0;
/// Unfinished work adds the rate that would end it in this time. The merges and removals that follow a
/// large import or deletion would otherwise take hours beside a light load.
const UNFINISHED_WORK_SECONDS: f64 = 120.0;
/// Above this insert rate, a second write of the log costs a sync more than its file system metadata,
/// and recycled segments replace new ones within minutes.
const MAX_ZERO_FILLING_INSERT_RATE: f64 = 16e6;
/// Only an import makes the log exceed this rate while the inserts stay below theirs.
const MAX_ZERO_FILLING_LOG_RATE: f64 = 32e6;
/// From this pressure on, bulk requests no longer take turns. On a saturated device, one request at
/// a time is too slow even without idle time.
pub const UNPACED_PRESSURE: f64 = 0.25;
/// Bulk I/O speeds up once a restart would replay more than this many checkpoint intervals, and has
/// no pauses one interval later.
const REGULAR_REPLAY_FRACTION: f64 = 1.25;

/// The exponentially weighted rate of the increases of a counter.
#[derive(Clone, Copy, Default)]
struct RateMeter {
    last_sample: Option<(Duration, u64)>,
    bytes_per_second: f64,
}

impl RateMeter {
    fn add_sample(&mut self, time: Duration, total_bytes: u64) {
        if let Some((last_time, last_bytes)) = self.last_sample.replace((time, total_bytes)) {
            self.bytes_per_second *= (-(time - last_time).as_secs_f64() / AVERAGING_SECONDS).exp();
            self.bytes_per_second +=
                total_bytes.saturating_sub(last_bytes) as f64 / AVERAGING_SECONDS;
        }
    }
}

/// The state of the pacing.
#[derive(Default)]
pub(crate) struct BulkPacing {
    /// Without imports, whose rows should not be flushed faster while their log also loads the disk.
    inserts: Mutex<RateMeter>,
    log_writes: Mutex<RateMeter>,
    /// Cold scans waste this much of the disk until their runs are merged.
    paid_merges: Mutex<RateMeter>,
    /// Somebody waits for a checkpoint with at least this LSN.
    awaited_checkpoint_lsn: AtomicU64,
}

impl BulkPacing {
    /// Lifts the rate limit until a checkpoint covers `lsn`.
    pub fn await_checkpoint(&self, lsn: Lsn) {
        self.awaited_checkpoint_lsn.fetch_max(lsn, Relaxed);
    }
}

/// The measurements from which the pace follows.
#[derive(Clone, Copy, Default)]
struct Demand {
    /// The rate that keeps up with the load, or `None` if the work should end as early as it can.
    regular_bytes_per_second: Option<f64>,
    /// The checkpoint intervals that a restart would replay.
    replay_fraction: f64,
    pressure: f64,
}

impl Demand {
    /// Returns `None` if bulk requests must not be paced.
    fn choose_pace(self) -> Option<BulkPace> {
        let urgency = (self.replay_fraction - REGULAR_REPLAY_FRACTION)
            .max(self.pressure / UNPACED_PRESSURE)
            .min(1.0);
        (self.pressure < UNPACED_PRESSURE).then(|| BulkPace {
            idle_ratio: 1.0 - urgency,
            max_bytes_per_second: (self.regular_bytes_per_second)
                .map_or(f64::INFINITY, |rate| rate / (1.0 - urgency)),
        })
    }
}

impl Database {
    /// Measures the load, and returns the pace of bulk requests beside an active log.
    pub(crate) fn update_bulk_pace(&self) -> Option<BulkPace> {
        let (pacing, now) = (&self.background.pacing, self.clock.get_monotonic_time());
        (pacing.inserts.lock()).add_sample(now, self.store.get_inserted_bytes());
        (pacing.log_writes.lock()).add_sample(now, self.log.get_written_bytes());
        (pacing.paid_merges.lock()).add_sample(now, self.store.get_paid_merge_bytes());
        let checkpoint_lsn = self.get_checkpoint_lsn();
        let insert_rate = pacing.inserts.lock().bytes_per_second;
        let is_limited = insert_rate >= MIN_LIMITED_BYTES_PER_SECOND
            && pacing.awaited_checkpoint_lsn.load(Relaxed) <= checkpoint_lsn
            && self.get_disk_level() == DiskLevel::Normal;
        let zero_filling_rate = match self.choose_spare_space() {
            SpareSpace::ZeroFilled => pacing.log_writes.lock().bytes_per_second,
            SpareSpace::Allocated => 0.0,
        };
        let demand = Demand {
            regular_bytes_per_second: is_limited.then(|| {
                self.estimate_table_write_rate(insert_rate)
                    + zero_filling_rate
                    + pacing.paid_merges.lock().bytes_per_second
                    + self.get_scrub_bytes_per_second()
            }),
            replay_fraction: self.log.get_frame_bytes_after(checkpoint_lsn) as f64
                / self.options.checkpoint_interval_bytes as f64,
            pressure: self.store.get_pressure(),
        };
        demand.choose_pace()
    }

    /// Returns the bytes per second that keep flushes and merges on time.
    fn estimate_table_write_rate(&self, insert_rate: f64) -> f64 {
        let factor = RATE_MARGIN_FACTOR * (1 + self.store.count_running_merges()) as f64;
        factor * insert_rate * self.store.estimate_flush_ratio()
            + self.store.get_queued_staged_bytes() as f64 / IMPORT_FLUSH_SECONDS
            + self.store.get_unfinished_work_bytes() as f64 / UNFINISHED_WORK_SECONDS
    }

    /// Only a node whose syncs delay replies, and whose disk has room, writes a new segment twice.
    pub(crate) fn choose_spare_space(&self) -> SpareSpace {
        let pacing = &self.background.pacing;
        let has_room = pacing.inserts.lock().bytes_per_second <= MAX_ZERO_FILLING_INSERT_RATE
            && pacing.log_writes.lock().bytes_per_second <= MAX_ZERO_FILLING_LOG_RATE;
        match self.is_sync_awaited() && has_room {
            true => SpareSpace::ZeroFilled,
            false => SpareSpace::Allocated,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_requests_speed_up_with_a_backlog() {
        let choose_pace = |regular_bytes_per_second, replay_fraction, pressure| {
            let demand = Demand {
                regular_bytes_per_second,
                replay_fraction,
                pressure,
            };
            (demand.choose_pace()).map(|pace| (pace.idle_ratio, pace.max_bytes_per_second))
        };
        assert_eq!(choose_pace(Some(5e7), 1.0, 0.0), Some((1.0, 5e7)));
        assert_eq!(choose_pace(None, 1.0, 0.0), Some((1.0, f64::INFINITY)));
        assert_eq!(choose_pace(Some(5e7), 1.75, 0.0), Some((0.5, 1e8)));
        assert_eq!(choose_pace(Some(5e7), 1.0, 0.1875), Some((0.25, 2e8)));
        assert_eq!(choose_pace(Some(5e7), 9.0, 0.0), Some((0.0, f64::INFINITY)));
        assert_eq!(choose_pace(Some(5e7), 1.0, 0.25), None);
    }

    #[test]
    fn rate_meter_follows_the_counter_and_decays() {
        let mut meter = RateMeter::default();
        for step in 0..1000 {
            meter.add_sample(Duration::from_millis(20 * step), 77 + 1_000_000 * step);
        }
        assert!((49e6..51e6).contains(&meter.bytes_per_second));
        meter.add_sample(Duration::from_secs(40), 77 + 999_000_000);
        assert!(meter.bytes_per_second < 1e5);
    }
}
