//! The memory that one attempt of a read holds on a blocking thread. The read passes it to the store in
//! [`IoMode::Reserved`](waybill_store::IoMode::Reserved).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use waybill_engine::{MemoryBudget, Reservation};
use waybill_protocol::limits::MAX_ROW_BYTES;
use waybill_protocol::{Error, ErrorCode};
use waybill_store::BlockReservation;

/// What a read may load in large blocks without a wide permit: one row of the maximum size.
pub const MAX_NARROW_READ_BYTES: usize = MAX_ROW_BYTES + (64 << 10);
/// How long a read waits for the caches to shrink, or for other reads to end. It is short, because the
/// views of this read and of those behind it keep flushed memtables in memory.
const PROCESS_MEMORY_TIMEOUT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// A reply is reserved each time that it has grown by this much.
const REPLY_STEP_BYTES: usize = 256 << 10;
/// The most that one step takes: a row, and a copy of the longest buffer that doubles.
const MAX_REPLY_STEP_BYTES: usize = 3 * MAX_ROW_BYTES;

/// Only one thread uses it.
#[derive(Debug)]
pub struct ReadReservation {
    /// Each permit stands for `MAX_ROW_BYTES` of large blocks beyond [`MAX_NARROW_READ_BYTES`].
    wide_permit: Mutex<OwnedSemaphorePermit>,
    /// With this many wide permits, the read may load any number of blocks.
    max_wide_count: usize,
    /// Covers the last allocation. The earlier ones are resident or freed.
    process_reservation: Mutex<Reservation>,
    requested_bytes: AtomicUsize,
    reserved_reply_length: AtomicUsize,
    has_timed_out: AtomicBool,
}

/// Returns the wide permits that a read needs for large blocks of `requested_bytes` in total.
pub fn count_wide_permits(requested_bytes: usize) -> usize {
    let wide_bytes = requested_bytes.saturating_sub(MAX_NARROW_READ_BYTES);
    wide_bytes.div_ceil(MAX_ROW_BYTES)
}

impl ReadReservation {
    pub fn new(
        wide_permit: OwnedSemaphorePermit,
        max_wide_count: usize,
        process_budget: Arc<MemoryBudget>,
    ) -> Self {
        Self {
            wide_permit: wide_permit.into(),
            max_wide_count,
            process_reservation: Reservation::new(process_budget).into(),
            requested_bytes: 0.into(),
            reserved_reply_length: 0.into(),
            has_timed_out: false.into(),
        }
    }

    /// Returns the total length of the large blocks that the read has requested.
    pub fn get_requested_bytes(&self) -> usize {
        self.requested_bytes.load(Relaxed)
    }

    /// Precedes the growth of the reply to `length` bytes.
    pub fn reserve_reply(&self, length: usize) -> Result<(), Error> {
        if length <= self.reserved_reply_length.load(Relaxed) + REPLY_STEP_BYTES {
            return Ok(());
        }
        self.reserved_reply_length.store(length, Relaxed);
        self.wait_for_process_memory((length + REPLY_STEP_BYTES).min(MAX_REPLY_STEP_BYTES))
    }

    /// Fails if the process has had no room for an allocation of this read.
    pub fn check_timeout(&self) -> Result<(), Error> {
        if self.has_timed_out.load(Relaxed) {
            let message = "the node is near --memory-limit, and has no memory for a large read";
            return Err(Error::new(ErrorCode::TryAgain, message));
        }
        Ok(())
    }

    fn wait_for_process_memory(&self, size_bytes: usize) -> Result<(), Error> {
        let mut reservation = self.process_reservation.lock();
        reservation.resize(0);
        let start_time = Instant::now();
        loop {
            self.check_timeout()?;
            if reservation.try_resize(size_bytes) {
                return Ok(());
            }
            (self.has_timed_out).store(start_time.elapsed() >= PROCESS_MEMORY_TIMEOUT, Relaxed);
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns whether the read holds at least `permit_count` wide permits afterwards.
    fn try_grow_permit(&self, permit_count: usize) -> bool {
        let mut permit = self.wide_permit.lock();
        let missing_count = permit_count.saturating_sub(permit.num_permits()) as u32;
        let result = (permit.semaphore().clone()).try_acquire_many_owned(missing_count);
        result.map(|added| permit.merge(added)).is_ok()
    }
}

impl BlockReservation for ReadReservation {
    fn try_reserve_block(&self, length: usize) -> bool {
        let requested_bytes = self.requested_bytes.fetch_add(length, Relaxed) + length;
        self.try_grow_permit(count_wide_permits(requested_bytes).min(self.max_wide_count))
            // The row of the block may also be decompressed.
            && self.wait_for_process_memory(2 * length).is_ok()
    }
}
