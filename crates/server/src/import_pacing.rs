//! Slows imports to what the followers' links and the commits beside them can bear.
//!
//! A primary can log an import faster than a link carries it. The excess would queue in front of
//! every later commit, and appear as seconds of lag. So parts wait while a direct or cascaded
//! follower has a backlog.
//!
//! An import also needs cores and disk time. How much is spare depends on the machine and changes with
//! each flush, so the rate follows the delay that the import adds to commits, as that of a delay-based
//! congestion controller does. See `journal/import-pacing.md`.
//!
//! Commits never wait, and neither rule can stop an import.

use std::mem;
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
/// The time over which the latency without imports is averaged. A longer sample spans a pause.
const BASELINE_PERIOD: Duration = Duration::from_secs(1);
/// Fewer commits do not limit imports.
const MIN_COMMITS_PER_SECOND: f64 = 4000.0;
/// Imports may raise the mean commit latency by the larger of these.
const MAX_ADDED_LATENCY: Duration = Duration::from_millis(1);
const MAX_ADDED_LATENCY_FRACTION: f64 = 0.125;
/// With these factors, the rate is stable when one sample in eight is slow.
const INCREASE_FACTOR: f64 = 1.1;
const DECREASE_FACTOR: f64 = 0.5;
/// The rates apply to all imports together.
const MIN_BYTES_PER_SECOND: f64 = 16e6;
const INITIAL_BYTES_PER_SECOND: f64 = 48e6;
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
            controller.adjust_rate(now, CommitTotals::collect);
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
struct CommitTotals {
    count: u64,
    latency_sum: Duration,
}

impl CommitTotals {
    fn collect() -> Self {
        let histogram = Totals::collect().commit_latency;
        Self {
            count: histogram.get_count(),
            latency_sum: histogram.sum,
        }
    }
}

struct RateController {
    bytes_per_second: f64,
    /// The mean commit latency while imports were absent or near their lowest rate. Slowing them
    /// cannot remove the latency of a slow disk or a distant quorum.
    baseline_latency: Duration,
    next_part_time: Instant,
    sample_start_time: Instant,
    sample_start_totals: CommitTotals,
    sample_admitted_bytes: usize,
}

impl RateController {
    fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: f64::INFINITY,
            baseline_latency: Duration::ZERO,
            next_part_time: now,
            sample_start_time: now,
            sample_start_totals: CommitTotals::default(),
            sample_admitted_bytes: 0,
        }
    }

    /// Ends the current sample if it is due.
    fn adjust_rate(&mut self, now: Instant, collect_totals: impl FnOnce() -> CommitTotals) {
        let duration = now - self.sample_start_time;
        if duration < SAMPLE_INTERVAL {
            return;
        }
        let totals = collect_totals();
        let start_totals = mem::replace(&mut self.sample_start_totals, totals);
        self.sample_start_time = now;
        let admitted_rate =
            mem::take(&mut self.sample_admitted_bytes) as f64 / duration.as_secs_f64();
        let spans_pause = duration >= BASELINE_PERIOD;

        let commit_count = (totals.count - start_totals.count) as f64;
        if commit_count < MIN_COMMITS_PER_SECOND * duration.as_secs_f64() {
            // A stall also makes commits rare, so only a long sample ends the limit at once.
            self.bytes_per_second *= if spans_pause {
                f64::INFINITY
            } else {
                INCREASE_FACTOR
            };
            return;
        }
        let latency = (totals.latency_sum - start_totals.latency_sum).div_f64(commit_count);
        if admitted_rate < 2.0 * MIN_BYTES_PER_SECOND {
            let weight = duration.div_duration_f64(BASELINE_PERIOD).min(1.0);
            self.baseline_latency =
                self.baseline_latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
        }
        let rate = if spans_pause {
            INITIAL_BYTES_PER_SECOND
        } else if latency > self.get_target_latency() {
            self.bytes_per_second.min(admitted_rate) * DECREASE_FACTOR
        } else {
            self.bytes_per_second * INCREASE_FACTOR
        };
        self.bytes_per_second = rate.max(MIN_BYTES_PER_SECOND);
    }

    fn get_target_latency(&self) -> Duration {
        let relative_limit = self.baseline_latency.mul_f64(MAX_ADDED_LATENCY_FRACTION);
        self.baseline_latency + MAX_ADDED_LATENCY.max(relative_limit)
    }

    /// Returns whether a part may be logged now, and if so counts it.
    fn try_admit(&mut self, part_bytes: usize, now: Instant) -> bool {
        if now < self.next_part_time {
            return false;
        }
        self.sample_admitted_bytes += part_bytes;
        self.next_part_time = self.next_part_time.max(now - MAX_BURST)
            + Duration::from_secs_f64(part_bytes as f64 / self.bytes_per_second);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Commits beside an import that offers up to 1,000 MB/s.
    struct Scenario {
        controller: RateController,
        now: Instant,
        totals: CommitTotals,
        commits_per_ms: u64,
        base_latency_us: u64,
        /// The latency that each 10 MB/s of parts adds.
        added_latency_us: u64,
    }

    impl Scenario {
        /// Starts after a pause between imports.
        fn new(commits_per_ms: u64, base_latency_us: u64, added_latency_us: u64) -> Self {
            let now = Instant::now();
            let mut scenario = Self {
                controller: RateController::new(now),
                now,
                totals: CommitTotals::default(),
                commits_per_ms,
                base_latency_us,
                added_latency_us,
            };
            scenario.pause_imports();
            scenario
        }

        /// Lets a millisecond pass, in which `part_count` parts of 10 kB were admitted.
        fn advance_time(&mut self, part_count: u64) {
            let latency_us = self.base_latency_us + self.added_latency_us * part_count;
            self.now += Duration::from_millis(1);
            self.totals.count += self.commits_per_ms;
            self.totals.latency_sum += Duration::from_micros(self.commits_per_ms * latency_us);
        }

        fn pause_imports(&mut self) {
            (0..10_000).for_each(|_| self.advance_time(0));
        }

        /// Returns the admitted megabytes per second.
        fn run_import(&mut self, duration_ms: u64) -> u64 {
            let mut total_count = 0;
            for _ in 0..duration_ms {
                self.controller.adjust_rate(self.now, || self.totals);
                let parts = (0..100).filter(|_| self.controller.try_admit(10_000, self.now));
                let part_count = parts.count() as u64;
                self.advance_time(part_count);
                total_count += part_count;
            }
            total_count * 10 / duration_ms
        }

        fn measure_steady_rate(&mut self) -> u64 {
            self.run_import(10_000);
            self.run_import(5000)
        }
    }

    #[test]
    fn rate_follows_the_added_latency_of_frequent_commits() {
        for (commits_per_ms, base_us, added_us, expected_rates) in [
            (1, 2000, 1000, 1000..=1000),
            (100, 2000, 5, 1000..=1000),
            (100, 2000, 100, 50..=100),
            (100, 40_000, 100, 250..=500),
            (100, 2000, 10_000, 16..=40),
        ] {
            let rate = Scenario::new(commits_per_ms, base_us, added_us).measure_steady_rate();
            assert!(
                expected_rates.contains(&rate),
                "base_us={base_us} added_us={added_us} rate={rate}"
            );
        }
    }

    #[test]
    fn import_recovers_from_latency_that_it_does_not_cause() {
        let mut scenario = Scenario::new(100, 2000, 0);
        scenario.base_latency_us = 20_000;
        scenario.run_import(100);
        assert_eq!(scenario.run_import(1000), 16);
        assert_eq!(scenario.measure_steady_rate(), 1000);
    }

    #[test]
    fn import_after_a_pause_starts_at_the_initial_rate() {
        let mut scenario = Scenario::new(100, 2000, 0);
        assert_eq!(scenario.measure_steady_rate(), 1000);
        scenario.pause_imports();
        scenario.run_import(1);
        assert_eq!(
            scenario.controller.bytes_per_second,
            INITIAL_BYTES_PER_SECOND
        );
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
