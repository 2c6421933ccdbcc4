//! Tells from the growth of the log whether the node is idle, for the merge policy of the store.

use std::time::Duration;

use waybill_store::WriteLoad;

/// The node is idle after this long with less than `IDLE_LOG_BYTES` of new log.
const IDLE_DELAY: Duration = Duration::from_secs(5);
const IDLE_LOG_BYTES: u64 = 4 << 20;

/// Holds the moment at which the log last grew by `IDLE_LOG_BYTES`.
pub struct WriteLoadMeter {
    time: Duration,
    written_bytes: u64,
}

impl WriteLoadMeter {
    pub fn new(time: Duration) -> Self {
        Self {
            time,
            written_bytes: 0,
        }
    }

    /// Returns the load at `time`, given the total of the bytes written to the log.
    pub fn update(&mut self, time: Duration, written_bytes: u64) -> WriteLoad {
        if written_bytes >= self.written_bytes + IDLE_LOG_BYTES {
            (self.time, self.written_bytes) = (time, written_bytes);
        }
        match time >= self.time + IDLE_DELAY {
            true => WriteLoad::Idle,
            false => WriteLoad::Busy,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_follows_the_log_rate() {
        let mut meter = WriteLoadMeter::new(Duration::ZERO);
        let loads = [(3, 120), (7, 121), (8, 122), (9, 130)].map(|(seconds, megabytes)| {
            meter.update(Duration::from_secs(seconds), megabytes << 20)
        });
        use WriteLoad::{Busy, Idle};
        assert_eq!(loads, [Busy, Busy, Idle, Busy]);
    }
}
