//! Keeps bulk I/O from queueing ahead of the log's syncs.
//!
//! A device may serve requests first come, first served, and a commit makes at least four of them
//! in a row. So a process issues its bulk requests one at a time, and after each one it leaves the
//! device idle for a multiple of the time that the request took. That time includes queueing, so
//! processes that share a device back off together. See `journal/disk-scheduling.md`.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// The size of one bulk request: about 100 µs of a fast device's time.
pub const BULK_REQUEST_BYTES: usize = 256 << 10;

/// Keeps one slow request from stopping the bulk I/O for long.
const MAX_IDLE_TIME: Duration = Duration::from_millis(10);

static IDLE_RATIO: Mutex<Option<f32>> = Mutex::new(None);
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

/// Sets the idle time after each bulk request of this process, as a multiple of its duration. The
/// initial value, `None`, also lets requests run concurrently.
pub fn set_bulk_idle_ratio(ratio: Option<f32>) {
    *IDLE_RATIO.lock() = ratio;
}

/// Runs `request`, which transfers or frees about [`BULK_REQUEST_BYTES`], when its turn comes.
pub fn run_bulk_request<T>(request: impl FnOnce() -> T) -> T {
    let Some(idle_ratio) = *IDLE_RATIO.lock() else {
        return request();
    };
    let queue_guard = (!IS_URGENT.get()).then(|| DEFERRABLE_QUEUE.lock());
    let mut next_request_time = NEXT_REQUEST_TIME.lock();
    if let Some(time) = *next_request_time {
        thread::sleep(time.saturating_duration_since(Instant::now()));
    }
    let start_time = Instant::now();
    let result = request();
    let idle_time = start_time.elapsed().mul_f32(idle_ratio).min(MAX_IDLE_TIME);
    *next_request_time = Some(Instant::now() + idle_time);
    MutexGuard::unlock_fair(next_request_time);
    queue_guard.into_iter().for_each(MutexGuard::unlock_fair);
    result
}
