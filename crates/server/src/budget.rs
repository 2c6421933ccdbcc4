//! Bounds the memory of all connections together.
//!
//! A large buffer is reserved before it is allocated. A request that does not fit waits, and a reply
//! that does not fit is refused. One request and one reply may overdraw the budget, so that each
//! can reach its size limit. While the budget is exceeded, every connection still executes one
//! small request at a time.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use waybill_protocol::{Error, ErrorCode};

/// Usage is rounded down to this, so that small changes do not write to the shared counter.
pub const GRANULARITY_BYTES: usize = 4 << 10;
/// A request or a reply up to this size needs no reservation before it is allocated.
pub const SMALL_BUFFER_BYTES: usize = 16 << 10;
/// How often a waiting connection checks the budget. Polling keeps wake-ups out of `resize`.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// Has one permit, to receive a request that does not fit.
    overdraft: Arc<Semaphore>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            limit_bytes,
            used_bytes: AtomicUsize::new(0),
            overdraft: Arc::new(Semaphore::new(1)),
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
}

impl Reservation {
    pub fn new(budget: Arc<MemoryBudget>) -> Self {
        Self {
            budget,
            size_bytes: 0,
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
            self.size_bytes = size_bytes;
        }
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

    /// Waits until the budget holds `size_bytes` for a request, or else returns the permit with
    /// which that request may grow to any size.
    pub async fn reserve_request(&mut self, size_bytes: usize) -> Option<OwnedSemaphorePermit> {
        let mut permit = pin!(self.budget.overdraft.clone().acquire_owned());
        while !self.try_resize(size_bytes) {
            if let Ok(result) = timeout(POLL_INTERVAL, &mut permit).await {
                self.resize(size_bytes);
                return result.ok();
            }
        }
        None
    }

    /// Grows the reservation for a reply of `length` bytes in a buffer that doubles. Fails if the
    /// other holders alone exceed the budget.
    pub fn reserve_reply(&mut self, length: usize) -> Result<(), Error> {
        if length <= SMALL_BUFFER_BYTES.max(self.size_bytes) {
            return Ok(());
        }
        self.resize(length.next_power_of_two());
        if self.budget.get_used_bytes() - self.size_bytes > self.budget.limit_bytes {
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
