//! The uptime that commits carry, and by which rows age and ids expire.
//!
//! An id must outlast every period in which its client cannot learn the outcome, so replay discounts
//! the long gaps between commits. Those cover a paused process or a partition from the clients. A stall,
//! as by a lost quorum or a hung disk, becomes such a gap because the sequencer waits for its end.

use std::time::Duration;

use waybill_wal::Lsn;

use crate::replay::CommitIdExpiry;

pub(super) struct UptimeClock {
    initial_uptime: Duration,
    start_time: Duration,
    /// Commits are stalled once `probe_lsn` has been unapplied for this long.
    stall_timeout: Duration,
    /// A recent commit, and the time at which it was sequenced.
    probe_lsn: Lsn,
    probe_time: Duration,
}

impl UptimeClock {
    /// Continues from `uptime`, the last value in the log.
    pub fn new(uptime: Duration, retention: Duration, now: Duration) -> Self {
        Self {
            initial_uptime: uptime,
            start_time: now,
            stall_timeout: retention / CommitIdExpiry::SAMPLE_COUNT as u32,
            probe_lsn: 0,
            probe_time: now,
        }
    }

    /// Returns whether no commit may be sequenced at `next_lsn` until `applied_lsn` advances.
    pub fn is_stalled(&self, now: Duration, applied_lsn: Lsn, next_lsn: Lsn) -> bool {
        self.is_probe_pending(applied_lsn, next_lsn) && now - self.probe_time > self.stall_timeout
    }

    /// Returns the uptime in milliseconds for the commits of a step whose first frame is `next_lsn`.
    pub fn advance_uptime(&mut self, now: Duration, applied_lsn: Lsn, next_lsn: Lsn) -> u64 {
        if !self.is_probe_pending(applied_lsn, next_lsn) {
            self.probe_lsn = next_lsn;
            self.probe_time = now;
        }
        self.get_uptime_ms(now)
    }

    pub fn get_uptime_ms(&self, time: Duration) -> u64 {
        self.get_uptime(time).as_millis() as u64
    }

    pub fn get_uptime(&self, time: Duration) -> Duration {
        self.initial_uptime + time.saturating_sub(self.start_time)
    }

    fn is_probe_pending(&self, applied_lsn: Lsn, next_lsn: Lsn) -> bool {
        // The probe equals `next_lsn` if no step has logged a frame since it was set.
        applied_lsn < self.probe_lsn && self.probe_lsn != next_lsn
    }
}
