//! Refuses a part of the reads that queue in the sockets because the I/O threads are saturated.
//!
//! A connection is *saturated* if it keeps a backlog although it mostly does not wait for the disk or for its
//! client. Most of that backlog is in the client, where the node cannot measure it. One pipeline of a
//! bulk job looks like that too, and harms nobody. So reads are refused only while the saturated
//! connections number three quarters of the threads, and at least three.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use waybill_protocol::{Error, ErrorCode};

/// A connection is judged after each period of at least this length.
const PERIOD: Duration = Duration::from_millis(250);
/// The mean length of the unexecuted requests at the end of a turn: several hundred reads.
const MIN_BACKLOG_BYTES: usize = 32 << 10;
const MIN_RUNNABLE_SHARE: f64 = 0.5;
/// One turn counts for at most this, so that a pause of the process begins no refusals.
const MAX_COUNTED_TURN_TIME: Duration = Duration::from_millis(100);
const MIN_SATURATED_CONNECTION_COUNT: usize = 3;

/// The connections of a node that were saturated most recently.
pub struct Saturation {
    /// The ids of at most `overload_count` clients, each with the end of its period. Newest first.
    reports: Mutex<VecDeque<(u64, Instant)>>,
    overload_count: usize,
}

impl Saturation {
    pub fn new(io_thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            reports: Mutex::default(),
            overload_count: (io_thread_count * 3 / 4).max(MIN_SATURATED_CONNECTION_COUNT),
        })
    }

    /// Returns whether the node is overloaded.
    fn report_client(&self, client_id: u64, now: Instant) -> bool {
        let mut reports = self.reports.lock();
        reports.retain(|&(id, time)| id != client_id && now - time < 2 * PERIOD);
        reports.push_front((client_id, now));
        reports.truncate(self.overload_count);
        reports.len() == self.overload_count
    }
}

struct Period {
    start_time: Instant,
    runnable_time: Duration,
    turn_count: usize,
    total_backlog_bytes: usize,
}

impl Period {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            runnable_time: Duration::ZERO,
            turn_count: 0,
            total_backlog_bytes: 0,
        }
    }

    fn is_saturated(&self, now: Instant) -> bool {
        self.runnable_time.div_duration_f64(now - self.start_time) >= MIN_RUNNABLE_SHARE
            && self.total_backlog_bytes >= self.turn_count * MIN_BACKLOG_BYTES
    }
}

/// The state of one connection.
pub struct ReadBacklog {
    saturation: Arc<Saturation>,
    client_id: u64,
    period: Period,
    /// When the current turn has begun, unless the connection has been blocked since.
    turn_start_time: Option<Instant>,
    /// The length of the last turn without a block. It stands for those with one.
    turn_time: Duration,
    is_overloaded: bool,
    is_refusing: bool,
}

impl ReadBacklog {
    pub fn new(saturation: Arc<Saturation>, client_id: u64, now: Instant) -> Self {
        Self {
            saturation,
            client_id,
            period: Period::new(now),
            turn_start_time: None,
            turn_time: Duration::ZERO,
            is_overloaded: false,
            is_refusing: false,
        }
    }

    /// Follows a yield, and decides on the reads of the next turn. In an overload every second turn
    /// is refused, so that about half of the time still goes to answers, whatever the load.
    pub fn record_turn(&mut self, backlog_bytes: usize, now: Instant) {
        if let Some(start_time) = self.turn_start_time.replace(now) {
            self.turn_time = (now - start_time).min(MAX_COUNTED_TURN_TIME);
        }
        self.period.runnable_time += self.turn_time;
        self.period.turn_count += 1;
        self.period.total_backlog_bytes += backlog_bytes;
        if now - self.period.start_time >= PERIOD {
            self.is_overloaded =
                self.period.is_saturated(now) && self.saturation.report_client(self.client_id, now);
            self.period = Period::new(now);
        }
        self.is_refusing =
            self.is_overloaded && !self.is_refusing && backlog_bytes >= MIN_BACKLOG_BYTES;
    }

    /// Must be called when the connection waits for anything but its next turn.
    #[inline]
    pub fn record_block(&mut self) {
        (self.turn_start_time, self.is_refusing) = (None, false);
    }

    #[inline]
    pub fn admit_read(&self) -> Result<(), Error> {
        if self.is_refusing {
            let message = "the cores are overloaded: the reads of this connection keep queueing";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_TIME: Duration = Duration::from_millis(1);

    /// Returns which of 1,000 turns of the last connection are refused, on a node with four threads.
    /// Every tenth turn is longer by `block_time`.
    fn list_refusals(
        connection_count: u64,
        backlog_bytes: usize,
        [turn_time, block_time]: [Duration; 2],
    ) -> Vec<bool> {
        let (saturation, mut now) = (Saturation::new(4), Instant::now());
        let create_backlog = |id| ReadBacklog::new(saturation.clone(), id, now);
        let mut backlogs = Vec::from_iter((0..connection_count).map(create_backlog));
        let run_turn = |index: usize| {
            now += turn_time;
            if index.is_multiple_of(10) && !block_time.is_zero() {
                now += block_time;
                backlogs.iter_mut().for_each(ReadBacklog::record_block);
            }
            for backlog in &mut backlogs {
                backlog.record_turn(backlog_bytes, now);
            }
            backlogs.last().unwrap().admit_read().is_err()
        };
        (0..1000).map(run_turn).collect()
    }

    #[test]
    fn saturated_connection_on_each_thread_has_every_second_turn_refused() {
        let refusals = list_refusals(4, MIN_BACKLOG_BYTES, [TURN_TIME, Duration::ZERO]);
        assert!(!refusals[..249].contains(&true));
        assert!(
            refusals[249..]
                .array_windows()
                .all(|[first, second]| first != second)
        );
        assert!(list_refusals(4, MIN_BACKLOG_BYTES, [TURN_TIME; 2]).contains(&true));
    }

    #[test]
    fn short_backlogs_and_few_connections_are_not_refused() {
        let times = [TURN_TIME, Duration::ZERO];
        assert!(!list_refusals(100, MIN_BACKLOG_BYTES - 1, times).contains(&true));
        assert!(!list_refusals(2, 100 * MIN_BACKLOG_BYTES, times).contains(&true));
    }

    #[test]
    fn waits_for_the_client_and_pauses_of_the_process_refuse_nothing() {
        for times in [[TURN_TIME, 11 * TURN_TIME], [PERIOD, Duration::ZERO]] {
            assert!(!list_refusals(100, 100 * MIN_BACKLOG_BYTES, times).contains(&true));
        }
    }
}
