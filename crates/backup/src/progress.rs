//! Measures how current the archive is, and ends a backup that makes no progress.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use parking_lot::Mutex;
use waybill_wal::Lsn;

/// Bounds the samples that wait for an upload.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Finds the last time whose acknowledged commits are all archived. It is the state of one connection.
#[derive(Debug, Default)]
pub struct Coverage {
    /// An LSN that no acknowledged commit exceeded at each time, oldest first. None is archived yet.
    samples: VecDeque<(Lsn, Instant)>,
}

impl Coverage {
    /// Notes that no acknowledged commit exceeds `lsn` at `now`.
    pub fn add_sample(&mut self, lsn: Lsn, now: Instant) {
        if (self.samples.back()).is_none_or(|&(_, time)| now >= time + SAMPLE_INTERVAL) {
            self.samples.push_back((lsn, now));
        }
    }

    /// Removes the samples through `archived_lsn`, and returns the time of the last.
    pub fn take_covered_time(&mut self, archived_lsn: Lsn) -> Option<Instant> {
        let pop_sample = || self.samples.pop_front_if(|(lsn, _)| *lsn <= archived_lsn);
        Some(std::iter::from_fn(pop_sample).last()?.1)
    }
}

/// When the backup last uploaded data, or found that it had nothing to upload.
#[derive(Debug)]
pub struct ProgressMonitor {
    /// The time of that progress, and the last failure since.
    state: Mutex<(Instant, Option<String>)>,
}

impl ProgressMonitor {
    pub fn new() -> Self {
        Self {
            state: Mutex::new((Instant::now(), None)),
        }
    }

    pub fn record_progress(&self) {
        *self.state.lock() = (Instant::now(), None);
    }

    pub fn record_failure(&self, message: String) {
        self.state.lock().1 = Some(message);
    }

    /// Returns an error once there has been no progress for `timeout`.
    pub async fn wait_for_stall(&self, timeout: Duration) -> anyhow::Error {
        loop {
            let (progress_time, failure) = self.state.lock().clone();
            match timeout.checked_sub(progress_time.elapsed()) {
                Some(remaining) => tokio::time::sleep(remaining).await,
                None => {
                    let cause =
                        failure.unwrap_or("the node or the repository does not respond".into());
                    return anyhow!("nothing was archived within --stall-timeout: {cause}");
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covered_time_advances_only_with_archived_frames() {
        let (mut coverage, start_time) = (Coverage::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        for (lsn, seconds) in [(5, 0), (5, 1), (9, 2), (12, 3)] {
            coverage.add_sample(lsn, get_time(seconds));
        }
        assert_eq!(
            [4, 8, 8, 12].map(|lsn| coverage.take_covered_time(lsn)),
            [None, Some(get_time(1)), None, Some(get_time(3))]
        );
    }
}
