//! Keeps one named user from taking what the others need: connections, the I/O threads, the commit pipeline
//! and the blocking threads. A user that is alone is not slowed. See `journal/fair-sharing.md`.

mod thread_time;
mod write_window;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::thread_time::{MAX_POLL_DURATION, ThreadShare};
pub use self::write_window::{LARGE_COMMIT_BYTES, WriteCharge, WriteWindow};
use self::write_window::{PendingWrites, WriteSample};

/// Work that leaves the I/O thread.
#[derive(Clone, Copy)]
pub enum BlockingWork {
    FeedPage,
    ImportPart,
    LongRead,
}

/// What the connections of one user use together.
pub struct UserShare {
    connection_count: AtomicUsize,
    /// By the index of the I/O thread.
    threads: Box<[ThreadShare]>,
    writes: PendingWrites,
    /// By [`BlockingWork`].
    permits: [Arc<Semaphore>; 3],
}

impl UserShare {
    fn new(thread_count: usize) -> Arc<Self> {
        Arc::new(Self {
            connection_count: AtomicUsize::new(0),
            threads: (0..thread_count).map(|_| ThreadShare::default()).collect(),
            writes: PendingWrites::default(),
            permits: [2, 4, thread_count.max(2)].map(|count| Semaphore::new(count).into()),
        })
    }

    #[inline]
    pub fn get_thread_share(&self, thread_index: usize) -> &ThreadShare {
        &self.threads[thread_index]
    }

    /// Waits until the user may start more of `work`.
    pub async fn acquire_permit(&self, work: BlockingWork) -> OwnedSemaphorePermit {
        let permit = self.permits[work as usize].clone().acquire_owned();
        permit.await.expect("the semaphore is never closed")
    }
}

/// One connection of a user. It counts until it is dropped.
pub struct UserConnection {
    pub share: Arc<UserShare>,
}

impl Drop for UserConnection {
    fn drop(&mut self) {
        self.share.connection_count.fetch_sub(1, Relaxed);
    }
}

pub struct FairShares {
    thread_count: usize,
    by_name: Mutex<HashMap<String, Arc<UserShare>>>,
    /// The share of all connections that have not authenticated, whose TLS handshakes no user pays for.
    pub unauthenticated: Arc<UserShare>,
    role_writes: WriteSample,
    pub write_window: WriteWindow,
}

impl FairShares {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            by_name: Mutex::default(),
            unauthenticated: UserShare::new(thread_count),
            role_writes: WriteSample::default(),
            write_window: WriteWindow::default(),
        }
    }

    /// Counts a connection of the user `name`, or returns the number of its connections if that exceeds
    /// `free_slot_count`. So a user takes at most half of the slots that the others leave.
    pub fn add_connection(
        &self,
        name: &str,
        free_slot_count: usize,
    ) -> Result<UserConnection, usize> {
        let mut by_name = self.by_name.lock();
        let share =
            (by_name.entry(name.into())).or_insert_with(|| UserShare::new(self.thread_count));
        let count = share.connection_count.load(Relaxed);
        if count > free_slot_count {
            return Err(count);
        }
        share.connection_count.fetch_add(1, Relaxed);
        self.write_window.start_control();
        Ok(UserConnection {
            share: share.clone(),
        })
    }

    /// Returns the shares that a connection or a pending write uses, and forgets the others.
    fn list_used_shares(&self) -> Vec<Arc<UserShare>> {
        let mut by_name = self.by_name.lock();
        by_name.retain(|_, share| Arc::strong_count(share) > 1);
        by_name.values().cloned().collect()
    }
}
