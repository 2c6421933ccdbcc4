//! Decides how long a voter waits for a silent primary. Performs no I/O.

use std::time::Duration;

use crate::ReplicationTimings;

/// Under a CPU quota, the longest pause of a minute was three times the usual one.
const PAUSE_FACTOR: u32 = 3;

/// The longest recent pause between two heartbeats of one stream.
#[derive(Default)]
pub(super) struct SilenceTimer {
    last_heartbeat_at: Option<Duration>,
    longest_pause: Duration,
    /// When `longest_pause` stops counting.
    expires_at: Duration,
}

impl SilenceTimer {
    pub fn record_heartbeat(&mut self, now: Duration, timings: &ReplicationTimings) {
        let pause = now - self.last_heartbeat_at.replace(now).unwrap_or(now);
        if pause >= self.longest_pause || now >= self.expires_at {
            self.longest_pause = pause;
        }
        // Similar pauses show that the cause remains.
        if PAUSE_FACTOR * pause > timings.get_silence_timeout() || now >= self.expires_at {
            self.expires_at = now + timings.get_replacement_timeout();
        }
    }

    /// Returns the timeout, which is longer after the primary or this node has paused and resumed.
    pub fn get_timeout(&self, timings: &ReplicationTimings) -> Duration {
        (PAUSE_FACTOR * self.longest_pause)
            .min(2 * timings.election_timeout)
            .max(timings.get_silence_timeout())
    }
}
