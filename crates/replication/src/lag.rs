//! Measures a follower's lag without synchronized clocks.
//!
//! The lag is the age of the newest [`Mark`] whose LSN the follower has applied: the follower's
//! state includes every commit that was acknowledged longer ago than that. Without new marks, as
//! on a silent link, the lag grows. It is an upper bound, provided that clocks run at equal rates.

use std::collections::VecDeque;
use std::time::Duration;

use waybill_wal::Lsn;

use crate::protocol::{Mark, Timestamp};

/// The lag of a follower that has not reached any mark since it started.
pub const UNKNOWN_LAG: Duration = Duration::from_millis(u32::MAX as u64);

const MAX_PENDING_MARKS: usize = 1024;

/// Converts an upstream's time to a time of its follower that is certainly not later.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockOffset(i64);

impl ClockOffset {
    /// The follower's clock showed at least `sent_at` when its message arrived at `received_at`.
    /// The error is the one-way delay of that message.
    pub fn new(sent_at: Timestamp, received_at: Duration) -> Self {
        Self(sent_at.0.saturating_sub(Timestamp::from(received_at).0))
    }

    pub fn convert_mark(self, mark: Mark) -> Mark {
        let time = Timestamp(mark.time.0.saturating_add(self.0));
        Mark { time, ..mark }
    }
}

#[derive(Debug, Default)]
pub(crate) struct LagTracker {
    reached: Option<Mark>,
    /// The marks not yet reached, in ascending order of both time and LSN.
    pending: VecDeque<Mark>,
}

impl LagTracker {
    pub fn add_mark(&mut self, mark: Mark, applied_lsn: Lsn) {
        if self
            .get_newest_mark()
            .is_some_and(|newest| mark.time <= newest.time)
        {
            return;
        }
        while self
            .pending
            .pop_back_if(|older| older.lsn >= mark.lsn)
            .is_some()
        {}
        if self.pending.len() == MAX_PENDING_MARKS {
            // Dropping marks only makes the bound coarser.
            self.pending = self.pending.iter().copied().step_by(2).collect();
        }
        self.pending.push_back(mark);
        self.advance_to(applied_lsn);
    }

    /// Returns the mark that a relay forwards. It holds whether or not the relay has reached it.
    pub fn get_newest_mark(&self) -> Option<Mark> {
        self.pending.back().copied().or(self.reached)
    }

    pub fn get_lag(&mut self, now: Duration, applied_lsn: Lsn) -> Duration {
        self.advance_to(applied_lsn);
        self.reached
            .map_or(UNKNOWN_LAG, |mark| mark.time.get_age(now).min(UNKNOWN_LAG))
    }

    fn advance_to(&mut self, applied_lsn: Lsn) {
        while let Some(mark) = self.pending.pop_front_if(|mark| mark.lsn <= applied_lsn) {
            self.reached = Some(mark);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn from_ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    fn create_mark(lsn: Lsn, time_ms: u64) -> Mark {
        Mark {
            lsn,
            time: from_ms(time_ms).into(),
        }
    }

    #[test]
    fn lag_is_age_of_newest_applied_mark() {
        let mut tracker = LagTracker::default();
        tracker.add_mark(create_mark(10, 100), 0);
        tracker.add_mark(create_mark(20, 200), 0);
        tracker.add_mark(create_mark(20, 300), 0);
        assert_eq!(tracker.get_lag(from_ms(350), 9), UNKNOWN_LAG);
        assert_eq!(tracker.get_lag(from_ms(350), 19), from_ms(250));
        assert_eq!(tracker.get_lag(from_ms(350), 20), from_ms(50));
        assert_eq!(tracker.get_lag(from_ms(5300), 20), from_ms(5000));
    }

    #[test]
    fn backlog_keeps_memory_bounded_and_lag_an_upper_bound() {
        let mut tracker = LagTracker::default();
        for lsn in 1..=60_000 {
            tracker.add_mark(create_mark(lsn, lsn), 0);
            assert!(tracker.pending.len() <= MAX_PENDING_MARKS);
        }
        for applied_lsn in (1..60_000).step_by(997) {
            assert!(tracker.get_lag(from_ms(60_000), applied_lsn) >= from_ms(60_000 - applied_lsn));
        }
        assert_eq!(tracker.get_lag(from_ms(60_000), 60_000), Duration::ZERO);
    }

    #[test]
    fn mark_older_than_follower_clock_keeps_its_age() {
        // The follower's clock shows 1 s when the relay's shows 900 s; the mark is 60 s old.
        let offset = ClockOffset::new(from_ms(1000).into(), from_ms(900_000));
        let mut tracker = LagTracker::default();
        tracker.add_mark(offset.convert_mark(create_mark(7, 840_000)), 7);
        assert_eq!(tracker.get_lag(from_ms(1000), 7), from_ms(60_000));
    }
}
