//! Bounds the memory of the rows that all prefetched batches hold together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use waybill_wal::Lsn;

/// About six times what the sequencer retains of a small commit.
const RETAINED_BYTES_PER_FRAME: usize = 4 << 10;
/// A batch may hold this much without a reservation, so that ordinary commits never write to the
/// shared counter. Its connection accounts for it.
const UNRESERVED_BYTES: usize = 4 << 10;

/// The memory that prefetches may reserve.
#[derive(Debug)]
pub(crate) struct ReadSetBudget {
    limit_bytes: usize,
    available_bytes: AtomicUsize,
}

impl ReadSetBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            available_bytes: limit_bytes.into(),
        })
    }

    /// Returns the number of frames after its view beyond which an unfinished prefetch starts over.
    /// The sequencer retains their writes meanwhile, within a limit of the same size.
    pub fn get_max_resumed_lsn_count(&self) -> Lsn {
        (self.limit_bytes / RETAINED_BYTES_PER_FRAME) as Lsn
    }
}

/// A part of a [`ReadSetBudget`], which returns to it on drop.
#[derive(Debug, Default)]
pub(super) struct Reservation(Option<(Arc<ReadSetBudget>, usize)>);

impl Reservation {
    /// Makes the reservation cover `size_bytes`. Returns `false` if `budget` has too little left.
    #[inline]
    pub fn try_grow(&mut self, budget: &Arc<ReadSetBudget>, size_bytes: usize) -> bool {
        if size_bytes <= UNRESERVED_BYTES {
            return true;
        }
        let (budget, reserved_bytes) = self.0.get_or_insert_with(|| (budget.clone(), 0));
        // A buffer doubles its capacity as it grows.
        let missing_bytes = size_bytes
            .next_power_of_two()
            .saturating_sub(*reserved_bytes);
        let subtract = |available_bytes: usize| available_bytes.checked_sub(missing_bytes);
        let available_bytes = &budget.available_bytes;
        let is_granted = missing_bytes == 0
            || available_bytes
                .fetch_update(Relaxed, Relaxed, subtract)
                .is_ok();
        if is_granted {
            *reserved_bytes += missing_bytes;
        }
        is_granted
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some((budget, reserved_bytes)) = &self.0 {
            budget.available_bytes.fetch_add(*reserved_bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_never_exceed_the_limit_and_return_on_drop() {
        let budget = ReadSetBudget::new(64 << 10);
        let mut first = Reservation::default();
        let mut second = Reservation::default();
        assert!(first.try_grow(&budget, 20 << 10) && first.try_grow(&budget, 40 << 10));
        assert!(second.try_grow(&budget, UNRESERVED_BYTES));
        assert!(!second.try_grow(&budget, UNRESERVED_BYTES + 1));
        drop(first);
        assert!(second.try_grow(&budget, 64 << 10));
    }
}
