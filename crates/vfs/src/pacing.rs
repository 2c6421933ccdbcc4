//! Keeps bulk I/O from queueing ahead of the log's syncs.
//!
//! A device may serve requests first come, first served, and a commit makes at least four of them
//! in a row. So a process issues its bulk requests one at a time, and after each one it leaves the
//! device idle for a multiple of the time that the request took. That time includes queueing, so
//! processes that share a device back off together. A limit on the rate spreads the requests further.
//! See `journal/disk-scheduling.md`.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// The size of one bulk request: about 100 µs of a fast device's time.
pub const BULK_REQUEST_BYTES: usize = 256 << 10;

/// Keeps one slow request from stopping the bulk I/O for long.
const MAX_IDLE_TIME: Duration = Duration::from_millis(10);

/// The spacing of the bulk requests of a process.
#[derive(Clone, Copy, Debug)]
pub struct BulkPace {
    /// The least idle time after a request, as a multiple of its duration.
    pub idle_ratio: f64,
    /// The limit on requests, each counted as [`BULK_REQUEST_BYTES`]. It may be infinite.
    pub max_bytes_per_second: f64,
}

impl BulkPace {
    /// Returns the idle time after a request that has taken `duration`.
    fn compute_idle_time(self, duration: Duration) -> Duration {
        let period = Duration::from_secs_f64(BULK_REQUEST_BYTES as f64 / self.max_bytes_per_second);
        (duration.mul_f64(self.idle_ratio).min(MAX_IDLE_TIME)).max(period.saturating_sub(duration))
    }
}

static PACE: Mutex<Option<BulkPace>> = Mutex::new(None);
static NEXT_REQUEST_TIME: Mutex<Option<Instant>> = Mutex::new(None);

/// Lets only one deferrable request at a time compete with the urgent ones.
static DEFERRABLE_QUEUE: Mutex<()> = Mutex::new(());

thread_local! {
    static IS_URGENT: Cell<bool> = const { Cell::new(false) };
}

/// Gives the calling thread as many turns as all threads without this priority have together.
pub fn prioritize_bulk_requests() {
    IS_URGENT.set(true);
}

/// Sets the pace of this process. The initial value, `None`, also lets requests run concurrently.
pub fn set_bulk_pace(pace: Option<BulkPace>) {
    *PACE.lock() = pace;
}

/// Runs `request`, which transfers or frees about [`BULK_REQUEST_BYTES`], when its turn comes.
pub fn run_bulk_request<T>(request: impl FnOnce() -> T) -> T {
    let Some(pace) = *PACE.lock() else {
        return request();
    };
    let queue_guard = (!IS_URGENT.get()).then(|| DEFERRABLE_QUEUE.lock());
    let mut next_request_time = NEXT_REQUEST_TIME.lock();
    if let Some(time) = *next_request_time {
        thread::sleep(time.saturating_duration_since(Instant::now()));
    }
    let start_time = Instant::now();
    let result = request();
    let idle_time = pace.compute_idle_time(start_time.elapsed());
    *next_request_time = Some(Instant::now() + idle_time);
    MutexGuard::unlock_fair(next_request_time);
    queue_guard.into_iter().for_each(MutexGuard::unlock_fair);
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_satisfies_both_the_ratio_and_the_rate() {
        for (requests_per_second, duration_ms, expected_ms) in [
            (125.0, 1, 7),
            (125.0, 5, 5),
            (125.0, 50, 10),
            (f64::INFINITY, 1, 1),
        ] {
            let pace = BulkPace {
                idle_ratio: 1.0,
                max_bytes_per_second: requests_per_second * BULK_REQUEST_BYTES as f64,
            };
            let idle_time = pace.compute_idle_time(Duration::from_millis(duration_ms));
            assert_eq!(idle_time, Duration::from_millis(expected_ms));
        }
    }
}
