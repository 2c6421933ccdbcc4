//! Translates an age into an LSN, for `TABLE.EXPIRE`. Rows store a version, but no time.
//!
//! Time is the uptime in the commit frames, which primaries measure on a monotonic clock. No wall
//! clock has a part in it, because one that is wrong would delete young rows.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_wal::Lsn;

/// The commits of one interval share a sample.
const SAMPLE_INTERVAL_MS: u64 = 100;
/// Samples are combined while they span at most their age divided by this. About 900 cover ten years.
const AGE_PRECISION_DIVISOR: u64 = 32;

/// Every row with a version below `before_lsn` had committed by `time_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sample {
    time_ms: u64,
    before_lsn: Lsn,
}

/// The times of a sample of all commits, which is denser for the recent ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredCommitTimes", into = "StoredCommitTimes")]
pub struct CommitTimes {
    /// Oldest first. The last one is that of the last commit.
    samples: Vec<Sample>,
}

/// The form of [`CommitTimes`] in a checkpoint.
#[derive(Default, Serialize, Deserialize)]
struct StoredCommitTimes {
    samples: Vec<Sample>,
    /// The wall time between primaries that the last sample includes. Always written as 0.
    downtime_ms: u64,
    reserved: (Option<i64>, bool),
}

impl From<StoredCommitTimes> for CommitTimes {
    /// Removes the downtime. The part of it in an older sample is unknown, and only makes rows younger.
    fn from(stored: StoredCommitTimes) -> Self {
        let mut samples = stored.samples;
        let last_time_ms = samples.last().map_or(0, |last| last.time_ms);
        let uptime_ms = last_time_ms.saturating_sub(stored.downtime_ms);
        for sample in &mut samples {
            sample.time_ms = sample.time_ms.min(uptime_ms);
        }
        Self { samples }
    }
}

impl From<CommitTimes> for StoredCommitTimes {
    fn from(times: CommitTimes) -> Self {
        Self {
            samples: times.samples,
            ..Self::default()
        }
    }
}

impl CommitTimes {
    /// Records a commit with the uptime `time_ms`, after which no uncommitted row has a version below
    /// `before_lsn`.
    #[inline]
    pub(crate) fn record_commit(&mut self, time_ms: u64, before_lsn: Lsn) {
        let sample = Sample {
            time_ms,
            before_lsn,
        };
        match self.samples.last_mut() {
            Some(last) if last.time_ms / SAMPLE_INTERVAL_MS == time_ms / SAMPLE_INTERVAL_MS => {
                *last = sample;
            }
            _ => self.push_sample(sample),
        }
    }

    /// Records that the committed rows from `min_version` on took effect at `time_ms` or later.
    pub(crate) fn record_delay(&mut self, min_version: Lsn, time_ms: u64) {
        let index = self
            .samples
            .partition_point(|sample| sample.before_lsn <= min_version);
        let Some(&first) = self.samples.get(index) else {
            return;
        };
        for sample in &mut self.samples[index..] {
            sample.time_ms = sample.time_ms.max(time_ms);
        }
        // The first sample can also stand for earlier commits, which keep their time.
        self.samples.insert(
            index,
            Sample {
                before_lsn: min_version,
                ..first
            },
        );
    }

    /// Makes each commit `delay` later, but not later than `max_time_ms`.
    pub(crate) fn add_delay(&mut self, delay: Duration, max_time_ms: u64) {
        for sample in &mut self.samples {
            sample.time_ms =
                (sample.time_ms.saturating_add(delay.as_millis() as u64)).min(max_time_ms);
        }
    }

    pub(crate) fn get_last_time_ms(&self) -> u64 {
        self.samples.last().map_or(0, |last| last.time_ms)
    }

    /// Returns an LSN below which all versions are at least `age` old at the uptime `now_ms`.
    pub(crate) fn find_expiry_lsn(&self, now_ms: u64, age: Duration) -> Lsn {
        let old_count = self.samples.partition_point(|sample| {
            Duration::from_millis(now_ms.saturating_sub(sample.time_ms)) >= age
        });
        let last_old_sample = self.samples[..old_count].last();
        last_old_sample.map_or(0, |sample| sample.before_lsn)
    }

    #[cold]
    fn push_sample(&mut self, newest: Sample) {
        let mut kept: Vec<Sample> = Vec::with_capacity(self.samples.len() + 1);
        for &sample in self.samples.iter().chain([&newest]) {
            let max_span_ms = newest.time_ms.saturating_sub(sample.time_ms) / AGE_PRECISION_DIVISOR;
            if let [.., older, _] = kept[..]
                && sample.time_ms.saturating_sub(older.time_ms) <= max_span_ms
            {
                kept.pop();
            }
            kept.push(sample);
        }
        self.samples = kept;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expiry_is_never_early_and_late_by_at_most_the_precision() {
        // The LSN of each commit equals its time. Every third minute has no commits.
        let is_commit = |time_ms: &u64| time_ms.is_multiple_of(7) && time_ms / 60_000 % 3 != 1;
        let (mut times, now_ms) = (CommitTimes::default(), 2_000_000);
        for time_ms in (0..now_ms).filter(is_commit) {
            times.record_commit(time_ms, time_ms + 1);
        }
        assert!(times.samples.len() < 400, "{}", times.samples.len());
        for age_ms in (0..now_ms + 10_000).step_by(997) {
            let expiry_lsn = times.find_expiry_lsn(now_ms, Duration::from_millis(age_ms));
            assert!(expiry_lsn == 0 || now_ms - (expiry_lsn - 1) >= age_ms);
            let oldest_kept_ms = (expiry_lsn..now_ms).find(is_commit).unwrap_or(now_ms);
            let max_age_ms = age_ms + age_ms / AGE_PRECISION_DIVISOR + SAMPLE_INTERVAL_MS;
            assert!(now_ms - oldest_kept_ms <= max_age_ms, "age_ms={age_ms}");
        }
    }

    #[test]
    fn downtime_in_a_checkpoint_makes_no_row_older() {
        // Commits at the uptimes 1 s, 2 s and 5 s, with 100 s of downtime after the first.
        let samples: Vec<(u64, Lsn)> = vec![(1000, 5), (102_000, 8), (105_000, 9)];
        let bytes = postcard::to_stdvec(&(samples, 100_000u64, Some(7i64), true, 42u8)).unwrap();
        let (times, rest): (CommitTimes, _) = postcard::take_from_bytes(&bytes).unwrap();
        assert_eq!(rest, [42]);
        let find_lsn = |now_ms| times.find_expiry_lsn(now_ms, Duration::from_secs(10));
        assert_eq!([10_999, 11_000, 11_999, 15_000].map(find_lsn), [0, 5, 5, 9]);
    }
}
