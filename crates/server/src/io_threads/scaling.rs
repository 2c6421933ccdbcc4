//! Decides how many I/O threads serve the connections.
//!
//! Waking a thread costs more than a small request. Fewer, busier threads find more requests waiting,
//! and leave more cores to the engine's stages. So only as many are active as the load needs.
//! `journal/io-threads.md` has the measurements.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::assignment::Assignments;

/// A thread reports its busy time after this interval times the number of active threads. With fewer
/// of them, a burst builds a backlog faster.
const REPORT_INTERVAL: Duration = Duration::from_millis(3);
/// Replaces that interval for a single thread. With a shorter one, each preemption would activate a
/// second thread for [`HOLD_TIME`].
const SINGLE_THREAD_REPORT_INTERVAL: Duration = Duration::from_millis(9);
/// Each report of this utilization activates one more thread, so a burst doubles them.
const SATURATED_UTILIZATION: f64 = 0.98;
/// The other limits apply to the busiest thread in a period of this length.
const PERIOD: Duration = Duration::from_millis(150);
const MAX_UTILIZATION: f64 = 0.8;
/// Threads are deactivated if the others would have stayed below this in each period of [`HOLD_TIME`].
const MAX_PROJECTED_UTILIZATION: f64 = 0.75;
/// The CPU time of a request on a single thread, relative to that on two. A single one wakes half as
/// often, and shares no cache lines with another. See `journal/read-costs.md`.
const SINGLE_THREAD_COST: f64 = 0.8;
/// An activated thread stays for at least this long. A load that saturates the threads now and then
/// would otherwise do so several times per second, and move its connections each time.
const HOLD_TIME: Duration = Duration::from_secs(2);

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
    /// Since then, `needed_count` threads would have sufficed for each earlier period.
    surplus_start_time: Instant,
    needed_count: usize,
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
    assignments: Assignments,
    /// The threads with a lower index are active. Changes only under the lock of `period`.
    active_count: AtomicUsize,
    period: Mutex<Period>,
}

impl ThreadScaler {
    pub fn new(thread_count: usize, start_time: Instant) -> Self {
        let period = Period {
            start_time,
            totals: vec![Default::default(); thread_count],
            surplus_start_time: start_time,
            needed_count: 1,
        };
        Self {
            thread_count,
            assignments: Assignments::new(thread_count),
            active_count: thread_count.into(),
            period: Mutex::new(period),
        }
    }

    /// Returns the index of an active thread.
    #[inline]
    pub fn choose_thread(&self, client_id: u64) -> usize {
        (self.assignments).get_thread_index(client_id, self.active_count.load(Relaxed))
    }

    /// Evaluates and restarts the `busy_time` of a thread, if its report is due.
    #[inline]
    pub fn report_busy_time(&self, thread_index: usize, busy_time: &mut BusyTime, now: Instant) {
        let interval = match self.active_count.load(Relaxed) {
            1 => SINGLE_THREAD_REPORT_INTERVAL,
            count => REPORT_INTERVAL * count as u32,
        };
        if now - busy_time.start_time >= interval {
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
        let utilization = period.get_max_utilization();
        let needed_count = match utilization * count as f64 {
            load if load * SINGLE_THREAD_COST <= MAX_PROJECTED_UTILIZATION => 1,
            load => (load / MAX_PROJECTED_UTILIZATION).ceil() as usize,
        };
        period.needed_count = period.needed_count.max(needed_count);
        let is_overloaded = is_saturated || utilization > MAX_UTILIZATION;
        let has_surplus = !is_overloaded && period.needed_count < count;
        if is_overloaded {
            count = (count + 1).min(self.thread_count);
        } else if has_surplus && now - period.surplus_start_time >= HOLD_TIME {
            // Moving the connections of several threads at once can saturate the others.
            count -= 1;
        }
        if !has_surplus {
            (period.surplus_start_time, period.needed_count) = (now, 1);
        }
        period.start_time = now;
        period.totals.fill(Default::default());
        self.active_count.store(count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the active threads after each phase. A phase has a load in cores, which a single thread
    /// serves for less, the number of threads that can share it, and a duration in milliseconds.
    fn simulate_load<const N: usize>(phases: [(f64, usize, u32); N]) -> [usize; N] {
        let (mut now, step) = (Instant::now(), Duration::from_millis(1));
        let scaler = ThreadScaler::new(8, now);
        let mut threads = [now; 8].map(BusyTime::new);
        phases.map(|(load, max_busy_count, duration_ms)| {
            for _ in 0..duration_ms {
                now += step;
                let active_count = scaler.active_count.load(Relaxed);
                let busy_count = active_count.min(max_busy_count);
                let load = load
                    * if active_count == 1 {
                        SINGLE_THREAD_COST
                    } else {
                        1.0
                    };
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
        let phases = [(0.1, 8, 3500), (20.0, 8, 50), (1.2, 8, 6000), (2.2, 8, 500)];
        assert_eq!(simulate_load(phases), [1, 8, 2, 3]);
    }

    #[test]
    fn thread_stays_active_if_the_others_would_be_nearly_saturated() {
        assert_eq!(simulate_load([(0.97, 8, 5000), (0.9, 8, 2500)]), [2, 1]);
    }

    #[test]
    fn short_saturation_of_a_single_thread_activates_no_other() {
        let (calm, stall) = ((0.8, 8, 500), (2.0, 8, 7));
        let counts = simulate_load([(0.8, 8, 6000), stall, calm, stall, calm]);
        assert_eq!(counts, [1; 5]);
    }

    #[test]
    fn threads_are_deactivated_one_at_a_time() {
        let period = (0.1, 8, 170);
        assert_eq!(simulate_load([(0.1, 8, 1950), period, period]), [8, 7, 6]);
    }

    #[test]
    fn one_saturated_thread_activates_all_others() {
        assert_eq!(simulate_load([(0.1, 8, 3500), (1.3, 1, 1000)]), [1, 8]);
    }

    #[test]
    fn threads_stay_active_between_frequent_bursts() {
        let (calm, burst) = ((0.5, 8, 1000), (3.0, 8, 300));
        let counts = simulate_load([(0.5, 8, 4000), burst, calm, burst, calm]);
        assert!(
            counts[0] == 1 && counts[1..].iter().all(|&count| count >= 4),
            "{counts:?}"
        );
    }
}
