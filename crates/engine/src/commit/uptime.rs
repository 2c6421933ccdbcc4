//! The uptime that commits carry, and by which their ids expire.
//!
//! An id must outlast every period in which its client cannot learn the outcome. This clock stops
//! while commits are stalled, as by a lost quorum or a hung disk. Replay discounts the long gaps
//! between commits, which cover a paused process or a partition from the clients.

use std::time::Duration;

use waybill_wal::Lsn;

use crate::replay::CommitIdExpiry;

pub(super) struct UptimeClock {
    uptime: Duration,
    last_step_time: Duration,
    /// The clock stops once `probe_lsn` has been unapplied for this long.
    stall_timeout: Duration,
    /// A recent commit, and the time at which it was sequenced.
    probe_lsn: Lsn,
    probe_time: Duration,
}

impl UptimeClock {
    /// Continues from `uptime`, the value in the last commit.
    pub fn new(uptime: Duration, retention: Duration, now: Duration) -> Self {
        Self {
            uptime,
            last_step_time: now,
            stall_timeout: retention / CommitIdExpiry::SAMPLE_COUNT as u32,
            probe_lsn: 0,
            probe_time: now,
        }
    }

    /// Returns the uptime in milliseconds for the commits of a step whose first frame is `next_lsn`.
    pub fn advance_uptime(&mut self, now: Duration, applied_lsn: Lsn, next_lsn: Lsn) -> u64 {
        // The probe equals `next_lsn` if no step has logged a frame since it was set.
        if applied_lsn >= self.probe_lsn || self.probe_lsn == next_lsn {
            self.probe_lsn = next_lsn;
            self.probe_time = now;
        }
        let end_time = now.min(self.probe_time + self.stall_timeout);
        self.uptime += end_time.saturating_sub(self.last_step_time);
        self.last_step_time = now;
        self.uptime.as_millis() as u64
    }
}
