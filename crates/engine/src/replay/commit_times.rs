//! Translates an age into an LSN, for `TABLE.EXPIRE`. Rows store a version, but no time.
//!
//! Time is the uptime of the primaries, which no step of a wall clock changes, plus the wall time
//! that has passed between one primary's last commit and the start of the next primary.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_wal::Lsn;

use crate::format::payload::CommitHeader;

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
pub struct CommitTimes {
    /// Oldest first. The last one is that of the last commit.
    samples: Vec<Sample>,
    /// The time that the uptime does not include.
    downtime_ms: u64,
    /// The wall time minus the uptime, at the last commit.
    wall_clock_offset_ms: Option<i64>,
    /// Whether an epoch has begun since the last commit.
    is_new_epoch: bool,
}

impl CommitTimes {
    pub(crate) fn begin_epoch(&mut self) {
        self.is_new_epoch = true;
    }

    /// Records a commit, after which no uncommitted row has a version below `before_lsn`.
    #[inline]
    pub(crate) fn record_commit(&mut self, header: &CommitHeader<'_>, before_lsn: Lsn) {
        self.downtime_ms = self.get_downtime_ms(header);
        self.wall_clock_offset_ms = Some(get_wall_clock_offset_ms(header));
        self.is_new_epoch = false;
        let time_ms = header.uptime_ms.saturating_add(self.downtime_ms);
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

    /// Returns an LSN below which all versions are at least `age` old at the commit with `header`.
    pub(crate) fn find_expiry_lsn(&self, header: &CommitHeader<'_>, age: Duration) -> Lsn {
        let now_ms = header.uptime_ms + self.get_downtime_ms(header);
        let old_count = self.samples.partition_point(|sample| {
            Duration::from_millis(now_ms.saturating_sub(sample.time_ms)) >= age
        });
        let last_old_sample = self.samples[..old_count].last();
        last_old_sample.map_or(0, |sample| sample.before_lsn)
    }

    #[inline]
    fn get_downtime_ms(&self, header: &CommitHeader<'_>) -> u64 {
        let previous_offset_ms = self.wall_clock_offset_ms.filter(|_| self.is_new_epoch);
        let gap_ms = previous_offset_ms.map_or(0, |previous_ms| {
            get_wall_clock_offset_ms(header).saturating_sub(previous_ms)
        });
        self.downtime_ms.saturating_add_signed(gap_ms.max(0))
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

#[inline]
fn get_wall_clock_offset_ms(header: &CommitHeader<'_>) -> i64 {
    ((header.unix_time_us / 1000) as i64).saturating_sub_unsigned(header.uptime_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(uptime_ms: u64, unix_time_ms: u64) -> CommitHeader<'static> {
        CommitHeader {
            uptime_ms,
            unix_time_us: unix_time_ms * 1000,
            ..CommitHeader::default()
        }
    }

    #[test]
    fn expiry_is_never_early_and_late_by_at_most_the_precision() {
        // The LSN of each commit equals its time. Every third minute has no commits.
        let is_commit = |time_ms: &u64| time_ms.is_multiple_of(7) && time_ms / 60_000 % 3 != 1;
        let (mut times, now_ms) = (CommitTimes::default(), 2_000_000);
        for time_ms in (0..now_ms).filter(is_commit) {
            times.record_commit(&create_header(time_ms, time_ms), time_ms + 1);
        }
        assert!(times.samples.len() < 400, "{}", times.samples.len());
        for age_ms in (0..now_ms + 10_000).step_by(997) {
            let header = create_header(now_ms, now_ms);
            let expiry_lsn = times.find_expiry_lsn(&header, Duration::from_millis(age_ms));
            assert!(expiry_lsn == 0 || now_ms - (expiry_lsn - 1) >= age_ms);
            let oldest_kept_ms = (expiry_lsn..now_ms).find(is_commit).unwrap_or(now_ms);
            let max_age_ms = age_ms + age_ms / AGE_PRECISION_DIVISOR + SAMPLE_INTERVAL_MS;
            assert!(now_ms - oldest_kept_ms <= max_age_ms, "age_ms={age_ms}");
        }
    }

    #[test]
    fn wall_time_counts_only_between_epochs_and_only_forwards() {
        let mut times = CommitTimes::default();
        let find_lsn = |times: &CommitTimes, uptime_ms: u64, unix_time_ms: u64| {
            let header = create_header(uptime_ms, unix_time_ms);
            times.find_expiry_lsn(&header, Duration::from_secs(10))
        };
        times.record_commit(&create_header(1000, 500_000), 5);
        assert_eq!(find_lsn(&times, 2000, 900_000), 0);
        times.begin_epoch();
        assert_eq!(find_lsn(&times, 2000, 509_999), 0);
        assert_eq!(find_lsn(&times, 2000, 510_000), 5);
        assert_eq!(find_lsn(&times, 11_000, 0), 5);
        times.record_commit(&create_header(2000, 509_000), 8);
        assert_eq!(find_lsn(&times, 2999, 900_000), 0);
        assert_eq!(find_lsn(&times, 3000, 0), 5);
    }
}
