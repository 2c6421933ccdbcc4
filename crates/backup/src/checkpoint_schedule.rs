//! Decides when a backup takes its next checkpoint, and from which node.
//!
//! Table files differ between nodes, so a checkpoint of another node is a full copy. A checkpoint
//! therefore waits for the node of the previous one, while the log comes from any node.

use std::time::{Duration, Instant};

/// The longest wait for that node, unless the checkpoint interval is shorter.
const MAX_SOURCE_WAIT: Duration = Duration::from_secs(30 * 60);
/// The wait is divided into this many attempts, each of which interrupts the log for a moment.
const ATTEMPT_COUNT: u32 = 32;
/// The longest wait for a node to repair a damaged table file, and the time between two attempts.
const MAX_REPAIR_WAIT: Duration = Duration::from_secs(10 * 60);
const REPAIR_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct CheckpointSchedule {
    interval: Duration,
    /// The next checkpoint is due once the duration has passed since the instant.
    delay: Option<(Instant, Duration)>,
    /// The address of the node whose files the repository has.
    source: Option<String>,
    /// When a due checkpoint first found `source` unavailable.
    wait_start_time: Option<Instant>,
    /// When a due checkpoint first had a damaged file.
    damage_time: Option<Instant>,
}

impl CheckpointSchedule {
    /// The first checkpoint is due at once.
    pub fn new(interval: Duration, source: Option<String>) -> Self {
        Self {
            interval,
            delay: None,
            source,
            wait_start_time: None,
            damage_time: None,
        }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.delay.is_none_or(|(time, delay)| now - time >= delay)
    }

    /// Returns the only node from which the next checkpoint may come, if there is one.
    pub fn get_awaited_source(&self, now: Instant) -> Option<&str> {
        let is_waiting = (self.wait_start_time).is_none_or(|time| now - time < self.get_max_wait());
        self.source.as_deref().filter(|_| is_waiting)
    }

    /// Returns whether the due checkpoint may come from `address`, and otherwise postpones it.
    pub fn accept_source(&mut self, address: &str, now: Instant) -> bool {
        let is_accepted = self
            .get_awaited_source(now)
            .is_none_or(|source| source == address);
        if !is_accepted {
            self.wait_start_time.get_or_insert(now);
            self.delay = Some((now, self.get_max_wait() / ATTEMPT_COUNT));
        }
        is_accepted
    }

    /// Postpones a checkpoint that has a damaged file. Returns `false` once no repair is expected.
    pub fn wait_for_repair(&mut self, now: Instant) -> bool {
        self.delay = Some((now, REPAIR_RETRY_INTERVAL));
        now - *self.damage_time.get_or_insert(now) < MAX_REPAIR_WAIT
    }

    pub fn record_checkpoint(&mut self, address: &str, now: Instant) {
        *self = Self::new(self.interval, Some(address.to_owned()));
        self.delay = Some((now, self.interval));
    }

    /// Makes a checkpoint of any node due, because the repository lacks objects.
    pub fn require_checkpoint(&mut self) {
        *self = Self::new(self.interval, None);
    }

    fn get_max_wait(&self) -> Duration {
        self.interval.min(MAX_SOURCE_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_waits_for_the_previous_source_until_a_deadline() {
        let start_time = Instant::now();
        let get_time = |minutes: u64| start_time + Duration::from_secs(60 * minutes);
        let mut schedule = CheckpointSchedule::new(Duration::from_secs(3600), None);
        assert!(schedule.is_due(get_time(0)) && schedule.accept_source("a", get_time(0)));
        schedule.record_checkpoint("a", get_time(0));
        assert!(!schedule.is_due(get_time(59)));

        for minutes in 60..90 {
            assert!(schedule.is_due(get_time(minutes)));
            assert!(schedule.accept_source("a", get_time(minutes)));
            assert!(!schedule.accept_source("b", get_time(minutes)));
            assert!(!schedule.is_due(get_time(minutes)));
        }

        assert!(schedule.accept_source("b", get_time(90)));
        schedule.record_checkpoint("b", get_time(90));
        assert_eq!(schedule.get_awaited_source(get_time(150)), Some("b"));
        let waits = [150, 159, 160].map(|minutes| schedule.wait_for_repair(get_time(minutes)));
        assert_eq!(waits, [true, true, false]);
    }
}
