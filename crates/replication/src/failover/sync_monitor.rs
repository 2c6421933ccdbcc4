//! Times the syncs of a primary's log from its positions. Performs no I/O.

use std::time::Duration;

use waybill_wal::Lsn;

use crate::ReplicationTimings;

/// A single slow sync is common on shared storage.
const MIN_SLOW_SYNC_COUNT: usize = 3;
/// A sync hangs after this many election timeouts.
const HANG_TIMEOUT_FACTOR: u32 = 4;

/// An import slows the syncs of a healthy disk for seconds, and a resignation aborts it. So during one,
/// and for this many election timeouts after it, the disk must have been slow for as long. After the
/// import, one sync of two election timeouts suffices too.
const IMPORT_TIMEOUT_FACTOR: u32 = 8;

/// A sync is slow if it takes a heartbeat interval during which the process has run.
pub(super) struct SyncMonitor {
    timings: ReplicationTimings,
    observed_at: Duration,
    /// When the caller has asked to run next.
    expected_at: Duration,
    durable_lsn: Lsn,
    /// Since when frames have been waiting without an advance of `durable_lsn`.
    sync_started_at: Option<Duration>,
    /// The end of the last time in which the process did not run when it should have.
    resumed_at: Duration,
    /// The time in slow syncs, less all other time. Never negative.
    excess_time: Duration,
    /// The slow syncs since `excess_time` was zero.
    slow_sync_count: usize,
    /// When the first of them ended.
    slow_since: Option<Duration>,
    /// When an import was last open.
    import_seen_at: Option<Duration>,
}

impl SyncMonitor {
    pub fn new(timings: ReplicationTimings) -> Self {
        Self {
            timings,
            observed_at: Duration::ZERO,
            expected_at: Duration::MAX,
            resumed_at: Duration::ZERO,
            durable_lsn: 0,
            sync_started_at: None,
            excess_time: Duration::ZERO,
            slow_sync_count: 0,
            slow_since: None,
            import_seen_at: None,
        }
    }

    /// Announces that the positions are recorded again at `time` at the latest.
    pub fn expect_observation(&mut self, time: Duration) {
        self.expected_at = time;
    }

    pub fn record_open_import(&mut self, now: Duration) {
        self.import_seen_at = Some(now);
    }

    pub fn record_positions(&mut self, now: Duration, appended_lsn: Lsn, durable_lsn: Lsn) {
        // A CPU quota or a busy host stops the threads of the log too, which says nothing of the disk.
        let delay = now.saturating_sub(std::mem::replace(&mut self.expected_at, Duration::MAX));
        if delay >= self.timings.heartbeat_interval / 2 {
            self.resumed_at = now;
            self.reduce_excess_time(delay);
        }
        let has_advanced = durable_lsn != self.durable_lsn;
        if let Some(start_time) = self.sync_started_at.take_if(|_| has_advanced) {
            self.record_sync(now - start_time.max(self.resumed_at));
        } else if self.sync_started_at.is_none() {
            self.reduce_excess_time(now - self.observed_at);
        }
        (self.observed_at, self.durable_lsn) = (now, durable_lsn);
        if durable_lsn < appended_lsn {
            self.sync_started_at.get_or_insert(now);
        }
    }

    /// Returns whether the current sync is slow, and slow syncs have taken two election timeouts
    /// with it, or several of them one election timeout before it.
    pub fn is_slow(&self) -> bool {
        let (sync_time, timeout) = (self.get_sync_time(), self.timings.election_timeout);
        let is_recent = |time: Duration| self.observed_at < time + IMPORT_TIMEOUT_FACTOR * timeout;
        if self.import_seen_at.is_some_and(is_recent) && self.slow_since.is_none_or(is_recent) {
            let is_import_open = self.import_seen_at == Some(self.observed_at);
            return !is_import_open && sync_time >= 2 * timeout;
        }
        sync_time >= self.timings.heartbeat_interval
            && (self.excess_time + sync_time >= 2 * timeout
                || (self.slow_sync_count >= MIN_SLOW_SYNC_COUNT && self.excess_time >= timeout))
    }

    /// Returns when the disk counts as hanging, unless a later observation shows progress.
    pub fn get_hang_time(&self) -> Duration {
        self.sync_started_at.unwrap_or(self.observed_at)
            + HANG_TIMEOUT_FACTOR * self.timings.election_timeout
    }

    pub fn is_syncing(&self) -> bool {
        self.sync_started_at.is_some()
    }

    /// Returns whether a sync may be slow, so that the positions should be recorded often.
    pub fn is_measuring(&self) -> bool {
        self.get_sync_time() >= self.timings.heartbeat_interval / 2 || !self.excess_time.is_zero()
    }

    fn get_sync_time(&self) -> Duration {
        (self.sync_started_at).map_or(Duration::ZERO, |time| {
            self.observed_at - time.max(self.resumed_at)
        })
    }

    fn record_sync(&mut self, sync_time: Duration) {
        if sync_time < self.timings.heartbeat_interval {
            return self.reduce_excess_time(sync_time);
        }
        // The limit lets a disk that has recovered stop counting as slow soon.
        self.excess_time = (self.excess_time + sync_time).min(2 * self.timings.election_timeout);
        self.slow_sync_count += 1;
        self.slow_since.get_or_insert(self.observed_at);
    }

    fn reduce_excess_time(&mut self, duration: Duration) {
        self.excess_time = self.excess_time.saturating_sub(duration);
        if self.excess_time.is_zero() {
            (self.slow_sync_count, self.slow_since) = (0, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Repeats `sync_times_ms` for a minute, and returns when the disk first counts as slow.
    fn find_detection_time_ms(sync_times_ms: &[u64]) -> Option<u64> {
        let mut monitor = SyncMonitor::new(ReplicationTimings::default());
        let mut sync_times_ms = sync_times_ms.iter().cycle();
        let (mut durable_lsn, mut end_time_ms) = (0, 0);
        (0..60_000).find(|&now_ms| {
            if now_ms == end_time_ms {
                durable_lsn += 1;
                end_time_ms += sync_times_ms.next().unwrap();
            }
            monitor.record_positions(Duration::from_millis(now_ms), durable_lsn + 1, durable_lsn);
            monitor.is_slow()
        })
    }

    #[test]
    fn detects_lasting_slow_syncs_and_a_hang() {
        assert_eq!(find_detection_time_ms(&[100]), Some(850));
        assert_eq!(find_detection_time_ms(&[90, 5, 5]), Some(1050));
        assert_eq!(find_detection_time_ms(&[1000]), Some(1500));
        assert_eq!(find_detection_time_ms(&[9000]), Some(1500));
    }

    #[test]
    fn detects_a_hang_as_soon_as_no_import_is_open() {
        for (import_end_ms, expected_ms) in [(100, 2500), (3200, 3200)] {
            let mut monitor = SyncMonitor::new(ReplicationTimings::default());
            // The sync that starts at 1,000 ms never ends.
            let detection_time_ms = (0..60_000).find(|&now_ms| {
                let (now, durable_lsn) = (Duration::from_millis(now_ms), now_ms.min(1000));
                monitor.record_positions(now, durable_lsn + 1, durable_lsn);
                if now_ms < import_end_ms {
                    monitor.record_open_import(now);
                }
                monitor.is_slow()
            });
            assert_eq!(detection_time_ms, Some(expected_ms), "{import_end_ms}");
        }
    }

    #[test]
    fn ignores_syncs_during_which_the_process_was_throttled() {
        let mut monitor = SyncMonitor::new(ReplicationTimings::default());
        // The process runs for 10 of each 100 ms, and a sync takes 30 ms of that.
        for now_ms in (0..60_000).filter(|now_ms| now_ms % 100 < 10) {
            let (now, durable_lsn) = (Duration::from_millis(now_ms), now_ms / 300);
            monitor.record_positions(now, durable_lsn + 1, durable_lsn);
            assert!(!monitor.is_slow(), "at {now:?}");
            monitor.expect_observation(now + Duration::from_millis(1));
        }
    }

    #[test]
    fn ignores_short_syncs_and_slow_ones_that_have_ended() {
        for slow_times_ms in [&[40; 100][..], &[1400], &[500, 500, 500]] {
            let sync_times_ms = [slow_times_ms, &[2; 1000]].concat();
            assert_eq!(
                find_detection_time_ms(&sync_times_ms),
                None,
                "{slow_times_ms:?}"
            );
        }
    }
}
