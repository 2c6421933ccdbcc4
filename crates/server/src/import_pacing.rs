//! Slows imports to what the followers' links and the commits beside them can bear.
//!
//! A primary can log an import faster than a link carries it. The excess would queue in front of
//! every later commit, and appear as seconds of lag. So parts wait while a direct or cascaded
//! follower has a backlog.
//!
//! An import also needs cores: to be parsed, staged, spilled and sent. How many are spare depends on
//! the machine and on the share of cold commits, so the rate follows the latency of the commits, as
//! a congestion window follows losses. See `journal/scaling.md`.
//!
//! Commits never wait, and neither rule can stop an import.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use waybill_replication::Node;

use crate::counters::Totals;

/// The unsent log, along the path to any follower, that makes parts wait.
const PACING_BACKLOG_BYTES: u64 = 3 << 20;
/// No connection's import is slowed below this rate.
const MIN_CONNECTION_BYTES_PER_SECOND: f64 = 4e6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A longer sample spans a pause between imports, and says nothing about their effect.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// Fewer commits do not limit imports.
const MIN_COMMITS_PER_SECOND: f64 = 4000.0;
/// A sample is slow if over 1% of its commits take longer than this.
const TARGET_P99: Duration = Duration::from_micros(7500);
/// With these factors, the rate is stable when one sample in eight is slow.
const INCREASE_FACTOR: f64 = 1.1;
const DECREASE_FACTOR: f64 = 0.5;
/// Bounds on the rate of all imports together.
const MIN_BYTES_PER_SECOND: f64 = 16e6;
const INITIAL_BYTES_PER_SECOND: f64 = 48e6;
const MAX_BYTES_PER_SECOND: f64 = 256e6;
/// The unused time that parts may make up for. The timer can be late by this much.
const MAX_BURST: Duration = Duration::from_millis(2);

pub struct ImportPacer {
    controller: Mutex<RateController>,
}

impl ImportPacer {
    pub fn new() -> Self {
        Self {
            controller: Mutex::new(RateController::new(Instant::now())),
        }
    }

    /// Waits until a part of `part_bytes` may be logged.
    pub async fn wait_for_admission(&self, node: &Node, part_bytes: usize) {
        let try_admit = || {
            let (mut controller, now) = (self.controller.lock(), Instant::now());
            controller.adjust_rate(now, CommitCounts::collect);
            controller.try_admit(part_bytes, now)
        };
        let is_admitted = || node.get_backlog_bytes() < PACING_BACKLOG_BYTES && try_admit();
        wait_until(is_admitted, part_bytes).await
    }
}

async fn wait_until(mut is_admitted: impl FnMut() -> bool, part_bytes: usize) {
    let max_delay = Duration::from_secs_f64(part_bytes as f64 / MIN_CONNECTION_BYTES_PER_SECOND);
    let deadline = Instant::now() + max_delay;
    while !is_admitted() && Instant::now() + POLL_INTERVAL <= deadline {
        sleep(POLL_INTERVAL).await;
    }
}

/// The commits since the start of the process.
#[derive(Clone, Copy, Default)]
struct CommitCounts {
    total_count: u64,
    /// Those that took longer than `TARGET_P99`.
    slow_count: u64,
}

impl CommitCounts {
    fn collect() -> Self {
        let totals = Totals::collect();
        Self {
            total_count: totals.get_commit_count(),
            slow_count: totals.count_commits_above(TARGET_P99),
        }
    }
}

struct RateController {
    /// `None` while commits are too rare to limit imports.
    bytes_per_second: Option<f64>,
    next_part_time: Instant,
    sample_start_time: Instant,
    sample_start_counts: CommitCounts,
}

impl RateController {
    fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            next_part_time: now,
            sample_start_time: now,
            sample_start_counts: CommitCounts::default(),
        }
    }

    /// Ends the current sample if it is due.
    fn adjust_rate(&mut self, now: Instant, collect_counts: impl FnOnce() -> CommitCounts) {
        let duration = now - self.sample_start_time;
        if duration < SAMPLE_INTERVAL {
            return;
        }
        let counts = collect_counts();
        let total_count = counts.total_count - self.sample_start_counts.total_count;
        let slow_count = counts.slow_count - self.sample_start_counts.slow_count;
        (self.sample_start_time, self.sample_start_counts) = (now, counts);

        let is_slow = slow_count * 100 > total_count;
        let is_rare = (total_count as f64) < MIN_COMMITS_PER_SECOND * duration.as_secs_f64();
        let current_rate = (self.bytes_per_second).filter(|_| duration <= MAX_SAMPLE_DURATION);
        let rate = match current_rate {
            None if is_rare => None,
            None => Some(INITIAL_BYTES_PER_SECOND),
            // A stall also makes commits rare, so the limit ends only once it has reached its bound.
            Some(MAX_BYTES_PER_SECOND..) if is_rare => None,
            Some(rate) if is_slow && !is_rare => Some(rate * DECREASE_FACTOR),
            Some(rate) => Some(rate * INCREASE_FACTOR),
        };
        self.bytes_per_second =
            rate.map(|rate| rate.clamp(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND));
    }

    /// Returns whether a part may be logged now, and if so counts it.
    fn try_admit(&mut self, part_bytes: usize, now: Instant) -> bool {
        let Some(rate) = self.bytes_per_second else {
            return true;
        };
        if now < self.next_part_time {
            return false;
        }
        self.next_part_time = self.next_part_time.max(now - MAX_BURST)
            + Duration::from_secs_f64(part_bytes as f64 / rate);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 1,000 MB/s of parts beside commits, for one second per call.
    struct Scenario {
        controller: RateController,
        now: Instant,
        counts: CommitCounts,
    }

    impl Scenario {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                controller: RateController::new(now),
                now,
                counts: CommitCounts::default(),
            }
        }

        /// Returns the admitted megabytes. The counts are those of each millisecond.
        fn run_second(&mut self, total_count: u64, slow_count: u64) -> usize {
            let mut admitted_count = 0;
            for _ in 0..1000 {
                self.now += Duration::from_millis(1);
                self.counts.total_count += total_count;
                self.counts.slow_count += slow_count;
                self.controller.adjust_rate(self.now, || self.counts);
                let parts = (0..10).filter(|_| self.controller.try_admit(100_000, self.now));
                admitted_count += parts.count();
            }
            (admitted_count + 5) / 10
        }

        fn measure_steady_rate(&mut self, total_count: u64, slow_count: u64) -> usize {
            self.run_second(total_count, slow_count);
            self.run_second(total_count, slow_count)
        }
    }

    #[test]
    fn rate_follows_the_latency_of_frequent_commits_within_its_bounds() {
        let mut scenario = Scenario::new();
        assert_eq!(scenario.measure_steady_rate(1, 1), 1000);
        assert_eq!(scenario.measure_steady_rate(100, 2), 16);
        assert_eq!(scenario.measure_steady_rate(100, 1), 256);
        assert_eq!(scenario.measure_steady_rate(100, 2), 16);
        assert_eq!(scenario.measure_steady_rate(1, 1), 1000);
    }

    #[test]
    fn import_after_a_pause_starts_at_the_initial_rate() {
        let mut scenario = Scenario::new();
        scenario.measure_steady_rate(100, 0);
        scenario.counts.total_count += 1_000_000;
        let now = scenario.now + Duration::from_secs(10);
        scenario.controller.adjust_rate(now, || scenario.counts);
        let rate = scenario.controller.bytes_per_second;
        assert_eq!(rate, Some(INITIAL_BYTES_PER_SECOND));
    }

    #[tokio::test]
    async fn part_that_is_never_admitted_waits_for_a_bounded_time() {
        let mut poll_count = 0;
        let is_admitted = || {
            poll_count += 1;
            false
        };
        wait_until(is_admitted, 80_000).await;
        assert!(poll_count <= 21, "poll_count={poll_count}");
    }
}
