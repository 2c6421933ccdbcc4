//! Lets an operation that must not block be repeated once its missing bytes have been read.
//!
//! The operation runs inside [`CacheMisses::run_attempt`]. There, each failed
//! [`File::try_read_cached_at`](crate::File::try_read_cached_at) records its range. A
//! [`ReadRing`](crate::ReadRing) reads those ranges, and the next attempt finds them here, whatever
//! the page cache has evicted meanwhile. The record is thread-local during an attempt, so the layers
//! between the operation and the file need not know of it.

use std::cell::RefCell;
use std::fs::File;
use std::sync::Arc;

/// Further misses of one attempt are not recorded, and recur in the next one.
pub(crate) const MAX_PENDING_READ_COUNT: usize = 64;

thread_local! {
    static CURRENT_MISSES: RefCell<Option<CacheMisses>> = const { RefCell::new(None) };
}

/// A range of a file, with the buffer for its contents.
#[derive(Debug)]
pub(crate) struct RangeRead {
    pub file: Arc<File>,
    pub offset: u64,
    pub length: usize,
    /// Shorter than `length` until the read has succeeded.
    pub bytes: Vec<u8>,
}

impl RangeRead {
    fn has_range(&self, file: &Arc<File>, offset: u64, length: usize) -> bool {
        (self.offset, self.length) == (offset, length) && Arc::ptr_eq(&self.file, file)
    }
}

/// The ranges that the attempts of one operation have missed. The files must not change meanwhile.
#[derive(Debug, Default)]
pub struct CacheMisses {
    pub(crate) pending: Vec<RangeRead>,
    pub(crate) loaded: Vec<RangeRead>,
}

impl CacheMisses {
    /// Calls `attempt`, which can read the loaded ranges, and records what it misses.
    #[inline]
    pub fn run_attempt<T>(&mut self, attempt: impl FnOnce() -> T) -> T {
        CURRENT_MISSES.set(Some(std::mem::take(self)));
        let output = attempt();
        *self = CURRENT_MISSES.take().expect("attempts are not nested");
        output
    }

    /// Takes over what the running attempt has missed so far, if that attempt has several operations.
    pub fn claim_current_misses(&mut self) {
        CURRENT_MISSES.with_borrow_mut(|misses| {
            (self.pending).extend(
                misses
                    .iter_mut()
                    .flat_map(|misses| misses.pending.drain(..)),
            );
        });
    }

    /// Returns whether the last attempt missed a range.
    pub fn has_pending_reads(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns the number of loaded and pending ranges.
    pub fn get_range_count(&self) -> usize {
        self.loaded.len() + self.pending.len()
    }

    /// Returns the total length of the loaded and the pending ranges.
    pub fn get_total_bytes(&self) -> usize {
        let reads = self.loaded.iter().chain(&self.pending);
        reads.map(|read| read.length).sum()
    }
}

/// Fills `buffer` from a loaded range, or else with `read_cached`, whose miss it records.
pub(crate) fn read_or_record_miss(
    file: &Arc<File>,
    buffer: &mut [u8],
    offset: u64,
    read_cached: impl FnOnce(&mut [u8]) -> bool,
) -> bool {
    CURRENT_MISSES.with_borrow_mut(|misses| {
        let Some(CacheMisses { pending, loaded }) = misses else {
            return read_cached(buffer);
        };
        let length = buffer.len();
        let has_range = |read: &RangeRead| read.has_range(file, offset, length);
        if let Some(read) = loaded.iter().find(|read| has_range(read)) {
            buffer.copy_from_slice(&read.bytes);
            return true;
        }
        let is_complete = read_cached(buffer);
        if !is_complete && pending.len() < MAX_PENDING_READ_COUNT && !pending.iter().any(has_range)
        {
            pending.push(RangeRead {
                file: file.clone(),
                offset,
                length,
                bytes: Vec::new(),
            });
        }
        is_complete
    })
}
