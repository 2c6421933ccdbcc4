//! Measures for how long writes have been pending while none was decided, whatever the cause.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::counters::{get_decided_write_count, has_pending_writes};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct WriteStallMonitor {
    /// The count of decided writes and the time at the first sample of the stall.
    stall_start: Mutex<Option<(u64, Instant)>>,
}

impl WriteStallMonitor {
    pub async fn sample_writes(&self) -> Infallible {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            if self.get_start_time().is_none() {
                *self.stall_start.lock() =
                    has_pending_writes().then(|| (get_decided_write_count(), Instant::now()));
            }
        }
    }

    /// Returns zero unless a stall is in progress.
    pub fn get_duration(&self) -> Duration {
        self.get_start_time()
            .map_or(Duration::ZERO, |time| time.elapsed())
    }

    fn get_start_time(&self) -> Option<Instant> {
        let (decided_count, start_time) = (*self.stall_start.lock())?;
        (decided_count == get_decided_write_count() && has_pending_writes()).then_some(start_time)
    }
}
