//! Classifies the rate at which the log grows, for the merge policy of the store.

use std::time::Duration;

use waybill_store::WriteLoad;

/// The node is idle after this long with less than `IDLE_LOG_BYTES` of new log.
const IDLE_DELAY: Duration = Duration::from_secs(5);
const IDLE_LOG_BYTES: u64 = 4 << 20;
/// The load is heavy if the log grew at this rate during the last sample.
const HEAVY_BYTES_PER_SECOND: f64 = 32e6;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Sample {
    time: Duration,
    written_bytes: u64,
}

pub struct WriteLoadMeter {
    /// When the log last grew by `IDLE_LOG_BYTES`.
    last_activity: Sample,
    last_sample: Sample,
    is_heavy: bool,
}

impl WriteLoadMeter {
    pub fn new(time: Duration) -> Self {
        let sample = Sample {
            time,
            written_bytes: 0,
        };
        Self {
            last_activity: sample,
            last_sample: sample,
            is_heavy: false,
        }
    }

    /// Returns the load at `time`, given the total of the bytes written to the log.
    pub fn update(&mut self, time: Duration, written_bytes: u64) -> WriteLoad {
        let sample = Sample {
            time,
            written_bytes,
        };
        if written_bytes >= self.last_activity.written_bytes + IDLE_LOG_BYTES {
            self.last_activity = sample;
        }
        let elapsed = time - self.last_sample.time;
        if elapsed >= SAMPLE_INTERVAL {
            let new_bytes = (written_bytes - self.last_sample.written_bytes) as f64;
            self.is_heavy = new_bytes >= HEAVY_BYTES_PER_SECOND * elapsed.as_secs_f64();
            self.last_sample = sample;
        }
        if self.is_heavy {
            WriteLoad::Heavy
        } else if time >= self.last_activity.time + IDLE_DELAY {
            WriteLoad::Idle
        } else {
            WriteLoad::Moderate
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_follows_the_log_rate() {
        let mut meter = WriteLoadMeter::new(Duration::ZERO);
        let loads = [(1, 10), (2, 110), (3, 120), (7, 121), (8, 122), (9, 130)].map(
            |(seconds, megabytes)| meter.update(Duration::from_secs(seconds), megabytes << 20),
        );
        use WriteLoad::{Heavy, Idle, Moderate};
        assert_eq!(loads, [Moderate, Heavy, Moderate, Moderate, Idle, Moderate]);
    }
}
