//! Bounds the memory and the duration of the reads on blocking threads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use waybill_protocol::limits::MAX_ROW_BYTES;
use waybill_protocol::{Error, ErrorCode};
use waybill_vfs::observe_large_reads;

use crate::io_threads::{Cancellation, run_cancellable};

/// What a read may load in large blocks without a wide permit: one row of the maximum size.
const MAX_NARROW_READ_BYTES: usize = MAX_ROW_BYTES + (64 << 10);
/// A scan holds a block of every sorted run, and each can have a row of the maximum size.
const WIDE_READ_BYTES: usize = 32 * MAX_ROW_BYTES;
/// A read that has run for this long ends as soon as all permits are in use.
const CONTENDED_READ_TIMEOUT: Duration = Duration::from_secs(10);

pub struct BlockingReads {
    /// Each read loads a row before it knows its size.
    permits: Arc<Semaphore>,
    /// Held in addition by a read that has loaded over `MAX_NARROW_READ_BYTES` in large blocks.
    wide_permits: Arc<Semaphore>,
}

/// Tells a running read whether it may continue.
pub struct ReadLimit {
    cancellation: Cancellation,
    permits: Arc<Semaphore>,
    start_time: Instant,
}

impl BlockingReads {
    pub fn new(budget_bytes: usize, blocking_thread_count: usize) -> Self {
        // The other threads remain for commits, feeds and digests.
        let read_count = (budget_bytes.div_ceil(MAX_ROW_BYTES)).min(blocking_thread_count * 3 / 4);
        Self {
            permits: Arc::new(Semaphore::new(read_count)),
            wide_permits: Arc::new(Semaphore::new(budget_bytes.div_ceil(WIDE_READ_BYTES))),
        }
    }

    /// Waits for a permit, and calls `read` on a blocking thread.
    pub async fn run_read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&ReadLimit) -> T + Send + 'static,
    ) -> T {
        let (permits, wide_permits) = (self.permits.clone(), self.wide_permits.clone());
        let permit = permits.clone().acquire_owned().await;
        let (mut loaded_bytes, mut wide_permit) = (0, None);
        let admit_large_read = move |length| {
            loaded_bytes += length;
            if loaded_bytes > MAX_NARROW_READ_BYTES {
                let acquire_permit =
                    || Handle::current().block_on(wide_permits.clone().acquire_owned());
                wide_permit.get_or_insert_with(acquire_permit);
            }
        };
        run_cancellable(move |cancellation| {
            let _permit = permit;
            let limit = ReadLimit {
                cancellation,
                permits,
                start_time: Instant::now(),
            };
            observe_large_reads(admit_large_read, || read(&limit))
        })
        .await
    }
}

impl ReadLimit {
    /// Fails if the client has gone, or if the read keeps others waiting for too long.
    pub fn check_read(&self) -> Result<(), Error> {
        if self.cancellation.is_cancelled() {
            return Err(Error::new(
                ErrorCode::TryAgain,
                "the client has gone before its reply",
            ));
        }
        if self.permits.available_permits() == 0
            && self.start_time.elapsed() > CONTENDED_READ_TIMEOUT
        {
            let message = format_args!(
                "the read has run for {CONTENDED_READ_TIMEOUT:?} while others wait; use fewer queries or a lower LIMIT"
            );
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }
}
