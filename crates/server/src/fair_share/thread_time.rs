//! Shares an I/O thread among users instead of connections, by deficit round robin.
//!
//! The runtime polls each ready connection once per round, so a user with a thousand busy connections would make
//! each round a thousand times as long. Once a user has used its quantum, its connections wait in a queue of
//! their own, whose first one yields to all other work of the thread.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::task::yield_now;

/// What a user may spend per round.
const QUANTUM_NANOS: u64 = 200_000;
/// Bounds the rounds that a user loses if the operating system has suspended the thread.
const MAX_DEBT_NANOS: u64 = 32 * QUANTUM_NANOS;
/// A connection of a user executes no further request in a poll that has taken this long.
pub const MAX_POLL_DURATION: Duration = Duration::from_nanos(QUANTUM_NANOS);

/// One user on one thread. Only that thread changes the numbers, except when it cancels a wait.
#[derive(Default)]
#[repr(align(128))]
pub struct ThreadShare {
    spent_nanos: AtomicU64,
    /// The number of times that the thread had been idle when `spent_nanos` last grew.
    idle_count: AtomicU64,
    waiter_count: AtomicUsize,
    queue: Mutex<()>,
}

struct Waiter<'a>(&'a AtomicUsize);

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl ThreadShare {
    /// Returns whether a connection may be polled without [`Self::wait_for_turn`].
    #[inline]
    pub fn has_turn(&self, idle_count: u64) -> bool {
        self.waiter_count.load(Relaxed) == 0 && self.get_spent_nanos(idle_count) < QUANTUM_NANOS
    }

    /// A thread that has been idle has served everybody.
    #[inline]
    fn get_spent_nanos(&self, idle_count: u64) -> u64 {
        match self.idle_count.load(Relaxed) == idle_count {
            true => self.spent_nanos.load(Relaxed),
            false => 0,
        }
    }

    #[inline]
    pub fn record_poll(&self, duration: Duration, idle_count: u64) {
        let spent_nanos = self.get_spent_nanos(idle_count) + duration.as_nanos() as u64;
        self.spent_nanos
            .store(spent_nanos.min(MAX_DEBT_NANOS), Relaxed);
        self.idle_count.store(idle_count, Relaxed);
    }

    /// The caller must poll its connection before it waits for anything else.
    pub async fn wait_for_turn(&self) {
        self.waiter_count.fetch_add(1, Relaxed);
        let _waiter = Waiter(&self.waiter_count);
        let _head = self.queue.lock().await;
        while self.spent_nanos.load(Relaxed) >= QUANTUM_NANOS {
            yield_now().await;
            self.spent_nanos.fetch_sub(QUANTUM_NANOS, Relaxed);
        }
    }
}
