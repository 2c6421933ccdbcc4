//! Pure functions from measurements to delays. All tuning values of the pipeline's timing are here.

use std::time::Duration;

/// A step that sequences at most this much into an empty pipeline is carried through by its thread,
/// because waking a thread on an idle core takes a third as long as a sync.
pub const MAX_INLINE_BYTES: u64 = 1536;
/// The replay of a group this large starts before its write. That of a smaller one starts after it,
/// and ends within the write of the witness.
pub const MIN_EARLY_REPLAY_BYTES: usize = 16 << 10;
/// The sequencer packs waiting frames once they fill this many plain groups, which is 32 KiB by
/// default. That takes about as long as the poll interval, which it replaces.
pub const MIN_PACKING_STEP_GROUP_COUNT: usize = 8;
/// Bounds the time for which packing delays the next step of the sequencer.
pub const MAX_PACKING_STEP_BYTES: usize = 64 << 10;
/// While a group is being written, the sequencer polls at this interval. Being woken by every
/// submission would cost the connections more than the sequencing does.
const SEQUENCER_POLL_INTERVAL: Duration = Duration::from_micros(100);
/// The rate to which a primary is slowed at a pressure of 0.8. It falls to zero as that nears 1.
const THROTTLED_BYTES_PER_SECOND: f64 = 30e6;
const MAX_THROTTLE_SECONDS: f64 = 0.5;
/// The end of a flush lowers the pressure at once, and a throttled sequencer must notice that.
const THROTTLE_CHECK_INTERVAL: Duration = Duration::from_millis(1);
/// The time between a follower's groups while no reader waits for one. Each takes six requests from
/// a device that may be shared.
pub const FOLLOWER_GROUP_INTERVAL: Duration = Duration::from_millis(20);

/// Returns by how many bytes of log the replies may precede replay, which reads on the primary then
/// wait for. A store `pressure` at which the sequencer slows down may soon stop replay.
pub fn get_max_reply_lead_bytes(pressure: f64) -> u64 {
    if pressure < 0.5 { 1 << 20 } else { 0 }
}

/// Returns the pause after a sequencer step. While groups overlap, each step becomes one, so the
/// pause spaces them by `group_interval`.
pub fn get_sequencer_delay(has_backlog: bool, group_interval: Option<Duration>) -> Duration {
    match has_backlog {
        true => Duration::ZERO,
        false => group_interval.unwrap_or(SEQUENCER_POLL_INTERVAL),
    }
}

/// Returns how long to sleep before the next call, `elapsed` after a sequencer step that logged
/// `logged_bytes`, or `None` if the next step may begin. From a store `pressure` of 0.5, this slows
/// admission, so that writes never hit a full stop.
pub fn get_throttle_pause(logged_bytes: u64, pressure: f64, elapsed: Duration) -> Option<Duration> {
    let excess = (2.0 * pressure - 1.0).clamp(0.0, 1.0);
    let slowdown = excess.powi(2) / (1.0 - excess).max(f64::EPSILON);
    let delay_seconds = slowdown * logged_bytes as f64 / THROTTLED_BYTES_PER_SECOND;
    let delay = Duration::from_secs_f64(delay_seconds.min(MAX_THROTTLE_SECONDS));
    (delay > elapsed).then(|| (delay - elapsed).min(THROTTLE_CHECK_INTERVAL))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the microseconds for which a step of 300 kB is throttled.
    fn measure_throttle(get_pressure: impl Fn(Duration) -> f64) -> u128 {
        let mut elapsed = Duration::ZERO;
        while let Some(pause) = get_throttle_pause(300_000, get_pressure(elapsed), elapsed) {
            elapsed += pause;
        }
        elapsed.as_micros()
    }

    #[test]
    fn sequencer_slows_with_the_pressure() {
        for (pressure, expected_us) in [(0.0, 0), (0.5, 0), (0.75, 5000), (1.0, 500_000)] {
            assert_eq!(measure_throttle(|_| pressure), expected_us, "{pressure}");
        }
    }

    #[test]
    fn throttle_ends_when_the_pressure_falls() {
        let get_pressure = |elapsed: Duration| f64::from(elapsed.as_millis() < 7);
        assert_eq!(measure_throttle(get_pressure), 7000);
    }

    #[test]
    fn sequencer_polls_unless_it_has_a_backlog() {
        assert_eq!(get_sequencer_delay(true, None), Duration::ZERO);
        assert_eq!(get_sequencer_delay(false, None).as_micros(), 100);
    }
}
