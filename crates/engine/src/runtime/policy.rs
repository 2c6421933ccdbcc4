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
/// The time between a follower's groups while no reader waits for one. Each takes six requests from
/// a device that may be shared.
pub const FOLLOWER_GROUP_INTERVAL: Duration = Duration::from_millis(20);

/// Returns by how many bytes of log the replies may precede replay, which reads on the primary then
/// wait for. A store `pressure` at which the sequencer slows down may soon stop replay.
pub fn get_max_reply_lead_bytes(pressure: f64) -> u64 {
    if pressure < 0.5 { 1 << 20 } else { 0 }
}

/// Returns the pause after a sequencer step that logged `appended_bytes`. From a store `pressure`
/// of 0.5, it slows admission, so that writes never hit a full stop. While groups overlap, each step
/// becomes one, so the pause spaces them by `group_interval`.
pub fn get_sequencer_delay(
    appended_bytes: u64,
    pressure: f64,
    has_backlog: bool,
    group_interval: Option<Duration>,
) -> Duration {
    let excess = (2.0 * pressure - 1.0).clamp(0.0, 1.0);
    let slowdown = excess.powi(2) / (1.0 - excess).max(f64::EPSILON);
    let delay_seconds = slowdown * appended_bytes as f64 / THROTTLED_BYTES_PER_SECOND;
    let delay = Duration::from_secs_f64(delay_seconds.min(MAX_THROTTLE_SECONDS));
    if has_backlog {
        delay
    } else {
        delay.max(group_interval.unwrap_or(SEQUENCER_POLL_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequencer_slows_with_the_pressure() {
        for (pressure, has_backlog, expected_us) in [
            (0.0, true, 0),
            (0.5, false, 100),
            (0.75, true, 5000),
            (1.0, true, 500_000),
        ] {
            let delay = get_sequencer_delay(300_000, pressure, has_backlog, None);
            assert_eq!(delay.as_micros(), expected_us, "pressure={pressure}");
        }
    }
}
