//! Completes the reads and prefetches that have missed the caches.
//!
//! The operation stays on its I/O thread: the ring loads the blocks that an attempt has missed, and
//! the attempt is repeated. A repetition starts from the beginning, so an operation that needs many
//! rounds, or that has failed for another reason than a miss, belongs on a blocking thread.

use std::io;
use std::sync::Arc;

use tokio::sync::{Semaphore, oneshot};
use waybill_engine::ThreadClass;
use waybill_vfs::{CacheMisses, ReadRing};

/// A tracking read needs one round for each run that holds some of its rows.
const MAX_ROUND_COUNT: usize = 16;
const MAX_LOADED_BYTES: usize = 128 << 10;
/// With `MAX_LOADED_BYTES`, bounds the memory of loaded blocks.
const MAX_OPERATION_COUNT: usize = 512;
/// One ring's thread submits at most 70,000 reads/s, about what two I/O threads consume.
const IO_THREADS_PER_RING: usize = 2;
/// A ring gets this many requests before the next gets any, because larger batches cost less.
const PREFERRED_REQUEST_COUNT: usize = 16;

pub struct ColdReader {
    /// Empty where `io_uring` is unavailable.
    rings: Vec<Arc<ReadRing>>,
    operation_permits: Semaphore,
}

impl ColdReader {
    pub fn start(io_thread_count: usize) -> Self {
        let rings = (0..io_thread_count.div_ceil(IO_THREADS_PER_RING))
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

    /// Loads `misses` and repeats `attempt` until it succeeds. Returns `false` if the operation must
    /// run on a blocking thread instead, which also reports the error of a failed read.
    pub async fn repeat_attempt(
        &self,
        mut misses: CacheMisses,
        mut attempt: impl FnMut() -> bool,
    ) -> bool {
        if self.rings.is_empty() || !misses.has_pending_reads() {
            return false;
        }
        let _permit = self.operation_permits.acquire().await;
        for _ in 0..MAX_ROUND_COUNT {
            if !misses.has_pending_reads() || misses.get_total_bytes() > MAX_LOADED_BYTES {
                break;
            }
            let (sender, receiver) = oneshot::channel();
            let get_load =
                |ring: &&Arc<ReadRing>| ring.get_request_count().max(PREFERRED_REQUEST_COUNT);
            let ring = self
                .rings
                .iter()
                .min_by_key(get_load)
                .expect("rings is not empty");
            ring.load_ranges(misses, |loaded| drop(sender.send(loaded)));
            let Ok(Some(loaded)) = receiver.await else {
                break;
            };
            misses = loaded;
            if misses.run_attempt(&mut attempt) {
                return true;
            }
        }
        false
    }
}
