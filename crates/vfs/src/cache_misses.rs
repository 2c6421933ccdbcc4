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
    fn contains_range(&self, file: &Arc<File>, offset: u64, length: usize) -> bool {
        self.offset <= offset
            && offset + length as u64 <= self.offset + self.length as u64
            && Arc::ptr_eq(&self.file, file)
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

/// Calls `read` outside the running attempt, if there is one. A recorded miss would keep its file
/// open for as long as the operation is queued.
pub fn run_without_recording_misses<T>(read: impl FnOnce() -> T) -> T {
    let misses = CURRENT_MISSES.take();
    let output = read();
    CURRENT_MISSES.set(misses);
    output
}

/// Fills `buffer` from a loaded range, or else with `read_cached`, whose miss it records. A miss
/// replaces the pending ranges that it contains, so that they are read in one request.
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
        let has_range = |read: &RangeRead| read.contains_range(file, offset, length);
        if let Some(read) = loaded.iter().find(|read| has_range(read)) {
            buffer.copy_from_slice(&read.bytes[(offset - read.offset) as usize..][..length]);
            return true;
        }
        let is_complete = read_cached(buffer);
        if !is_complete && pending.len() < MAX_PENDING_READ_COUNT && !pending.iter().any(has_range)
        {
            let miss = RangeRead {
                file: file.clone(),
                offset,
                length,
                bytes: Vec::new(),
            };
            pending.retain(|read| !miss.contains_range(&read.file, read.offset, read.length));
            pending.push(miss);
        }
        is_complete
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wide_miss_replaces_the_ranges_in_it_and_then_serves_them() {
        let files = [(); 2].map(|()| Arc::new(tempfile::tempfile().unwrap()));
        let mut misses = CacheMisses::default();
        let read_range = |misses: &mut CacheMisses, file_index: usize, offset, length| {
            let (file, mut buffer) = (&files[file_index], vec![0; length]);
            let read = || read_or_record_miss(file, &mut buffer, offset, |_| false);
            misses.run_attempt(read).then_some(buffer)
        };
        for (file_index, offset, length) in [(1, 12, 2), (0, 12, 2), (0, 10, 6), (0, 14, 2)] {
            assert_eq!(read_range(&mut misses, file_index, offset, length), None);
        }
        assert_eq!((misses.get_range_count(), misses.get_total_bytes()), (2, 8));

        let mut read = misses.pending.pop().unwrap();
        read.bytes = (10..16).collect();
        misses.loaded.push(read);
        assert_eq!(read_range(&mut misses, 0, 14, 2), Some(vec![14, 15]));
        assert_eq!(read_range(&mut misses, 0, 15, 2), None);
        assert_eq!(read_range(&mut misses, 0, 9, 2), None);
        assert_eq!(read_range(&mut misses, 1, 14, 2), None);
    }
}
