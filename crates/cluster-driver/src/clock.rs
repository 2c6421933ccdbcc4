//! The time of a cluster, and the clocks of its machines.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use waybill_engine::Clock;

/// The terms and LSNs of a forced promotion derive from the Unix time, so it has a realistic size.
pub const START_UNIX_TIME_S: u64 = 1_800_000_000;

/// The time since the start of a cluster, in whole microseconds. Clones share it.
#[derive(Clone, Default)]
pub struct VirtualTime(Arc<AtomicU64>);

impl VirtualTime {
    /// Returns the elapsed time. No node sees this value.
    pub fn get_time(&self) -> Duration {
        Duration::from_micros(self.0.load(Relaxed))
    }

    /// Advances all clocks by `duration`.
    pub fn advance_time(&self, duration: Duration) {
        self.0.fetch_add(duration.as_micros() as u64, Relaxed);
    }

    /// Returns a clock whose monotonic time is `origin` plus the elapsed time, and whose Unix time is
    /// ahead by `skew`.
    pub fn create_clock(&self, origin: Duration, skew: Duration) -> Arc<NodeClock> {
        Arc::new(NodeClock {
            elapsed: self.clone(),
            discarded: Self::default(),
            origin,
            skew,
            step_s: AtomicI64::new(0),
        })
    }
}

/// The clock of one machine.
pub struct NodeClock {
    elapsed: VirtualTime,
    discarded: VirtualTime,
    origin: Duration,
    skew: Duration,
    step_s: AtomicI64,
}

impl NodeClock {
    /// Makes the clock miss the last `duration`.
    pub fn discard_time(&self, duration: Duration) {
        self.discarded.advance_time(duration);
    }

    /// Makes the Unix time wrong by `step_s` seconds.
    pub fn set_unix_time_step(&self, step_s: i64) {
        self.step_s.store(step_s, Relaxed);
    }
}

impl Clock for NodeClock {
    fn get_monotonic_time(&self) -> Duration {
        self.origin + self.elapsed.get_time() - self.discarded.get_time()
    }

    fn get_unix_time(&self) -> Duration {
        let start_time_s = START_UNIX_TIME_S.saturating_add_signed(self.step_s.load(Relaxed));
        Duration::from_secs(start_time_s) + self.skew + (self.get_monotonic_time() - self.origin)
    }
}
