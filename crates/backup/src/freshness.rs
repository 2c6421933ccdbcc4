//! Judges from its heartbeats whether a node has the commits that the primary acknowledges.
//!
//! A mark states that no primary had acknowledged a later frame at its time. A node that is cut off
//! or deposed gets no new marks, and one that falls behind does not reach them.

use std::time::Duration;

use waybill_replication::protocol::{Heartbeat, Mark, Timestamp};
use waybill_wal::Lsn;

/// A node that reaches no new mark for this long is stale.
pub const STALE_TIMEOUT: Duration = Duration::from_secs(5);
/// A node sends no heartbeat while the backup is not reading, which is no fault of the node.
const MAX_HEARTBEAT_GAP_US: i64 = 1_000_000;

/// The state of one connection.
#[derive(Debug, Default)]
pub struct Freshness {
    /// The first mark that the node has reached and that is later than the connection's start.
    first_reached_lsn: Option<Lsn>,
    reached_time_us: i64,
    pending: Option<Mark>,
    last_heartbeat_time: Option<Timestamp>,
    /// The time on the node's clock since it last reached a mark.
    stale_time: Duration,
}

impl Freshness {
    /// Returns whether the node has reached a new mark.
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) -> bool {
        let previous_time = self.last_heartbeat_time.replace(heartbeat.sent_at);
        let gap_us = previous_time.map_or(0, |time| heartbeat.sent_at.0.saturating_sub(time.0));
        self.stale_time += Duration::from_micros(gap_us.clamp(0, MAX_HEARTBEAT_GAP_US) as u64);
        let new_mark = (heartbeat.mark).filter(|mark| mark.time.0 > self.reached_time_us);
        self.pending = self.pending.or(new_mark);
        let Some(mark) = (self.pending).take_if(|mark| mark.lsn <= heartbeat.quorum_lsn) else {
            return false;
        };
        self.first_reached_lsn.get_or_insert(mark.lsn);
        self.reached_time_us = mark.time.0;
        self.stale_time = Duration::ZERO;
        true
    }

    /// Returns an LSN that no commit exceeds which was acknowledged before the connection's start.
    pub fn get_required_lsn(&self) -> Option<Lsn> {
        self.first_reached_lsn
    }

    pub fn is_stale(&self) -> bool {
        self.stale_time >= STALE_TIMEOUT
    }
}
