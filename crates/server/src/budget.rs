//! Bounds the memory of all connections together.
//!
//! The budget is soft: nothing waits for it while it is not exceeded. Once it is, each connection
//! handles one request at a time, only a few may receive a large request, and large replies are
//! refused. Every connection can thus still make progress.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// Usage is rounded down to this, so that a connection with small buffers never writes to the
/// shared counter.
pub const GRANULARITY_BYTES: usize = 64 << 10;
/// How often a waiting connection checks the budget. Polling keeps wake-ups out of `resize`.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct MemoryBudget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// Permits to receive a large request while the budget is exceeded.
    large_request_permits: Arc<Semaphore>,
}

impl MemoryBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes,
            used_bytes: AtomicUsize::new(0),
            large_request_permits: Arc::new(Semaphore::new(2)),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn is_exceeded(&self) -> bool {
        self.get_used_bytes() > self.limit_bytes
    }

    /// Waits until more of a large request may be received: with the returned permit, or without
    /// one because the budget is no longer exceeded.
    pub async fn admit_large_request(&self) -> Option<OwnedSemaphorePermit> {
        let mut permit = pin!(self.large_request_permits.clone().acquire_owned());
        while self.is_exceeded() {
            if let Ok(result) = timeout(POLL_INTERVAL, &mut permit).await {
                return result.ok();
            }
        }
        None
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

    /// Returns whether the other holders alone exceed the budget.
    pub fn is_exceeded_by_others(&self) -> bool {
        self.budget.get_used_bytes() - self.size_bytes > self.budget.limit_bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
