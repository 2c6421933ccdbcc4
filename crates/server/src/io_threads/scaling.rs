//! Decides how many I/O threads serve the connections.
//!
//! Waking a thread costs more than a small request. Fewer, busier threads find the next request
//! waiting more often, so only as many are active as the load needs. A thread is added within
//! milliseconds, and removed slowly.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A thread reports its busy time after this long.
const REPORT_INTERVAL: Duration = Duration::from_millis(4);
/// Each report of a higher utilization activates one more thread.
const MAX_UTILIZATION: f64 = 0.92;
/// After this long without such a report, one thread is deactivated if the mean utilization of the
/// others would stay below the target.
const SHRINK_INTERVAL: Duration = Duration::from_millis(100);
const TARGET_UTILIZATION: f64 = 0.65;

/// The time spent on connections since `start_time`.
pub struct BusyTime {
    start_time: Instant,
    total: Duration,
}

impl BusyTime {
    pub fn new(start_time: Instant) -> Self {
        let total = Duration::ZERO;
        Self { start_time, total }
    }

    /// Returns how many threads were busy on average.
    fn get_utilization(&self, now: Instant) -> f64 {
        self.total.div_duration_f64(now - self.start_time)
    }
}

pub struct ThreadScaler {
    thread_count: usize,
    /// The threads with a lower index are active. Changes only under the lock of `all_threads`.
    active_count: AtomicUsize,
    /// Boxed, so that its writes do not evict `active_count`, which every poll reads.
    all_threads: Box<Mutex<BusyTime>>,
}

impl ThreadScaler {
    pub fn new(thread_count: usize, now: Instant) -> Self {
        Self {
            thread_count,
            active_count: thread_count.into(),
            all_threads: Box::new(Mutex::new(BusyTime::new(now))),
        }
    }

    /// Returns the index of an active thread. Consecutive ids are spread evenly, and each keeps its
    /// own thread for as long as that is active.
    #[inline]
    pub fn choose_thread(&self, client_id: u64) -> usize {
        let (id, active_count) = (client_id as usize, self.active_count.load(Relaxed));
        match id % self.thread_count {
            own_index if own_index < active_count => own_index,
            own_index => (own_index + id / self.thread_count) % active_count,
        }
    }

    /// Adds the work from `start_time` until `now` to the calling thread's `busy_time`.
    #[inline]
    pub fn record_work(&self, busy_time: &mut BusyTime, start_time: Instant, now: Instant) {
        busy_time.total += now - start_time;
        if now - busy_time.start_time >= REPORT_INTERVAL {
            self.adjust_active_count(&std::mem::replace(busy_time, BusyTime::new(now)), now);
        }
    }

    fn adjust_active_count(&self, report: &BusyTime, now: Instant) {
        let mut all_threads = self.all_threads.lock();
        all_threads.total += report.total;
        let mut active_count = self.active_count.load(Relaxed);
        if report.get_utilization(now) > MAX_UTILIZATION {
            active_count = (active_count + 1).min(self.thread_count);
        } else if now - all_threads.start_time < SHRINK_INTERVAL {
            return;
        } else if all_threads.get_utilization(now) < TARGET_UTILIZATION * (active_count - 1) as f64
        {
            active_count -= 1;
        }
        *all_threads = BusyTime::new(now);
        self.active_count.store(active_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_threads_follow_the_load() {
        let mut now = Instant::now();
        let scaler = ThreadScaler::new(8, now);
        let mut threads: Vec<_> = (0..8).map(|_| BusyTime::new(now)).collect();
        for (busy_core_count, duration_ms, expected_count) in [
            (0.1, 1000, 1),
            (5.0, 20, 8),
            (1.0, 1000, 2),
            (1.5, 1000, 2),
            (20.0, 20, 8),
        ] {
            for _ in 0..duration_ms {
                let step = Duration::from_millis(1);
                now += step;
                let active_count = scaler.active_count.load(Relaxed);
                let work = step.mul_f64(f64::min(busy_core_count / active_count as f64, 1.0));
                for busy_time in &mut threads[..active_count] {
                    scaler.record_work(busy_time, now - work, now);
                }
            }
            let active_count = scaler.active_count.load(Relaxed);
            assert_eq!(
                active_count, expected_count,
                "busy_core_count={busy_core_count}"
            );
        }
    }

    #[test]
    fn connections_are_spread_evenly_over_the_active_threads() {
        let scaler = ThreadScaler::new(8, Instant::now());
        for active_count in 1..=8 {
            scaler.active_count.store(active_count, Relaxed);
            let mut counts = vec![0usize; active_count];
            (1..=64).for_each(|id| counts[scaler.choose_thread(id)] += 1);
            assert!(
                counts
                    .iter()
                    .all(|count| count.abs_diff(64 / active_count) <= 2),
                "{counts:?}"
            );
        }
    }
}
