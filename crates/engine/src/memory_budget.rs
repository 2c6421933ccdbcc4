//! The one way to account for memory that requests allocate: a [`Reservation`] in a [`MemoryBudget`].
//!
//! Each use has a budget of its own, from the [`MemoryPlan`](crate::MemoryPlan), so that none can starve
//! another. Those do not bound their sum with the caches and the memtables, and many threads can fill the
//! headroom before the caches have shrunk. So a large allocation is also reserved in a budget of the whole
//! process, which counts its resident memory.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Sizes are rounded down to this, so that small changes do not write to the shared counter.
pub const RESERVATION_GRANULARITY_BYTES: usize = 4 << 10;
/// The reservations of these sizes are also counted by themselves, so that their holders can get an allowance
/// while larger ones exhaust the budget.
pub const MEDIUM_RESERVATION_BYTES: RangeInclusive<usize> = (16 << 10) + 1..=1 << 20;

/// A limit on the sum of [`Reservation`]s.
#[derive(Debug)]
pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` in reservations of [`MEDIUM_RESERVATION_BYTES`].
    medium_bytes: AtomicUsize,
    measure_unreserved_bytes: fn() -> usize,
}

impl MemoryBudget {
    /// Creates a budget that counts only its reservations.
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Self::with_measurement(limit_bytes, || 0)
    }

    /// Creates a budget in which [`Reservation::try_resize`] also counts `measure_unreserved_bytes`. A
    /// reservation in it must be held until that measurement includes its allocation.
    pub fn with_measurement(
        limit_bytes: usize,
        measure_unreserved_bytes: fn() -> usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            used_bytes: AtomicUsize::new(0),
            medium_bytes: AtomicUsize::new(0),
            measure_unreserved_bytes,
        })
    }

    /// Returns the limit.
    #[inline]
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the sum of the reservations.
    #[inline]
    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Returns whether the reservations exceed the limit.
    #[inline]
    pub fn is_exceeded(&self) -> bool {
        self.get_used_bytes() > self.limit_bytes
    }

    /// Returns a reservation of `size_bytes` if that fits.
    pub fn try_reserve(self: &Arc<Self>, size_bytes: usize) -> Option<Reservation> {
        let mut reservation = Reservation::new(self.clone());
        reservation.try_resize(size_bytes).then_some(reservation)
    }
}

/// The memory of one holder, which counts against its budget until this is dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    size_bytes: usize,
}

impl Reservation {
    /// Creates an empty reservation.
    #[inline]
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            size_bytes: 0,
        }
    }

    /// Returns the budget.
    #[inline]
    pub fn get_budget(&self) -> &Arc<MemoryBudget> {
        &self.budget
    }

    /// Returns the size, after rounding.
    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the sum of the other reservations in the budget.
    pub fn get_other_bytes(&self) -> usize {
        self.budget.get_used_bytes() - self.size_bytes
    }

    /// Returns the sum of the other reservations that have [`MEDIUM_RESERVATION_BYTES`].
    pub fn get_other_medium_bytes(&self) -> usize {
        self.budget.medium_bytes.load(Relaxed) - self.get_medium_bytes()
    }

    #[inline]
    fn get_medium_bytes(&self) -> usize {
        match MEDIUM_RESERVATION_BYTES.contains(&self.size_bytes) {
            true => self.size_bytes,
            false => 0,
        }
    }

    /// Sets the size, whether or not it fits.
    #[inline]
    pub fn resize(&mut self, size_bytes: usize) {
        let size_bytes = size_bytes / RESERVATION_GRANULARITY_BYTES * RESERVATION_GRANULARITY_BYTES;
        if size_bytes != self.size_bytes {
            // The wrapping difference also subtracts.
            (self.budget.used_bytes).fetch_add(size_bytes.wrapping_sub(self.size_bytes), Relaxed);
            let previous_medium_bytes = self.get_medium_bytes();
            self.size_bytes = size_bytes;
            let difference = self.get_medium_bytes().wrapping_sub(previous_medium_bytes);
            if difference != 0 {
                self.budget.medium_bytes.fetch_add(difference, Relaxed);
            }
        }
    }

    /// Sets the size, and restores the previous one unless `fits` then returns `true`.
    pub fn resize_if(&mut self, size_bytes: usize, fits: impl FnOnce(&Self) -> bool) -> bool {
        let previous_bytes = self.size_bytes;
        self.resize(size_bytes);
        let is_kept = fits(self);
        if !is_kept {
            self.resize(previous_bytes);
        }
        is_kept
    }

    /// Sets the size if the budget holds it.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        self.resize_if(size_bytes, |Self { budget, .. }| {
            let used_bytes = budget.get_used_bytes();
            // Measured second, so that it includes the allocations whose reservations have ended.
            used_bytes + (budget.measure_unreserved_bytes)() <= budget.limit_bytes
        })
    }
}

impl Drop for Reservation {
    #[inline]
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_never_exceed_the_limit_and_return_on_drop() {
        let budget = MemoryBudget::new(64 << 10);
        let mut first = budget.try_reserve(32 << 10).unwrap();
        assert!(first.try_resize(64 << 10) && !first.try_resize(68 << 10));
        assert_eq!(budget.get_used_bytes(), 64 << 10);
        assert!(budget.try_reserve(4 << 10).is_none());
        drop(first);
        assert!(budget.try_reserve(64 << 10).is_some());
    }

    #[test]
    fn reservations_and_measured_memory_share_the_limit() {
        let budget = MemoryBudget::with_measurement(1 << 30, || 1);
        assert!(budget.try_reserve(1 << 30).is_none());
        let reservation = budget.try_reserve(1 << 29).unwrap();
        assert!(budget.try_reserve(1 << 29).is_none());
        drop(reservation);
        assert!(budget.try_reserve(1 << 29).is_some());
    }
}
