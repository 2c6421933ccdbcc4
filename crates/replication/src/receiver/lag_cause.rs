//! Finds out what a lagging follower waits for, and says so in its log.

use std::time::Duration;

use waybill_engine::Database;
use waybill_wal::Lsn;

use super::Receiver;

const WINDOW: Duration = Duration::from_secs(10);
const MIN_REPORTED_LAG: Duration = Duration::from_secs(5);
/// A follower that keeps up applies a frame well within this time of its arrival.
const MAX_REGULAR_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Bottleneck {
    #[default]
    Link,
    Log,
    Replay,
}

/// The time since `start` that the follower has spent waiting for each [`Bottleneck`].
#[derive(Default)]
pub(super) struct WaitTimes {
    start: Option<Duration>,
    durations: [Duration; 3],
    current: Bottleneck,
    /// A frame that is watched until it is applied, and a time by which it had arrived.
    probe: (Lsn, Duration),
}

impl WaitTimes {
    /// Starts a wait for `bottleneck`. Returns the percentage of each at the end of a window.
    fn begin_wait(&mut self, now: Duration, bottleneck: Bottleneck) -> Option<[u32; 3]> {
        let elapsed = now.saturating_sub(*self.start.get_or_insert(now));
        let counted: Duration = self.durations.iter().sum();
        self.durations[self.current as usize] += elapsed.saturating_sub(counted);
        self.current = bottleneck;
        (elapsed >= WINDOW).then(|| {
            self.start = Some(now);
            let durations = std::mem::take(&mut self.durations);
            durations.map(|duration| (100.0 * duration.div_duration_f64(elapsed)).round() as u32)
        })
    }
}

impl Receiver {
    pub(super) fn explain_lag(&mut self, now: Duration, database: &Database) {
        let (lsn, received_at) = &mut self.wait_times.probe;
        if database.get_applied_lsn() >= *lsn {
            (*lsn, *received_at) = (database.get_appended_position().lsn, now);
        }
        let is_late = now >= *received_at + MAX_REGULAR_DELAY || !database.has_append_capacity();
        let bottleneck = match is_late {
            false => Bottleneck::Link,
            true if database.get_log().get_durable_position().lsn < *lsn => Bottleneck::Log,
            true => Bottleneck::Replay,
        };
        if let Some([link, log, replay]) = self.wait_times.begin_wait(now, bottleneck)
            && self.node.get_shared().is_serving()
            && (self.last_heartbeat)
                .is_some_and(|heartbeat| heartbeat.quorum_lsn > database.get_applied_lsn())
            && let lag = self.node.get_lag(now)
            && lag >= MIN_REPORTED_LAG
        {
            tracing::warn!(
                "this follower lags by {lag:.0?}; it has waited for the link or its upstream for \
                 {link}% of the last {WINDOW:?}, for writes of its log for {log}%, and for replay \
                 or flushes for {replay}%"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Bottleneck::{Link, Log, Replay};
    use super::*;

    #[test]
    fn each_window_is_divided_among_the_waits() {
        let mut times = WaitTimes::default();
        let results = [
            (100, Link),
            (101, Log),
            (108, Replay),
            (110, Log),
            (120, Link),
        ]
        .map(|(second, bottleneck)| times.begin_wait(Duration::from_secs(second), bottleneck));
        assert_eq!(
            results,
            [None, None, None, Some([10, 70, 20]), Some([0, 100, 0])]
        );
    }
}
