//! Reads from the page cache that neither wait for the device nor submit a request to it.
//!
//! `RWF_NOWAIT` alone is not enough. On a miss it allocates the page and submits its read, which
//! can reclaim memory and wait for a slot in the device's queue. So while reads of a file miss,
//! `cachestat` is asked first. A file that is always cached never pays for that second call.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rustix::io::{Errno, ReadWriteFlags, preadv2};

/// The number of `cachestat` (Linux 6.5), which is the same on all architectures that we support.
const SYS_CACHESTAT: libc::c_long = 451;
/// The consecutive hits after which a file is read without asking first.
const TRUSTED_HIT_COUNT: u32 = 256;

/// The miss history of one open file. Races between threads change only how often it asks.
#[derive(Debug, Default)]
pub struct PageCacheReader {
    remaining_check_count: AtomicU32,
}

impl PageCacheReader {
    /// Fills `buffer` from `offset`, or returns `false` if a part of the range is not cached.
    pub fn try_read_at(&self, file: &File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        let length = buffer.len();
        let check_count = self.remaining_check_count.load(Relaxed);
        let is_complete = if check_count > 0 && is_known_uncached(file, offset, length) {
            false
        } else {
            let slices = &mut [IoSliceMut::new(buffer)];
            match preadv2(file, slices, offset, ReadWriteFlags::NOWAIT) {
                Ok(read_length) => read_length == length,
                Err(Errno::AGAIN | Errno::OPNOTSUPP | Errno::INTR) => false,
                Err(error) => return Err(error.into()),
            }
        };
        let new_count = match is_complete {
            true => check_count.saturating_sub(1),
            false => TRUSTED_HIT_COUNT,
        };
        if new_count != check_count {
            self.remaining_check_count.store(new_count, Relaxed);
        }
        Ok(is_complete)
    }
}

/// Returns whether a page of the range is absent; `false` also if the kernel does not tell.
fn is_known_uncached(file: &File, offset: u64, length: usize) -> bool {
    let range = [offset, length as u64];
    // The first field counts the cached pages.
    let mut counts = [0_u64; 5];
    // SAFETY: `range` and `counts` have the layouts of `struct cachestat_range` and
    // `struct cachestat` and outlive the call, and `file` keeps the descriptor open.
    let result = unsafe {
        libc::syscall(
            SYS_CACHESTAT,
            file.as_raw_fd(),
            range.as_ptr(),
            counts.as_mut_ptr(),
            0,
        )
    };
    let page_bytes = rustix::param::page_size() as u64;
    result == 0 && counts[0] < (offset + length as u64).div_ceil(page_bytes) - offset / page_bytes
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use rustix::fs::{Advice, fadvise};

    use super::*;

    /// Whether eviction takes effect depends on the file system, so misses are allowed, not required.
    #[test]
    fn reads_are_complete_and_right_or_else_misses() {
        let file = tempfile::tempfile().unwrap();
        let contents: Vec<u8> = (0..40_000_u32).map(|index| (index % 251) as u8).collect();
        file.write_all_at(&contents, 0).unwrap();
        file.sync_data().unwrap();
        let (reader, mut buffer) = (PageCacheReader::default(), [0; 5000]);
        assert!(!reader.try_read_at(&file, &mut buffer, 39_000).unwrap());
        assert_eq!(
            reader.remaining_check_count.load(Relaxed),
            TRUSTED_HIT_COUNT
        );

        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        for offset in [0, 4000, 8192, 35_000] {
            if !reader.try_read_at(&file, &mut buffer, offset).unwrap() {
                file.read_exact_at(&mut buffer, offset).unwrap();
            }
            assert_eq!(buffer, contents[offset as usize..][..buffer.len()]);
            assert!(!is_known_uncached(&file, offset, buffer.len()));
        }
    }
}
