//! Expires the rows that scans add, and bounds the events that a read must still return.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::ledger::TrackingNumber;
use crate::{Statistics, Topology};

const EXPIRIES_PER_RETENTION: u32 = 20;
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// The clocks of two generators may differ by this share of the retention.
const CLOCK_TOLERANCE_DIVISOR: u32 = 20;
const REMEMBERED_SHIPMENT_COUNT: usize = 1 << 16;

/// Expires events and inventory rows at the age `retention`, until `is_stopped` is set.
pub(crate) async fn expire_scans(
    topology: &Topology,
    retention: Duration,
    statistics: &Mutex<Statistics>,
    is_stopped: &AtomicBool,
) -> Result<()> {
    let client = topology.connect_cluster_client().await?;
    let mut due_time = Instant::now();
    while !is_stopped.load(Ordering::Relaxed) {
        if Instant::now() >= due_time {
            due_time = Instant::now() + retention / EXPIRIES_PER_RETENTION;
            for table in ["events", "inventory"] {
                if let Err(error) = client.expire_rows(table, retention).await {
                    (statistics.lock().errors).record(format!("expiry of {table}: {error}"));
                }
            }
        }
        sleep(STOP_CHECK_INTERVAL).await;
    }
    Ok(())
}

/// The columns of a shipment that its last scan has set.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScanState {
    pub scan_count: u64,
    /// Unix microseconds at which the scan was generated, so before its event began to age.
    pub updated_at: u64,
}

/// An earlier state of each popular shipment. While its scan is too young to have expired, so are
/// all later ones.
#[derive(Clone)]
pub(crate) struct RecentScans {
    retention_micros: u64,
    /// With the seed of the shipment.
    states: Box<[Cell<(u64, ScanState)>]>,
}

impl RecentScans {
    pub fn new(retention: Duration) -> Self {
        Self {
            retention_micros: (retention - retention / CLOCK_TOLERANCE_DIVISOR).as_micros() as u64,
            states: vec![Cell::default(); REMEMBERED_SHIPMENT_COUNT].into(),
        }
    }

    /// Returns how many events of `shipment` cannot have expired at the Unix time `now_micros`.
    pub fn count_required_events(
        &self,
        shipment: &TrackingNumber,
        state: ScanState,
        now_micros: u64,
    ) -> u64 {
        let is_recent = |state: ScanState| now_micros < state.updated_at + self.retention_micros;
        let seed = shipment.get_seed();
        let entry = &self.states[seed as usize % REMEMBERED_SHIPMENT_COUNT];
        match entry.get() {
            (earlier_seed, earlier) if earlier_seed == seed && is_recent(earlier) => {
                (state.scan_count + 1).saturating_sub(earlier.scan_count)
            }
            (_, other) if is_recent(state) && state.scan_count > 0 => {
                if !is_recent(other) || other.scan_count < state.scan_count {
                    entry.set((seed, state));
                }
                1
            }
            _ => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_each_event_since_a_scan_that_is_still_retained() {
        let scans = RecentScans::new(Duration::from_secs(100));
        let count_events = |shipment_index, scan_count, updated_s: u64, now_s: u64| {
            let state = ScanState {
                scan_count,
                updated_at: updated_s * 1_000_000,
            };
            let shipment = TrackingNumber::from_index(shipment_index);
            scans.count_required_events(&shipment, state, now_s * 1_000_000)
        };
        assert_eq!(count_events(1, 0, 1000, 1000), 0);
        assert_eq!(count_events(1, 5, 800, 1000), 0);
        assert_eq!(count_events(1, 6, 1000, 1001), 1);
        assert_eq!(count_events(1, 9, 1050, 1060), 4);
        // A follower that is behind.
        assert_eq!(count_events(1, 5, 800, 1060), 0);
        assert_eq!(count_events(2, 9, 1050, 1060), 1);
        assert_eq!(count_events(1, 9, 1050, 1099), 1);
    }
}
