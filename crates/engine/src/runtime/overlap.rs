//! Decides whether a group may be written while earlier ones are in flight.
//!
//! With one group at a time, a commit waits for half of the previous write, its own, and its witness.
//! A network disk takes as long for several concurrent writes as for one, so starting them at even
//! intervals removes most of the first wait. A local disk serves them in turn, and a disk at its IOPS
//! limit slows all of them. So both modes are measured, and the one with the lower latency is used.

use std::time::Duration;

use waybill_wal::MAX_WRITES_IN_FLIGHT;

/// On a disk that can be faster, overlapping saves less than its wake-ups and requests cost.
const MIN_SLOW_WRITE_TIME: Duration = Duration::from_micros(600);
/// The mode is chosen again after this many groups.
const WINDOW_LENGTH: usize = 32;
/// One window in this many measures the mode that was last found to be worse. A serial window lasts
/// four times as long as an overlapped one. Either probe thus delays under 1% of the commits.
const OVERLAPPED_PROBE_PERIOD: u32 = 64;
const SERIAL_PROBE_PERIOD: u32 = 512;
/// The latency of a commit is about 2.6 write times without overlap, and 2.15 with it.
const MAX_OVERLAPPED_TIME_RATIO: f64 = 1.2;

#[derive(Debug, Default)]
pub struct OverlapPolicy {
    /// The write times of the current window.
    write_times: Vec<Duration>,
    window_count: u32,
    /// The median write time of the last window of each mode.
    serial_time: Duration,
    overlapped_time: Duration,
    /// The median write time of the last window.
    latest_time: Duration,
    is_disk_slow: bool,
    is_overlapping: bool,
}

impl OverlapPolicy {
    /// Returns whether even the fastest group of the last window was slow.
    pub fn is_disk_slow(&self) -> bool {
        self.is_disk_slow
    }

    /// Returns the time between the starts of groups, or `None` if they must not overlap.
    pub fn get_group_interval(&self) -> Option<Duration> {
        // `serial_time` can be from a slowdown that has ended.
        let interval = self.serial_time.min(self.latest_time) / MAX_WRITES_IN_FLIGHT as u32;
        self.is_overlapping.then_some(interval)
    }

    /// Records how long a group that a reply waits for took to write and sync. Returns whether a
    /// window of overlapping groups begins.
    pub fn record_group(&mut self, write_time: Duration) -> bool {
        self.write_times.push(write_time);
        if self.write_times.len() < WINDOW_LENGTH {
            return false;
        }
        self.write_times.sort_unstable();
        let (min_time, median_time) = (self.write_times[0], self.write_times[WINDOW_LENGTH / 2]);
        self.write_times.clear();
        self.window_count += 1;
        self.latest_time = median_time;
        self.is_disk_slow = min_time >= MIN_SLOW_WRITE_TIME;
        if self.is_overlapping {
            self.overlapped_time = median_time;
        } else {
            self.serial_time = median_time;
        }
        let is_overlap_better =
            self.overlapped_time <= self.serial_time.mul_f64(MAX_OVERLAPPED_TIME_RATIO);
        let is_probe = self.window_count.is_multiple_of(if is_overlap_better {
            SERIAL_PROBE_PERIOD
        } else {
            OVERLAPPED_PROBE_PERIOD
        });
        self.is_overlapping = self.is_disk_slow && is_overlap_better != is_probe;
        self.is_overlapping
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the percentage of overlapped groups on a disk with these write times in microseconds.
    fn measure_overlap(policy: &mut OverlapPolicy, serial_us: u64, overlapped_us: u64) -> usize {
        let group_count = 20 * WINDOW_LENGTH * SERIAL_PROBE_PERIOD as usize;
        let is_overlapped = |index: &usize| {
            let is_overlapped = policy.get_group_interval().is_some();
            let time_us = if is_overlapped {
                overlapped_us
            } else {
                serial_us
            };
            let stall_us = if index % 50 < 4 { 100_000 } else { 0 };
            policy.record_group(Duration::from_micros(time_us + stall_us));
            is_overlapped
        };
        (0..group_count).filter(is_overlapped).count() * 100 / group_count
    }

    #[test]
    fn groups_overlap_only_while_that_lowers_the_latency() {
        let mut policy = OverlapPolicy::default();
        for (serial_us, overlapped_us, expected_percent) in [
            (200, 200, 0..=0),
            (4000, 4200, 90..=99),
            (1000, 2700, 0..=10),
            (1000, 1000, 90..=99),
            (300, 300, 0..=0),
        ] {
            let percent = measure_overlap(&mut policy, serial_us, overlapped_us);
            assert!(
                expected_percent.contains(&percent),
                "{serial_us}, {overlapped_us}: {percent}"
            );
        }
    }

    #[test]
    fn group_interval_shrinks_one_window_after_the_disk_recovers() {
        let mut policy = OverlapPolicy::default();
        for (write_ms, expected_interval_ms) in [(200, 50), (4, 1)] {
            for _ in 0..WINDOW_LENGTH {
                policy.record_group(Duration::from_millis(write_ms));
            }
            let expected = Duration::from_millis(expected_interval_ms);
            assert_eq!(policy.get_group_interval(), Some(expected));
        }
    }
}
