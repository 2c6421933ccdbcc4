//! Keeps the backlog of an overloaded primary in its sockets.
//!
//! A commit that waits after its prefetch costs more: it holds its rows and its effects, the sequencer
//! retains all later writes for it and repeats its operations, and its view is too old to fill the row
//! cache. So a batch takes a permit while it waits for the disk, or for a sequencer that is behind. While
//! all permits are taken, pipelined commits queue for one before they are bound. See `journal/commit-admission.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::waiter_count::WaiterCount;

/// With 128, a cold primary left its disk and its cores idle.
const PERMIT_COUNT: usize = 512;
/// A connection with at most this much input and this many pending writes cannot sustain an overload. Its
/// commits queue only if they need the disk.
const MAX_EXEMPT_INPUT_BYTES: usize = 2 << 10;
const MAX_EXEMPT_WRITE_COUNT: usize = 2;

pub type CommitPermit = OwnedSemaphorePermit;

pub struct CommitAdmission {
    permits: Arc<Semaphore>,
    pub waiters: WaiterCount,
    has_queued: AtomicBool,
}

impl Default for CommitAdmission {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(PERMIT_COUNT).into(),
            waiters: WaiterCount::default(),
            has_queued: false.into(),
        }
    }
}

impl CommitAdmission {
    /// Returns whether a connection needs a permit to begin a batch. It has `input_bytes` of unexecuted
    /// requests, and `write_count` pending writes.
    #[inline]
    pub fn requires_permit(&self, input_bytes: usize, write_count: usize) -> bool {
        (input_bytes > MAX_EXEMPT_INPUT_BYTES || write_count > MAX_EXEMPT_WRITE_COUNT)
            && self.permits.available_permits() == 0
    }

    /// Returns `None` if others wait for a permit, or hold all.
    pub fn try_acquire_permit(&self) -> Option<CommitPermit> {
        self.permits.clone().try_acquire_owned().ok()
    }

    /// Returns whether a connection has waited for a permit since the last call.
    pub fn take_has_queued(&self) -> bool {
        self.has_queued.swap(false, Relaxed) || self.waiters.has_waiters()
    }

    /// The callers continue in the order of their calls.
    pub async fn acquire_permit(&self) -> CommitPermit {
        self.has_queued.store(true, Relaxed);
        let permit = self.permits.clone().acquire_owned();
        (self.waiters.count_wait(permit).await).expect("the semaphore is never closed")
    }
}
