//! Bounds the memory of all connections together.
//!
//! A large buffer is reserved before it is allocated. A request that does not fit waits, and a reply
//! that does not fit is refused. One request and one reply may overdraw the budget, so that each
//! can reach its size limit. While the budget is exceeded, every connection still executes one
//! small request at a time, and medium requests and replies have an allowance beyond the budget.

use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use waybill_protocol::{Error, ErrorCode};

use crate::process_memory::ProcessMemory;
use crate::waiter_count::WaiterCount;

/// Usage is rounded down to this, so that small changes do not write to the shared counter.
pub const GRANULARITY_BYTES: usize = 4 << 10;
/// A request or a reply up to this size needs no reservation before it is allocated.
pub const SMALL_BUFFER_BYTES: usize = 16 << 10;
const MAX_MEDIUM_REPLY_BYTES: usize = 256 << 10;
/// The sizes of the reservations that count against the allowance. They include all that a medium
/// request or reply takes, with unused capacity and TLS buffers.
const MEDIUM_RESERVATION_BYTES: RangeInclusive<usize> = SMALL_BUFFER_BYTES + 1..=1 << 20;
/// The allowances, as fractions of the budget. That of requests is lower, because large requests
/// keep their part of it while they wait.
const REPLY_ALLOWANCE_DIVISOR: usize = 4;
const REQUEST_ALLOWANCE_DIVISOR: usize = 8;
/// How often a waiting connection checks the budget. Polling keeps wake-ups out of `resize`.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// The part of `used_bytes` in reservations of `MEDIUM_RESERVATION_BYTES`.
    medium_bytes: AtomicUsize,
    /// Has one permit, to receive a request that does not fit.
    overdraft: Arc<Semaphore>,
    pub request_waiters: WaiterCount,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            used_bytes: AtomicUsize::new(0),
            medium_bytes: AtomicUsize::new(0),
            overdraft: Arc::new(Semaphore::new(1)),
            request_waiters: WaiterCount::default(),
        })
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    #[inline]
    pub fn is_exceeded(&self) -> bool {
        self.get_used_bytes() > self.limit_bytes
    }

    /// Returns whether connections may be waiting for memory, or be refused it.
    pub fn is_contended(&self) -> bool {
        self.is_exceeded() || self.overdraft.available_permits() == 0
    }
}

/// The memory of one holder, which counts against the budget until this is dropped.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    size_bytes: usize,
    /// Whether [`Self::reserve_reply`] may use the allowance.
    pub has_reply_allowance: bool,
}

impl Reservation {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            size_bytes: 0,
            has_reply_allowance: false,
        }
    }

    pub fn get_budget(&self) -> &Arc<MemoryBudget> {
        &self.budget
    }

    /// Sets the size, whether or not it fits.
    #[inline]
    pub fn resize(&mut self, size_bytes: usize) {
        let size_bytes = size_bytes / GRANULARITY_BYTES * GRANULARITY_BYTES;
        if size_bytes != self.size_bytes {
            // The wrapping difference also subtracts.
            self.budget
                .used_bytes
                .fetch_add(size_bytes.wrapping_sub(self.size_bytes), Relaxed);
            let previous_medium_bytes = self.get_medium_bytes();
            self.size_bytes = size_bytes;
            let difference = self.get_medium_bytes().wrapping_sub(previous_medium_bytes);
            if difference != 0 {
                self.budget.medium_bytes.fetch_add(difference, Relaxed);
            }
        }
    }

    fn get_medium_bytes(&self) -> usize {
        match MEDIUM_RESERVATION_BYTES.contains(&self.size_bytes) {
            true => self.size_bytes,
            false => 0,
        }
    }

    /// Returns whether the other medium reservations take at most 1 / `divisor` of the budget.
    fn fits_allowance(&self, divisor: usize) -> bool {
        self.budget.medium_bytes.load(Relaxed) - self.get_medium_bytes()
            <= self.budget.limit_bytes / divisor
    }

    /// Sets the size for a medium request if the allowance holds it.
    pub fn try_reserve_medium_request(&mut self, size_bytes: usize) -> bool {
        let previous_bytes = self.size_bytes;
        self.resize(size_bytes);
        let fits = self.fits_allowance(REQUEST_ALLOWANCE_DIVISOR);
        if !fits {
            self.resize(previous_bytes);
        }
        fits
    }

    /// Sets the size if the budget holds it.
    pub fn try_resize(&mut self, size_bytes: usize) -> bool {
        let previous_bytes = self.size_bytes;
        self.resize(size_bytes);
        let fits = !self.budget.is_exceeded();
        if !fits {
            self.resize(previous_bytes);
        }
        fits
    }

    /// Returns whether the process has room for all reservations if this one has `size_bytes`. Most of
    /// what a request reserves is allocated only when it is executed.
    fn fits_process(&self, size_bytes: usize, process_memory: &Arc<ProcessMemory>) -> bool {
        let total_bytes = self.budget.get_used_bytes() - self.size_bytes + size_bytes;
        size_bytes <= *MEDIUM_RESERVATION_BYTES.end()
            || process_memory.try_charge(total_bytes).is_some()
    }

    /// Waits until the budget and the process hold `size_bytes` for a request, or else returns the
    /// permit with which that request may grow to any size.
    pub async fn reserve_request(
        &mut self,
        size_bytes: usize,
        process_memory: &Arc<ProcessMemory>,
    ) -> Option<OwnedSemaphorePermit> {
        let mut permit = pin!(self.budget.overdraft.clone().acquire_owned());
        while !(self.fits_process(size_bytes, process_memory) && self.try_resize(size_bytes)) {
            let wait = timeout(POLL_INTERVAL, &mut permit);
            if let Ok(result) = self.budget.request_waiters.count_wait(wait).await {
                self.resize(size_bytes);
                return result.ok();
            }
        }
        None
    }

    /// Grows the reservation for a reply of `length` bytes in a buffer that doubles. Fails if the
    /// other holders alone exceed the budget, unless the allowance holds the reply.
    pub fn reserve_reply(&mut self, length: usize) -> Result<(), Error> {
        if length <= SMALL_BUFFER_BYTES.max(self.size_bytes) {
            return Ok(());
        }
        self.resize(length.next_power_of_two());
        if self.budget.get_used_bytes() - self.size_bytes > self.budget.limit_bytes
            && !(self.has_reply_allowance
                && length <= MAX_MEDIUM_REPLY_BYTES
                && self.fits_allowance(REPLY_ALLOWANCE_DIVISOR))
        {
            let message = "the node has no memory for another large reply";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowance_is_bounded_and_reusable() {
        let budget = MemoryBudget::new(8 << 20);
        let mut large = Reservation::new(budget.clone());
        large.resize(9 << 20);
        let reserve_all = |reserve: fn(&mut Reservation) -> bool| -> Vec<_> {
            let reserve_one = |_| {
                let mut reservation = Reservation::new(budget.clone());
                reservation.has_reply_allowance = true;
                reserve(&mut reservation).then_some(reservation)
            };
            (0..100).filter_map(reserve_one).collect()
        };
        assert!(
            Reservation::new(budget.clone())
                .reserve_reply(256 << 10)
                .is_err()
        );
        for _ in 0..2 {
            let requests = reserve_all(|request| request.try_reserve_medium_request(256 << 10));
            let replies = reserve_all(|reply| reply.reserve_reply(256 << 10).is_ok());
            assert_eq!([requests.len(), replies.len()], [5, 4]);
        }
    }
}
