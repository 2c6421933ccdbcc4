//! Sends readers to the followers while the primary is behind on its commits.
//!
//! Only the primary can commit, but a connection that was opened to a follower stays when that is elected.
//! Its reads then keep the new primary from working off its backlog. See `journal/commit-admission.md`.

use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use waybill_protocol::{Error, ErrorCode};
use waybill_replication::{NodeStatus, StreamState};

use crate::context::ServerContext;

const INTERVAL: Duration = Duration::from_millis(100);
/// 2,000 reads per second cost little even if they are cold.
const READS_PER_INTERVAL: usize = 200;
/// The score rises by 1 after an interval in which commits have queued, and otherwise falls by 1.
/// Refusals begin at this score, and end at 0.
const SHEDDING_SCORE: u32 = 10;
const MAX_SCORE: u32 = 30;

/// The reads that the current interval still admits, or `usize::MAX` for all.
pub struct ReadShedding(AtomicUsize);

impl Default for ReadShedding {
    fn default() -> Self {
        Self(usize::MAX.into())
    }
}

impl ReadShedding {
    /// Admits a read that a follower could answer as well.
    #[inline]
    pub fn admit_read(&self) -> Result<(), Error> {
        let decrement = |count| (1..usize::MAX).contains(&count).then(|| count - 1);
        if self.0.fetch_update(Relaxed, Relaxed, decrement) == Err(0) {
            let message = "the primary is overloaded by commits: read from a follower";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}

/// Renews the allowance of reads after each interval.
pub async fn control_read_shedding(context: &ServerContext) -> Infallible {
    let mut detector = BacklogDetector::default();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let is_shedding = detector.add_sample(context.commit_admission.take_has_queued())
            && has_streaming_follower(&context.node.get_status());
        let allowance = match is_shedding {
            true => READS_PER_INTERVAL,
            false => usize::MAX,
        };
        context.read_shedding.0.store(allowance, Relaxed);
    }
}

fn has_streaming_follower(status: &NodeStatus) -> bool {
    status
        .followers
        .iter()
        .any(|follower| follower.state == StreamState::Streaming)
}

#[derive(Default)]
struct BacklogDetector {
    score: u32,
    has_backlog: bool,
}

impl BacklogDetector {
    /// Returns whether commits have a lasting backlog.
    fn add_sample(&mut self, has_queued: bool) -> bool {
        self.score = match has_queued {
            true => MAX_SCORE.min(self.score + 1),
            false => self.score.saturating_sub(1),
        };
        self.has_backlog = self.score >= SHEDDING_SCORE || (self.has_backlog && self.score > 0);
        self.has_backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_begins_after_a_second_and_outlasts_short_gaps_but_not_rare_bursts() {
        let mut detector = BacklogDetector::default();
        let mut count_backlog_samples = |pattern: &[bool], count: usize| {
            let samples = pattern.iter().cycle().take(count);
            samples
                .filter(|&&sample| detector.add_sample(sample))
                .count()
        };
        assert_eq!(count_backlog_samples(&[true, false, false], 99), 0);
        assert_eq!(count_backlog_samples(&[true], 10), 1);
        assert_eq!(count_backlog_samples(&[false, true, true], 99), 99);
        assert!(count_backlog_samples(&[false, false, false, true], 100) < 60);
        assert_eq!(count_backlog_samples(&[false], 1), 0);
    }
}
