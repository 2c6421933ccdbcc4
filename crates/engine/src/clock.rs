//! The source of time, which a simulator replaces.

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// Provides the current time.
pub trait Clock: Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases.
    fn get_monotonic_time(&self) -> Duration;

    /// Returns the wall time, which can step in both directions.
    fn get_unix_time(&self) -> Duration;

    /// Returns a monotonic time at or after the last pause that the monotonic clock may have
    /// omitted, as in a paused virtual machine. The age of an earlier time is unknown.
    fn get_last_pause_time(&self) -> Option<Duration> {
        None
    }
}

/// The clocks of the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    /// Uses `CLOCK_BOOTTIME`, which unlike `CLOCK_MONOTONIC` advances during a suspend.
    fn get_monotonic_time(&self) -> Duration {
        static ORIGIN: LazyLock<Duration> = LazyLock::new(get_boot_time);
        let origin = *ORIGIN;
        get_boot_time() - origin
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
    }

    fn get_last_pause_time(&self) -> Option<Duration> {
        static DETECTOR: LazyLock<Mutex<PauseDetector>> = LazyLock::new(Mutex::default);
        let before = self.get_monotonic_time();
        let unix_time = self.get_unix_time();
        let after = self.get_monotonic_time();
        DETECTOR.lock().add_sample(before, unix_time, after)
    }
}

fn get_boot_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the boot time is not negative")
}

/// Notices when the wall clock gains on the monotonic one. NTP slews both alike, so the cause is a
/// pause of the monotonic clock or a step of the wall clock, and the two look the same.
#[derive(Default)]
struct PauseDetector {
    /// An upper bound of the wall time minus the monotonic time, since the last pause.
    max_offset: Option<Duration>,
    last_pause_time: Option<Duration>,
}

impl PauseDetector {
    /// Covers the resolution of the clocks.
    const TOLERANCE: Duration = Duration::from_millis(1);

    /// Takes a wall time that was read between the monotonic times `before` and `after`.
    fn add_sample(
        &mut self,
        before: Duration,
        unix_time: Duration,
        after: Duration,
    ) -> Option<Duration> {
        let upper_bound = unix_time.saturating_sub(before);
        let max_offset = self.max_offset.get_or_insert(upper_bound);
        if unix_time.saturating_sub(after) > *max_offset + Self::TOLERANCE {
            *max_offset = upper_bound;
            self.last_pause_time = self.last_pause_time.max(Some(after));
        }
        *max_offset = upper_bound.min(*max_offset);
        self.last_pause_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gain_of_the_wall_clock_is_a_pause() {
        let mut detector = PauseDetector::default();
        let mut add_sample = |before_s, unix_time_s, after_s| {
            let [before, unix_time, after] =
                [before_s, unix_time_s, after_s].map(Duration::from_secs);
            (detector.add_sample(before, unix_time, after)).map(|time| time.as_secs())
        };
        assert_eq!(add_sample(0, 1000, 0), None);
        // The thread was preempted between its reads.
        assert_eq!(add_sample(1, 1005, 5), None);
        assert_eq!(add_sample(6, 1006, 9), None);
        assert_eq!(add_sample(10, 1015, 10), Some(10));
        assert_eq!(add_sample(11, 1016, 11), Some(10));
        // A step backwards does not hide a later, shorter pause.
        assert_eq!(add_sample(12, 500, 12), Some(10));
        assert_eq!(add_sample(13, 503, 13), Some(13));
    }
}
