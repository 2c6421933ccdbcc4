//! Completes the reads and prefetches that have missed the caches.
//!
//! The operation moves to the thread of a ring, which loads the blocks that an attempt has missed and
//! repeats the attempt. It has the priority of the I/O threads, because replies keep their order. A
//! repetition starts from the beginning, so an operation that needs many rounds, or that has failed
//! for another reason than a miss, belongs on a blocking thread.

use std::io;
use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot};
use waybill_engine::ThreadClass;
use waybill_vfs::{CacheMisses, ColdOperation, ReadRing};

/// A lookup can miss a filter, two index blocks and a data block in turn, and a scan more blocks.
const MAX_ROUND_COUNT: usize = 16;
const MAX_LOADED_BYTES: usize = 128 << 10;
/// With `MAX_LOADED_BYTES`, bounds the memory of loaded blocks.
const MAX_OPERATION_COUNT: usize = 512;
/// A ring gets this many requests before the next gets any, because larger batches cost less. They
/// must take it far less than the 3 ms to which an overload limits the pending reads. Otherwise one
/// saturated ring keeps the overload going while the others are idle.
const PREFERRED_REQUEST_COUNT: usize = 8;

pub struct ColdReader {
    /// Empty where `io_uring` is unavailable.
    rings: Vec<Arc<ReadRing>>,
    operation_permits: Semaphore,
}

impl ColdReader {
    pub fn start(io_thread_count: usize) -> Self {
        let rings = (0..io_thread_count)
            .map(|_| ReadRing::start(|| ThreadClass::Foreground.apply()))
            .collect::<io::Result<_>>()
            .inspect_err(|error| {
                tracing::warn!(%error, "io_uring is unavailable; cold reads use blocking threads");
            });
        Self {
            rings: rings.unwrap_or_default(),
            operation_permits: Semaphore::new(MAX_OPERATION_COUNT),
        }
    }

    /// Returns `false` if all cold operations run on blocking threads.
    pub fn has_rings(&self) -> bool {
        !self.rings.is_empty()
    }

    /// Returns whether a new operation would wait for others to end.
    pub fn is_saturated(&self) -> bool {
        self.operation_permits.available_permits() == 0
    }

    /// Returns whether an operation with `misses` can continue on a ring.
    pub fn can_load_ranges(&self, misses: &CacheMisses) -> bool {
        self.has_rings() && can_load_ranges(misses)
    }

    /// Loads `misses` and repeats `attempt` on `state` until it succeeds. Returns `Err` if the
    /// operation must run on a blocking thread instead, which also reports the error of a failed read.
    pub async fn repeat_attempt<S: Send + 'static>(
        &self,
        misses: CacheMisses,
        state: S,
        attempt: fn(&mut S) -> bool,
    ) -> Result<S, S> {
        if !self.can_load_ranges(&misses) {
            return Err(state);
        }
        let _permit =
            (self.operation_permits.acquire().await).expect("the semaphore is never closed");
        let (sender, receiver) = oneshot::channel();
        let get_load =
            |ring: &&Arc<ReadRing>| ring.get_request_count().max(PREFERRED_REQUEST_COUNT);
        let ring = self.rings.iter().min_by_key(get_load);
        let repetition = Repetition {
            state_and_sender: Some((state, sender)),
            attempt,
            round_count: 0,
            has_succeeded: false,
        };
        ring.expect("rings is not empty")
            .submit_operation(misses, Box::new(repetition));
        receiver.await.expect("a repetition sends its result")
    }
}

fn can_load_ranges(misses: &CacheMisses) -> bool {
    misses.has_pending_reads() && misses.get_total_bytes() <= MAX_LOADED_BYTES
}

/// Sends its state back when the ring drops it.
struct Repetition<S> {
    state_and_sender: Option<(S, oneshot::Sender<Result<S, S>>)>,
    attempt: fn(&mut S) -> bool,
    round_count: usize,
    has_succeeded: bool,
}

impl<S: Send> ColdOperation for Repetition<S> {
    fn resume(&mut self, misses: &mut CacheMisses) -> bool {
        let (state, _) = self.state_and_sender.as_mut().expect("only drop takes it");
        self.has_succeeded = misses.run_attempt(|| (self.attempt)(state));
        self.round_count += 1;
        !self.has_succeeded && self.round_count < MAX_ROUND_COUNT && can_load_ranges(misses)
    }
}

impl<S> Drop for Repetition<S> {
    fn drop(&mut self) {
        let (state, sender) = self.state_and_sender.take().expect("only drop takes it");
        let result = if self.has_succeeded {
            Ok(state)
        } else {
            Err(state)
        };
        // The connection may have been closed.
        let _ = sender.send(result);
    }
}
