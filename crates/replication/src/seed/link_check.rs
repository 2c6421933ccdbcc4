//! Notices that a seed cannot advance, because the log grows faster than it arrives.
//!
//! The upstream sends files only while no frames are waiting. The first attempt runs until the
//! upstream truncates those frames, so it outlasts any burst that the retention covers. Later
//! attempts of that seed end early.

use std::time::Duration;

/// An attempt is judged by the growth of its backlog during this time.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct LinkCheck {
    /// The time and the backlog at the first heartbeat since the last offer or file chunk.
    baseline: Option<(Duration, u64)>,
    has_backlog_grown: bool,
    ends_attempts_early: bool,
}

impl LinkCheck {
    /// Returns the check of the next attempt. `has_lost_frames` means that the upstream no longer
    /// continues the received ones.
    pub fn restart_check(&self, has_lost_frames: bool) -> Self {
        Self {
            ends_attempts_early: self.ends_attempts_early
                || (has_lost_frames && self.has_backlog_grown),
            ..Self::default()
        }
    }

    /// Records a part of a file, which shows that no frames were waiting.
    pub fn record_chunk(&mut self) {
        (self.baseline, self.has_backlog_grown) = (None, false);
    }

    /// Takes the number of frames that the upstream has yet to send. Fails if the attempt must end.
    pub fn check_backlog(&mut self, now: Duration, frame_count: u64) -> Result<(), String> {
        let (start_time, initial_count) = *self.baseline.get_or_insert((now, frame_count));
        self.has_backlog_grown = frame_count > initial_count;
        let elapsed = now - start_time;
        if self.ends_attempts_early && self.has_backlog_grown && elapsed >= MEASUREMENT_DURATION {
            return Err(format!(
                "the re-seed is paused, because the log grows faster than this follower receives \
                 it: the backlog rose from {initial_count} to {frame_count} frames in {elapsed:.0?}"
            ));
        }
        Ok(())
    }
}
