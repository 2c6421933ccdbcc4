//! The wall times of the commits that were replayed since the database was opened.
//!
//! They outlive the log, so that a reader of the feed can tell whether a truncated commit is recent.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

use crate::Database;

const SAMPLE_INTERVAL_US: u64 = 1000;
/// Covers at least 32 s.
const MAX_SAMPLE_COUNT: usize = 1 << 15;

#[derive(Clone, Copy, Debug)]
struct Sample {
    /// The first frame that the feed needs for the commit.
    first_lsn: Lsn,
    commit_lsn: Lsn,
    unix_time_us: u64,
}

#[derive(Debug, Default)]
pub struct RecentCommits {
    /// Both LSNs ascend.
    samples: VecDeque<Sample>,
    last_unix_time_us: Option<u64>,
    /// A monotonic time after the replay of the last commit.
    last_replay_time: Option<Duration>,
}

impl RecentCommits {
    #[inline]
    pub fn record_commit(&mut self, first_lsn: Lsn, commit_lsn: Lsn, unix_time_us: u64) {
        (self.last_unix_time_us, self.last_replay_time) = (Some(unix_time_us), None);
        // An import is truncated before the commits between its frames.
        while (self.samples.pop_back_if(|last| last.first_lsn > first_lsn)).is_some() {}
        let is_sampled = |last: &Sample| {
            last.unix_time_us / SAMPLE_INTERVAL_US == unix_time_us / SAMPLE_INTERVAL_US
        };
        if self.samples.back().is_some_and(is_sampled) {
            return;
        }
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            first_lsn,
            commit_lsn,
            unix_time_us,
        });
    }

    /// Must follow each step of replay. `now` is the monotonic time.
    pub fn record_replay_time(&mut self, now: Duration) {
        self.last_replay_time.get_or_insert(now);
    }

    fn find_truncated_commit(&self, start_lsn: Lsn) -> Option<(Lsn, u64)> {
        let count = (self.samples).partition_point(|sample| sample.first_lsn <= start_lsn);
        let sample = self.samples[count.checked_sub(1)?];
        Some((sample.commit_lsn, sample.unix_time_us))
    }
}

impl Database {
    /// Returns the LSN and the Unix time in microseconds of the newest commit that has lost frames
    /// to truncation, or of one less than 1 ms before it. Knows only recently replayed commits.
    pub fn find_truncated_commit(&self) -> Option<(Lsn, u64)> {
        let start_lsn = self.log.get_start_position().lsn;
        (self.pipeline.recent_commits.lock()).find_truncated_commit(start_lsn)
    }

    /// Returns the Unix time in microseconds on the primary's clock. A follower's value is too low
    /// by its lag at the last commit, and absent before it has replayed one.
    pub fn estimate_primary_time_us(&self) -> Option<u64> {
        if self.is_primary() {
            return Some(self.clock.get_unix_time().as_micros() as u64);
        }
        let now = self.clock.get_monotonic_time();
        let commits = self.pipeline.recent_commits.lock();
        let age = now.saturating_sub(commits.last_replay_time.unwrap_or(now));
        Some((commits.last_unix_time_us?).saturating_add(age.as_micros() as u64))
    }

    /// Returns the time since the database was opened, which a restart or a seed does.
    pub fn get_open_duration(&self) -> Duration {
        (self.clock.get_monotonic_time()).saturating_sub(self.open_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn import_counts_as_truncated_from_its_first_frame() {
        let mut commits = RecentCommits::default();
        commits.record_commit(2, 2, 1000);
        commits.record_commit(5, 5, 2000);
        commits.record_commit(3, 9, 2500);
        commits.record_commit(10, 10, 2999);
        commits.record_commit(11, 11, 3000);
        let results = [1, 2, 3, 10, 11].map(|lsn| commits.find_truncated_commit(lsn));
        let import = Some((9, 2500));
        let expected = [None, Some((2, 1000)), import, import, Some((11, 3000))];
        assert_eq!(results, expected);
    }

    #[test]
    fn sample_count_is_bounded() {
        let mut commits = RecentCommits::default();
        for lsn in 1..100_000 {
            commits.record_commit(lsn, lsn, lsn * SAMPLE_INTERVAL_US);
        }
        assert_eq!(commits.samples.len(), MAX_SAMPLE_COUNT);
        assert_eq!(commits.find_truncated_commit(1), None);
    }
}
