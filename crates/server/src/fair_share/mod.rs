//! Keeps one named user from taking what the others need: connections, the I/O threads, the commit pipeline
//! and the blocking threads. A user that is alone is not slowed. See `journal/fair-sharing.md`.
//!
//! On blocking threads, a user gets 2 pages of the feed, 4 parts of imports, and as many long reads as the node has
//! I/O threads. While the node is busy it gets a quarter of those reads, but at least one.

mod thread_time;
mod write_window;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::thread_time::{MAX_POLL_DURATION, ThreadShare};
pub use self::write_window::{LARGE_COMMIT_BYTES, WriteCharge, WriteWindow};
use self::write_window::{PendingWrites, WriteSample};

/// The permits that a long read takes while the node is busy. Even with a low priority, more of these reads
/// delay the other threads, with which they share caches and cores.
const BUSY_LONG_READ_PERMIT_COUNT: usize = 4;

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
            permits: [2, 4, count_long_read_permits(thread_count)]
                .map(|count| Semaphore::new(count).into()),
        })
    }

    #[inline]
    pub fn get_thread_share(&self, thread_index: usize) -> &ThreadShare {
        &self.threads[thread_index]
    }
}

fn count_long_read_permits(thread_count: usize) -> usize {
    thread_count.max(2)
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
    /// Whether the node has recently answered many requests.
    is_busy: AtomicBool,
    pub write_window: WriteWindow,
}

impl FairShares {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count,
            by_name: Mutex::default(),
            unauthenticated: UserShare::new(thread_count),
            role_writes: WriteSample::default(),
            is_busy: false.into(),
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

    /// Waits until the user of `share` may start more of `work`.
    pub async fn acquire_permit(
        &self,
        share: &UserShare,
        work: BlockingWork,
    ) -> OwnedSemaphorePermit {
        let count = match work {
            BlockingWork::LongRead if self.is_busy.load(Relaxed) => {
                BUSY_LONG_READ_PERMIT_COUNT.min(count_long_read_permits(self.thread_count))
            }
            _ => 1,
        };
        let permit = share.permits[work as usize]
            .clone()
            .acquire_many_owned(count as u32);
        permit.await.expect("the semaphore is never closed")
    }

    /// Returns the shares that a connection or a pending write uses, and forgets the others.
    fn list_used_shares(&self) -> Vec<Arc<UserShare>> {
        let mut by_name = self.by_name.lock();
        by_name.retain(|_, share| Arc::strong_count(share) > 1);
        by_name.values().cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn user_gets_a_quarter_of_its_long_reads_while_the_node_is_busy() {
        for (thread_count, is_busy, expected_count) in [(8, false, 8), (8, true, 2), (1, true, 1)] {
            let shares = FairShares::new(thread_count);
            shares.is_busy.store(is_busy, Relaxed);
            let user = shares.add_connection("user", 1).unwrap();
            let acquire = || {
                shares
                    .acquire_permit(&user.share, BlockingWork::LongRead)
                    .now_or_never()
            };
            assert_eq!(
                Vec::from_iter(std::iter::from_fn(acquire)).len(),
                expected_count
            );
        }
    }
}
