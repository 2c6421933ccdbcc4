//! Refuses the cold reads that exceed the capacity of the disk, so that the others stay fast.
//!
//! By Little's law, reads take at most the target latency while no more are pending than complete
//! within that time. That number is the limit. It applies only after a multiple of it was exceeded
//! without interruption for [`PERSISTENCE_INTERVAL_COUNT`] intervals, so a burst or a short stall of the
//! disk delays reads but fails none.
//!
//! Threads that wait for a core, and disks that complete requests in bursts, need more pending reads
//! for the same rate. So the limit rises while reads are refused although the queue runs empty.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use waybill_engine::UNPACED_PRESSURE;
use waybill_protocol::{Error, ErrorCode};
use waybill_replication::Node;

const INTERVAL: Duration = Duration::from_millis(100);
/// The consecutive intervals with a standing queue that begin an overload, and those with few
/// refusals that end it.
const PERSISTENCE_INTERVAL_COUNT: u32 = 5;
const TARGET_LATENCY: Duration = Duration::from_millis(3);
/// A queue stands while it exceeds the limit by this factor.
const STANDING_QUEUE_FACTOR: usize = 4;
/// In one of this many intervals, the limit is raised by that factor, and it stays there while refusals
/// are few. Otherwise a disk whose latency is above the target would stay overloaded below its capacity.
const PROBE_INTERVAL_COUNT: u64 = 20;
/// The refusals are few below this fraction of the completed reads. Bursts alone cause some.
const FEW_REFUSALS_DIVISOR: usize = 20;
/// Keeps a disk busy whose latency is above the target even without a queue.
const MIN_LIMIT: f64 = 16.0;
/// The limit shrinks by this factor as the store's pressure rises from [`UNPACED_PRESSURE`] to 1. The
/// requests of flushes, merges and the log then wait behind fewer reads.
const MIN_LIMIT_SCALE: f64 = 1.0 / 8.0;
/// From this part of that way on, the limit does not rise for an empty queue.
const MAX_BURST_URGENCY: f64 = 0.5;
/// The queue has run empty if it was shorter than this fraction of the limit.
const EMPTY_QUEUE_DIVISOR: usize = 4;
/// The share of the limit for bursts that remains after an interval without an empty queue.
const BURST_LIMIT_DECAY: f64 = 0.9;
/// The weight of the last interval in the mean completion rate.
const RATE_WEIGHT: f64 = 0.3;

/// Counts the `READ`s that wait for the disk.
pub struct ReadAdmission {
    pending_count: AtomicUsize,
    /// `usize::MAX` unless the node is overloaded.
    limit: AtomicUsize,
    /// These three describe the current interval.
    min_pending_count: AtomicUsize,
    completed_count: AtomicUsize,
    refused_count: AtomicUsize,
}

/// Counts one read as pending until it is dropped.
pub struct ReadPermit(Arc<ReadAdmission>);

impl ReadAdmission {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            pending_count: AtomicUsize::new(0),
            limit: AtomicUsize::new(usize::MAX),
            min_pending_count: AtomicUsize::new(0),
            completed_count: AtomicUsize::new(0),
            refused_count: AtomicUsize::new(0),
        })
    }

    pub fn admit_read(self: &Arc<Self>) -> Result<ReadPermit, Error> {
        let limit = self.limit.load(Relaxed);
        let increment = |count| (count < limit).then_some(count + 1);
        if let Err(count) = self.pending_count.fetch_update(Relaxed, Relaxed, increment) {
            self.refused_count.fetch_add(1, Relaxed);
            let message = format_args!("the disk is overloaded: {count} reads are waiting for it");
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(ReadPermit(self.clone()))
    }

    /// Returns whether reads beyond a limit are refused.
    pub fn is_overloaded(&self) -> bool {
        self.limit.load(Relaxed) < usize::MAX
    }

    /// Updates the limit after each interval.
    pub async fn control_limit(&self, node: &Node) -> Infallible {
        let mut controller = LimitController::default();
        loop {
            let start_time = Instant::now();
            tokio::time::sleep(INTERVAL).await;
            let database = node.get_database();
            let pending_count = self.pending_count.load(Relaxed);
            let completed_count = self.completed_count.swap(0, Relaxed);
            let refused_count = self.refused_count.swap(0, Relaxed);
            let limit = controller.add_sample(Sample {
                completion_rate: completed_count as f64 / start_time.elapsed().as_secs_f64(),
                min_pending_count: self.min_pending_count.swap(pending_count, Relaxed),
                has_many_refusals: refused_count > completed_count / FEW_REFUSALS_DIVISOR,
                store_pressure: database.map_or(0.0, |database| database.get_store_pressure()),
            });
            self.limit.store(limit.unwrap_or(usize::MAX), Relaxed);
        }
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        let pending_count = self.0.pending_count.fetch_sub(1, Relaxed) - 1;
        self.0.min_pending_count.fetch_min(pending_count, Relaxed);
        self.0.completed_count.fetch_add(1, Relaxed);
    }
}

/// What was measured in one interval.
#[derive(Clone, Copy, Default)]
struct Sample {
    /// Reads per second.
    completion_rate: f64,
    min_pending_count: usize,
    has_many_refusals: bool,
    store_pressure: f64,
}

#[derive(Default)]
struct LimitController {
    mean_completion_rate: f64,
    is_overloaded: bool,
    /// The consecutive intervals that contradict `is_overloaded`.
    contrary_interval_count: u32,
    interval_count: u64,
    /// The limit of the last interval.
    limit: Option<usize>,
    /// The lowest limit that keeps the disk busy, if a lower one has failed to.
    burst_limit: f64,
}

impl LimitController {
    /// Returns the limit on pending reads for the next interval, if there is one.
    fn add_sample(&mut self, sample: Sample) -> Option<usize> {
        self.mean_completion_rate +=
            RATE_WEIGHT * (sample.completion_rate - self.mean_completion_rate);
        let limit = (self.mean_completion_rate * TARGET_LATENCY.as_secs_f64()).max(MIN_LIMIT);
        let urgency = (sample.store_pressure - UNPACED_PRESSURE) / (1.0 - UNPACED_PRESSURE);
        let limit = limit * MIN_LIMIT_SCALE.powf(urgency.clamp(0.0, 1.0));
        let has_idled = |&last_limit: &usize| {
            sample.has_many_refusals && sample.min_pending_count * EMPTY_QUEUE_DIVISOR < last_limit
        };
        self.burst_limit = (self.limit.filter(has_idled))
            .map_or(BURST_LIMIT_DECAY * self.burst_limit, |limit| {
                2.0 * limit as f64
            });
        if urgency >= MAX_BURST_URGENCY {
            self.burst_limit = 0.0;
        }
        let limit = limit.max(self.burst_limit).ceil() as usize;
        let is_congested =
            sample.has_many_refusals || sample.min_pending_count > STANDING_QUEUE_FACTOR * limit;
        self.contrary_interval_count = match is_congested == self.is_overloaded {
            true => 0,
            false => self.contrary_interval_count + 1,
        };
        if self.contrary_interval_count == PERSISTENCE_INTERVAL_COUNT {
            (self.is_overloaded, self.contrary_interval_count) = (is_congested, 0);
        }
        self.interval_count += 1;
        let is_probing = self.contrary_interval_count > 0
            || self.interval_count.is_multiple_of(PROBE_INTERVAL_COUNT);
        let factor = if is_probing { STANDING_QUEUE_FACTOR } else { 1 };
        self.limit = self.is_overloaded.then_some(factor * limit);
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUED: Sample = Sample {
        completion_rate: 10_000.0,
        min_pending_count: 1000,
        has_many_refusals: false,
        store_pressure: 0.0,
    };

    fn repeat_sample(
        controller: &mut LimitController,
        sample: Sample,
        count: u32,
    ) -> Option<usize> {
        (0..count).fold(None, |_, _| controller.add_sample(sample))
    }

    #[test]
    fn only_a_persistent_queue_begins_an_overload() {
        let mut controller = LimitController::default();
        let drained = Sample {
            min_pending_count: 10,
            ..QUEUED
        };
        for _ in 0..10 {
            let count = PERSISTENCE_INTERVAL_COUNT - 1;
            assert_eq!(repeat_sample(&mut controller, QUEUED, count), None);
            assert_eq!(controller.add_sample(drained), None);
        }
        let limit = repeat_sample(&mut controller, QUEUED, PERSISTENCE_INTERVAL_COUNT);
        assert_eq!(limit, Some(30));
    }

    #[test]
    fn overload_lasts_while_reads_are_refused() {
        let mut controller = LimitController::default();
        repeat_sample(&mut controller, QUEUED, PERSISTENCE_INTERVAL_COUNT);
        let mut sample = Sample {
            has_many_refusals: true,
            min_pending_count: 40,
            ..Sample::default()
        };
        assert_eq!(repeat_sample(&mut controller, sample, 50), Some(16));
        sample.has_many_refusals = false;
        let limit = repeat_sample(&mut controller, sample, PERSISTENCE_INTERVAL_COUNT);
        assert_eq!(limit, None);
    }

    #[test]
    fn overload_ends_on_a_disk_of_high_latency_that_can_serve_the_load() {
        const LATENCY_S: f64 = 0.008;
        const OFFERED_COUNT: usize = 50;
        let mut controller = LimitController::default();
        let mut limit = repeat_sample(&mut controller, QUEUED, PERSISTENCE_INTERVAL_COUNT);
        for _ in 0..2 * PROBE_INTERVAL_COUNT {
            let pending_count = OFFERED_COUNT.min(limit.unwrap_or(usize::MAX));
            limit = controller.add_sample(Sample {
                completion_rate: pending_count as f64 / LATENCY_S,
                min_pending_count: pending_count,
                has_many_refusals: pending_count < OFFERED_COUNT,
                store_pressure: 0.0,
            });
        }
        assert_eq!(limit, None);
    }

    #[test]
    fn overload_ends_if_only_the_limit_keeps_threads_without_a_core_from_serving_the_load() {
        // The threads run every 20 ms, and then complete all pending reads.
        const RUNS_PER_SECOND: f64 = 50.0;
        const OFFERED_COUNT: usize = 140;
        let mut controller = LimitController::default();
        let mut limit = repeat_sample(&mut controller, QUEUED, PERSISTENCE_INTERVAL_COUNT);
        for _ in 0..2 * PROBE_INTERVAL_COUNT {
            let pending_count = OFFERED_COUNT.min(limit.unwrap_or(usize::MAX));
            limit = controller.add_sample(Sample {
                completion_rate: pending_count as f64 * RUNS_PER_SECOND,
                min_pending_count: 0,
                has_many_refusals: pending_count < OFFERED_COUNT,
                store_pressure: 0.0,
            });
        }
        assert_eq!(limit, None);
    }

    #[test]
    fn store_pressure_lowers_the_limit() {
        let limits = [0.0, 0.25, 0.625, 1.0, 3.0].map(|store_pressure| {
            let sample = Sample {
                store_pressure,
                ..QUEUED
            };
            repeat_sample(&mut LimitController::default(), sample, 50)
        });
        assert_eq!(limits, [30, 30, 11, 4, 4].map(Some));
    }

    #[test]
    fn empty_queue_does_not_raise_the_limit_while_replay_is_about_to_wait() {
        let mut controller = LimitController::default();
        repeat_sample(&mut controller, QUEUED, PERSISTENCE_INTERVAL_COUNT);
        let sample = Sample {
            min_pending_count: 0,
            has_many_refusals: true,
            store_pressure: 1.0,
            ..QUEUED
        };
        assert_eq!(repeat_sample(&mut controller, sample, 10), Some(4));
    }

    #[test]
    fn dropped_permit_admits_the_next_read() {
        let admission = ReadAdmission::new();
        admission.limit.store(1, Relaxed);
        let permit = admission.admit_read().unwrap();
        let error = admission.admit_read().err().unwrap();
        assert_eq!(error.code, ErrorCode::TryAgain);
        drop(permit);
        assert!(admission.admit_read().is_ok());
    }
}
