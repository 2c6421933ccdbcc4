//! Keeps the backlog of an overloaded primary in its sockets.
//!
//! A commit that waits after its prefetch costs more: it holds its rows and its effects, the sequencer
//! retains all later writes for it and repeats its operations, and its view is too old to fill the row
//! cache. So a batch takes a permit while it waits for the disk, or for a sequencer that is behind. While
//! all permits are taken, pipelined commits queue for one before they are bound. See `journal/commit-admission.md`.
//!
//! Each I/O thread has its own permits. Shared ones would collect in the run queue of the thread that
//! gets the least CPU time, and stop the others.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::io_threads::with_current_thread;
use crate::waiter_count::WaiterCount;

/// The total of all I/O threads. With 128, a cold primary left its disk and its cores idle.
const PERMIT_COUNT: usize = 512;
/// Enough cold batches to saturate one thread, so that the scaler activates the next.
const MIN_THREAD_PERMIT_COUNT: usize = 64;
/// A connection with at most this much input and this many pending writes cannot sustain an overload. Its
/// commits queue only if they need the disk.
const MAX_EXEMPT_INPUT_BYTES: usize = 2 << 10;
const MAX_EXEMPT_WRITE_COUNT: usize = 2;

pub type CommitPermit = OwnedSemaphorePermit;

pub struct CommitAdmission {
    /// By the index of the I/O thread.
    permits: Vec<Arc<Semaphore>>,
    pub waiters: WaiterCount,
    has_queued: AtomicBool,
}

impl CommitAdmission {
    pub fn new(io_thread_count: usize) -> Self {
        let permit_count = (PERMIT_COUNT / io_thread_count).max(MIN_THREAD_PERMIT_COUNT);
        let create_semaphore = |_| Semaphore::new(permit_count).into();
        Self {
            permits: (0..io_thread_count).map(create_semaphore).collect(),
            waiters: WaiterCount::default(),
            has_queued: false.into(),
        }
    }

    #[inline]
    fn get_permits(&self) -> &Arc<Semaphore> {
        &self.permits[with_current_thread(|thread| thread.index)]
    }

    /// Returns whether a connection needs a permit to begin a batch. It has `input_bytes` of unexecuted
    /// requests, and `write_count` pending writes.
    #[inline]
    pub fn requires_permit(&self, input_bytes: usize, write_count: usize) -> bool {
        (input_bytes > MAX_EXEMPT_INPUT_BYTES || write_count > MAX_EXEMPT_WRITE_COUNT)
            && self.get_permits().available_permits() == 0
    }

    /// Returns `None` if others wait for a permit, or hold all.
    pub fn try_acquire_permit(&self) -> Option<CommitPermit> {
        self.get_permits().clone().try_acquire_owned().ok()
    }

    /// Returns whether a connection has waited for a permit since the last call.
    pub fn take_has_queued(&self) -> bool {
        self.has_queued.swap(false, Relaxed) || self.waiters.has_waiters()
    }

    /// The callers on one I/O thread continue in the order of their calls.
    pub async fn acquire_permit(&self) -> CommitPermit {
        self.has_queued.store(true, Relaxed);
        let permit = self.get_permits().clone().acquire_owned();
        (self.waiters.count_wait(permit).await).expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::io_threads::IoThreads;

    #[tokio::test]
    async fn thread_without_permits_stops_no_other_thread() {
        let threads = IoThreads::start(2, 1).unwrap();
        let admission = Arc::new(CommitAdmission::new(2));
        let mut held_permits = Vec::new();
        for thread_index in 0..2 {
            let admission = admission.clone();
            let task = threads.get_runtime(thread_index).spawn(async move {
                assert!(!admission.requires_permit(usize::MAX, 0));
                let permits = Vec::from_iter(std::iter::from_fn(|| admission.try_acquire_permit()));
                assert!(admission.requires_permit(usize::MAX, 0));
                permits
            });
            held_permits.push(task.await.unwrap());
            assert_eq!(held_permits[thread_index].len(), PERMIT_COUNT / 2);
        }
    }
}
