//! Limits the rate of import frames while other commits are frequent.
//!
//! An import at full speed keeps the disk and the apply stage of every node busy, which triples the
//! latency of the commits beside it. See `journal/disk-scheduling.md`.

use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Imports are not limited while commits log less than this.
const MIN_COMMIT_BYTES_PER_SECOND: f64 = 2e6;
/// The cost per second that commits and imports share. Alone, it is about 110 MB/s of small rows.
const SHARED_COST_PER_SECOND: f64 = 340e6;
const COST_PER_COMMIT_BYTE: f64 = 3.0;
const MIN_IMPORT_COST_PER_SECOND: f64 = 100e6;
/// The unused time that an import may make up for.
const MAX_BURST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct ImportRateLimiter {
    sample_start_time: Duration,
    sample_commit_bytes: usize,
    commit_bytes_per_second: f64,
    next_frame_time: Duration,
}

impl ImportRateLimiter {
    /// Counts the bytes that other frames have added to the log since the last call.
    pub fn record_commits(&mut self, commit_bytes: usize, now: Duration) {
        self.sample_commit_bytes += commit_bytes;
        let elapsed = now - self.sample_start_time;
        if elapsed >= SAMPLE_INTERVAL {
            self.commit_bytes_per_second = self.sample_commit_bytes as f64 / elapsed.as_secs_f64();
            (self.sample_start_time, self.sample_commit_bytes) = (now, 0);
        }
    }

    /// Returns whether an import frame with this cost may be logged now, and if so counts it.
    pub fn try_admit(&mut self, cost_bytes: usize, now: Duration) -> bool {
        if self.commit_bytes_per_second < MIN_COMMIT_BYTES_PER_SECOND {
            return true;
        }
        if now < self.next_frame_time {
            return false;
        }
        let rate = SHARED_COST_PER_SECOND - COST_PER_COMMIT_BYTE * self.commit_bytes_per_second;
        self.next_frame_time = self.next_frame_time.max(now.saturating_sub(MAX_BURST))
            + Duration::from_secs_f64(cost_bytes as f64 / rate.max(MIN_IMPORT_COST_PER_SECOND));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a cost of 1e9 per second, and returns what the second second admits, in millions.
    fn measure_admitted_cost(commit_bytes_per_second: usize) -> usize {
        let (mut limiter, mut admitted_cost) = (ImportRateLimiter::default(), 0);
        for step in 0..20_000 {
            let now = Duration::from_micros(100 * step);
            limiter.record_commits(commit_bytes_per_second / 10_000, now);
            if limiter.try_admit(100_000, now) && step >= 10_000 {
                admitted_cost += 100_000;
            }
        }
        (admitted_cost + 500_000) / 1_000_000
    }

    #[test]
    fn import_yields_to_commits_but_never_stops() {
        let admitted =
            [1, 20, 60, 500].map(|megabytes| measure_admitted_cost(megabytes * 1_000_000));
        assert_eq!(admitted, [1000, 280, 160, 100]);
    }
}
