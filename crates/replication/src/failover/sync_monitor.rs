//! Compares how long a primary and its followers take to sync the same frames. Performs no I/O.
//!
//! A slow sync alone proves nothing: the load may be too high for any disk of the cluster. Neither
//! does an idle follower, which gets frames only after the primary has synced them. So each slow
//! group is timed again on the followers.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

use crate::ReplicationTimings;

/// Only the time beyond this multiple of the followers' time, the network included, counts as lost.
const MIN_SPEED_RATIO: u32 = 3;
/// A single slow sync is common on shared storage, and is over by the time it can be compared.
const MIN_SLOW_GROUP_COUNT: usize = 3;
/// A sync hangs after this many election timeouts.
const HANG_TIMEOUT_FACTOR: u32 = 4;

pub(super) struct SyncMonitor {
    timings: ReplicationTimings,
    observed_at: Duration,
    durable_lsn: Lsn,
    /// Since when frames have been waiting without an advance of `durable_lsn`.
    sync_started_at: Option<Duration>,
    /// The slow groups that the followers have not synced yet, oldest first.
    unmatched_groups: VecDeque<SlowGroup>,
    /// The time lost in slow syncs, less the time in which none was running. Never negative.
    lost_time: Duration,
    /// The slow syncs since `lost_time` was zero.
    slow_group_count: usize,
}

struct SlowGroup {
    last_lsn: Lsn,
    sync_time: Duration,
    synced_at: Duration,
}

impl SyncMonitor {
    pub fn new(timings: ReplicationTimings) -> Self {
        Self {
            timings,
            observed_at: Duration::ZERO,
            durable_lsn: 0,
            sync_started_at: None,
            unmatched_groups: VecDeque::new(),
            lost_time: Duration::ZERO,
            slow_group_count: 0,
        }
    }

    /// Takes the primary's LSNs, and the durable LSN of the followers that could replace it.
    pub fn record_positions(
        &mut self,
        now: Duration,
        appended_lsn: Lsn,
        durable_lsn: Lsn,
        follower_lsn: Option<Lsn>,
    ) {
        match self.sync_started_at {
            Some(start_time) if durable_lsn != self.durable_lsn => {
                self.sync_started_at = None;
                self.record_group(now, durable_lsn, now - start_time);
            }
            Some(_) => {}
            None => self.reduce_lost_time(now - self.observed_at),
        }
        (self.observed_at, self.durable_lsn) = (now, durable_lsn);
        if durable_lsn < appended_lsn {
            self.sync_started_at.get_or_insert(now);
        }
        while let Some(group) = self.unmatched_groups.front() {
            let (sync_time, follower_time) = (group.sync_time, now - group.synced_at);
            if follower_lsn < Some(group.last_lsn) && follower_time < sync_time {
                break;
            }
            self.lost_time += sync_time;
            self.slow_group_count += 1;
            self.reduce_lost_time(MIN_SPEED_RATIO * follower_time);
            self.unmatched_groups.pop_front();
        }
    }

    /// Returns whether commits have lost an election timeout that they would not have on the
    /// followers' disks, or the current sync has taken two.
    pub fn is_slow(&self) -> bool {
        let timeout = self.timings.election_timeout;
        (self.slow_group_count >= MIN_SLOW_GROUP_COUNT && self.lost_time >= timeout)
            || self.get_sync_time() >= 2 * timeout
    }

    pub fn is_hanging(&self) -> bool {
        self.get_sync_time() >= HANG_TIMEOUT_FACTOR * self.timings.election_timeout
    }

    pub fn is_syncing(&self) -> bool {
        self.sync_started_at.is_some()
    }

    /// Returns whether a sync is being timed, so that the positions should be recorded often.
    pub fn is_measuring(&self) -> bool {
        self.get_sync_time() >= self.timings.heartbeat_interval / 2
            || !self.unmatched_groups.is_empty()
    }

    fn get_sync_time(&self) -> Duration {
        (self.sync_started_at).map_or(Duration::ZERO, |time| self.observed_at - time)
    }

    fn record_group(&mut self, now: Duration, last_lsn: Lsn, sync_time: Duration) {
        if sync_time < self.timings.heartbeat_interval {
            return self.reduce_lost_time(sync_time);
        }
        self.unmatched_groups.push_back(SlowGroup {
            last_lsn,
            sync_time,
            synced_at: now,
        });
    }

    fn reduce_lost_time(&mut self, duration: Duration) {
        // The limit lets a disk that has recovered stop counting as slow soon.
        let max_time = 2 * self.timings.election_timeout;
        self.lost_time = self.lost_time.saturating_sub(duration).min(max_time);
        if self.lost_time.is_zero() {
            self.slow_group_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats groups with these sync times on the primary and on the followers for a minute, in
    /// milliseconds. Returns when the primary first counts as slower.
    fn find_detection_time(groups: &[(u64, u64)]) -> Option<u64> {
        let mut monitor = SyncMonitor::new(ReplicationTimings::default());
        // When each group is durable on the primary, and on the followers.
        let mut end_times: Vec<(u64, u64)> = vec![(0, 0)];
        for &(primary_ms, follower_ms) in groups.iter().cycle().take(60_000) {
            let (primary_end, follower_end) = *end_times.last().unwrap();
            let primary_end = primary_end + primary_ms;
            end_times.push((primary_end, primary_end.max(follower_end) + follower_ms));
        }
        (0..60_000).find(|&now| {
            let durable_lsn = end_times.partition_point(|times| times.0 <= now) as Lsn;
            let follower_lsn = end_times.partition_point(|times| times.1 <= now) as Lsn;
            let now = Duration::from_millis(now);
            monitor.record_positions(now, durable_lsn + 1, durable_lsn, Some(follower_lsn));
            monitor.is_slow()
        })
    }

    #[test]
    fn detects_a_primary_that_is_slower_than_its_followers() {
        assert_eq!(find_detection_time(&[(100, 5)]), Some(905));
        assert_eq!(find_detection_time(&[(1000, 200)]), Some(3200));
        assert_eq!(find_detection_time(&[(9000, 5)]), Some(1500));
        assert!(find_detection_time(&[(200, 5), (2, 2), (100, 40)]).is_some());
    }

    #[test]
    fn ignores_equal_disks_short_syncs_and_isolated_slow_syncs() {
        let isolated_sync = [vec![(1400, 5)], vec![(2, 2); 1000]].concat();
        for groups in [
            &[(500, 500)][..],
            &[(500, 200)],
            &[(500, 5), (500, 500)],
            &[(40, 1)],
            &isolated_sync,
        ] {
            assert_eq!(find_detection_time(groups), None, "{:?}", groups[0]);
        }
    }
}
