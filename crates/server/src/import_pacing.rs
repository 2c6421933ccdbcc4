//! Slows imports to what the followers' links and the commits beside them can bear.
//!
//! A primary can log an import faster than a link carries it. The excess would queue in front of
//! every later commit, and appear as seconds of lag. So parts wait while a direct or cascaded
//! follower has a backlog.
//!
//! An import also needs cores: to be parsed, staged, spilled and sent. How many are spare depends on
//! the machine and on the share of cold commits, so the rate follows the latency of the commits, as
//! a congestion window follows losses. See `journal/import-pacing.md`.
//!
//! Commits never wait, and neither rule can stop an import.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use waybill_replication::Node;

use crate::counters::{BUCKET_COUNT, LATENCY_BOUNDS_MICROS, Totals};

/// The unsent log, along the path to any follower, that makes parts wait.
const PACING_BACKLOG_BYTES: u64 = 3 << 20;
/// No connection's import is slowed below this rate.
const MIN_CONNECTION_BYTES_PER_SECOND: f64 = 4e6;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A longer sample spans a pause between imports, so it shows the latency without them.
const MAX_SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// Fewer commits do not limit imports.
const MIN_COMMITS_PER_SECOND: f64 = 4000.0;
/// A sample is slow if its p99 exceeds both this and the p99 of the last pause. Slowing an import
/// cannot remove the latency of a slow disk or a distant quorum.
const MIN_TARGET_P99_MICROS: u64 = 7500;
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
            controller.adjust_rate(now, || Totals::collect().commit_latency.buckets);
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

/// The number of commits in each latency bucket.
type LatencyCounts = [u64; BUCKET_COUNT];

/// Returns the lowest bucket bound that at most 1% of the commits have exceeded.
fn get_p99_bound_micros(counts: &LatencyCounts) -> u64 {
    let total_count: u64 = counts.iter().sum();
    let mut slower_count = total_count;
    let mut buckets = LATENCY_BOUNDS_MICROS.iter().zip(counts);
    let bucket = buckets.find(|&(_, count)| {
        slower_count -= count;
        slower_count * 100 <= total_count
    });
    bucket.map_or(u64::MAX, |(&bound, _)| bound)
}

struct RateController {
    /// `None` while commits are too rare to limit imports.
    bytes_per_second: Option<f64>,
    target_p99_micros: u64,
    next_part_time: Instant,
    sample_start_time: Instant,
    /// The commits from the start of the process to that of the sample.
    sample_start_counts: LatencyCounts,
}

impl RateController {
    fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: None,
            target_p99_micros: MIN_TARGET_P99_MICROS,
            next_part_time: now,
            sample_start_time: now,
            sample_start_counts: LatencyCounts::default(),
        }
    }

    /// Ends the current sample if it is due.
    fn adjust_rate(&mut self, now: Instant, collect_counts: impl FnOnce() -> LatencyCounts) {
        let duration = now - self.sample_start_time;
        if duration < SAMPLE_INTERVAL {
            return;
        }
        let counts = collect_counts();
        let sample = std::array::from_fn(|index| counts[index] - self.sample_start_counts[index]);
        (self.sample_start_time, self.sample_start_counts) = (now, counts);

        let p99_micros = get_p99_bound_micros(&sample);
        let commit_count = sample.iter().sum::<u64>() as f64;
        let is_rare = commit_count < MIN_COMMITS_PER_SECOND * duration.as_secs_f64();
        if duration > MAX_SAMPLE_DURATION {
            self.bytes_per_second = None;
            self.target_p99_micros = match is_rare {
                true => MIN_TARGET_P99_MICROS,
                false => MIN_TARGET_P99_MICROS.max(p99_micros),
            };
        }
        let rate = match self.bytes_per_second {
            None if is_rare => None,
            None => Some(INITIAL_BYTES_PER_SECOND),
            // A stall also makes commits rare, so the limit ends only once it has reached its bound.
            Some(MAX_BYTES_PER_SECOND..) if is_rare => None,
            Some(rate) if p99_micros > self.target_p99_micros && !is_rare => {
                Some(rate * DECREASE_FACTOR)
            }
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
        counts: LatencyCounts,
    }

    impl Scenario {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                controller: RateController::new(now),
                now,
                counts: LatencyCounts::default(),
            }
        }

        /// Lets a millisecond pass, with `commits` as pairs of a count and a latency in ms.
        fn advance_time(&mut self, commits: &[(u64, u64)]) {
            self.now += Duration::from_millis(1);
            for (count, latency_ms) in commits {
                let index =
                    LATENCY_BOUNDS_MICROS.partition_point(|bound| bound / 1000 < *latency_ms);
                self.counts[index] += count;
            }
        }

        fn pause_imports(&mut self, commits: &[(u64, u64)]) {
            (0..10_000).for_each(|_| self.advance_time(commits));
        }

        /// Returns the admitted megabytes.
        fn run_second(&mut self, commits: &[(u64, u64)]) -> usize {
            let mut admitted_count = 0;
            for _ in 0..1000 {
                self.advance_time(commits);
                self.controller.adjust_rate(self.now, || self.counts);
                let parts = (0..10).filter(|_| self.controller.try_admit(100_000, self.now));
                admitted_count += parts.count();
            }
            (admitted_count + 5) / 10
        }

        fn measure_steady_rate(&mut self, commits: &[(u64, u64)]) -> usize {
            self.run_second(commits);
            self.run_second(commits)
        }
    }

    #[test]
    fn rate_follows_the_latency_of_frequent_commits_within_its_bounds() {
        let mut scenario = Scenario::new();
        assert_eq!(scenario.measure_steady_rate(&[(1, 9)]), 1000);
        assert_eq!(scenario.measure_steady_rate(&[(98, 2), (2, 9)]), 16);
        assert_eq!(scenario.measure_steady_rate(&[(99, 2), (1, 9)]), 256);
        assert_eq!(scenario.measure_steady_rate(&[(98, 2), (2, 9)]), 16);
        assert_eq!(scenario.measure_steady_rate(&[(1, 9)]), 1000);
    }

    #[test]
    fn import_yields_only_to_latency_above_that_of_the_last_pause() {
        let mut scenario = Scenario::new();
        scenario.pause_imports(&[(100, 15)]);
        assert_eq!(scenario.measure_steady_rate(&[(100, 15)]), 256);
        assert_eq!(scenario.measure_steady_rate(&[(100, 25)]), 16);
        for commits in [(100, 2), (1, 15)] {
            scenario.pause_imports(&[commits]);
            assert_eq!(scenario.measure_steady_rate(&[(100, 15)]), 16);
        }
    }

    #[test]
    fn import_after_a_pause_starts_at_the_initial_rate() {
        let mut scenario = Scenario::new();
        scenario.measure_steady_rate(&[(100, 2)]);
        scenario.pause_imports(&[(100, 2)]);
        scenario
            .controller
            .adjust_rate(scenario.now, || scenario.counts);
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
