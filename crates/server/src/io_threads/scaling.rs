//! Decides how many I/O threads serve the connections.
//!
//! Waking a thread costs more than a small request. Fewer, busier threads find more requests waiting,
//! and leave more cores to the engine's stages. So only as many are active as the load needs.
//! `journal/io-threads.md` has the measurements.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A thread reports its busy time after this interval times the number of active threads. With fewer
/// of them, a burst builds a backlog faster.
const REPORT_INTERVAL: Duration = Duration::from_millis(3);
/// Each report of this utilization activates one more thread, so a burst doubles them.
const SATURATED_UTILIZATION: f64 = 0.98;
/// The other limits apply to the busiest thread in a period of this length.
const PERIOD: Duration = Duration::from_millis(150);
const MAX_UTILIZATION: f64 = 0.9;
/// Below this, one thread is deactivated if the others would stay below [`MAX_PROJECTED_UTILIZATION`].
const MIN_UTILIZATION: f64 = 0.7;
const MAX_PROJECTED_UTILIZATION: f64 = 0.85;

/// The time since `start_time` in which a thread has not waited for events.
pub struct BusyTime {
    start_time: Instant,
    pub total: Duration,
}

impl BusyTime {
    pub fn new(start_time: Instant) -> Self {
        let total = Duration::ZERO;
        Self { start_time, total }
    }
}

struct Period {
    start_time: Instant,
    /// For each thread, the sums of the busy and of the elapsed times of its reports.
    totals: Vec<(Duration, Duration)>,
}

impl Period {
    fn get_max_utilization(&self) -> f64 {
        // A few short reports must not stand for the whole period.
        let divide = |(busy_time, elapsed): &(Duration, Duration)| {
            busy_time.div_duration_f64(*elapsed.max(&(PERIOD / 2)))
        };
        self.totals.iter().map(divide).fold(0.0, f64::max)
    }
}

pub struct ThreadScaler {
    thread_count: usize,
    /// The threads with a lower index are active. Changes only under the lock of `period`.
    active_count: AtomicUsize,
    period: Mutex<Period>,
}

impl ThreadScaler {
    pub fn new(thread_count: usize, start_time: Instant) -> Self {
        let totals = vec![Default::default(); thread_count];
        Self {
            thread_count,
            active_count: thread_count.into(),
            period: Mutex::new(Period { start_time, totals }),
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

    /// Evaluates and restarts the `busy_time` of a thread, if its report is due.
    #[inline]
    pub fn report_busy_time(&self, thread_index: usize, busy_time: &mut BusyTime, now: Instant) {
        if now - busy_time.start_time >= REPORT_INTERVAL * self.active_count.load(Relaxed) as u32 {
            self.adjust_active_count(thread_index, busy_time, now);
            *busy_time = BusyTime::new(now);
        }
    }

    fn adjust_active_count(&self, thread_index: usize, report: &BusyTime, now: Instant) {
        let (mut period, elapsed) = (self.period.lock(), now - report.start_time);
        let totals = &mut period.totals[thread_index];
        *totals = (totals.0 + report.total, totals.1 + elapsed);
        let is_saturated = report.total.div_duration_f64(elapsed) >= SATURATED_UTILIZATION;
        if !is_saturated && now - period.start_time < PERIOD {
            return;
        }
        let mut count = self.active_count.load(Relaxed);
        let load = period.get_max_utilization() * count as f64;
        let get_utilization = |count: usize| load / count as f64;
        if is_saturated || get_utilization(count) > MAX_UTILIZATION {
            count = (count + 1).min(self.thread_count);
        } else {
            while count > 1
                && get_utilization(count) < MIN_UTILIZATION
                && get_utilization(count - 1) < MAX_PROJECTED_UTILIZATION
            {
                count -= 1;
            }
        }
        period.start_time = now;
        period.totals.fill(Default::default());
        self.active_count.store(count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the active threads after each phase. A phase has a load in cores, the number of
    /// threads that can share it, and a duration in milliseconds.
    fn simulate_load<const N: usize>(phases: [(f64, usize, u32); N]) -> [usize; N] {
        let (mut now, step) = (Instant::now(), Duration::from_millis(1));
        let scaler = ThreadScaler::new(8, now);
        let mut threads = [now; 8].map(BusyTime::new);
        phases.map(|(load, max_busy_count, duration_ms)| {
            for _ in 0..duration_ms {
                now += step;
                let busy_count = scaler.active_count.load(Relaxed).min(max_busy_count);
                for (index, busy_time) in threads[..busy_count].iter_mut().enumerate() {
                    busy_time.total += step.mul_f64(f64::min(load / busy_count as f64, 1.0));
                    scaler.report_busy_time(index, busy_time, now);
                }
            }
            scaler.active_count.load(Relaxed)
        })
    }

    #[test]
    fn active_threads_follow_the_load() {
        let phases = [(0.1, 8, 500), (20.0, 8, 50), (1.2, 8, 500), (2.2, 8, 500)];
        assert_eq!(simulate_load(phases), [1, 8, 2, 3]);
    }

    #[test]
    fn thread_stays_active_if_the_others_would_be_nearly_saturated() {
        assert_eq!(simulate_load([(0.88, 8, 1000), (0.8, 8, 500)]), [2, 1]);
    }

    #[test]
    fn one_saturated_thread_activates_all_others() {
        assert_eq!(simulate_load([(0.1, 8, 500), (1.0, 1, 1000)]), [1, 8]);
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
