//! A large array for random access from many threads.

use std::ops::Deref;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memmap2::{MmapMut, MmapRaw};

const WORDS_PER_PAGE: usize = 4096 / size_of::<u64>();

/// Words in a mapping of their own. Unlike the heap, it can have huge pages, which spare a lookup its
/// page walk, and it returns to the kernel when it is dropped.
pub struct Words(MmapRaw);

impl Words {
    /// Returns `length` zeros, aligned to a page. All pages are faulted in.
    pub fn new(length: usize) -> Self {
        let mapping = MmapMut::map_anon(length * size_of::<u64>()).expect("out of memory");
        // Without huge pages, accesses are only slower.
        let _ = mapping.advise(memmap2::Advice::HugePage);
        let words = Self(mapping.into());
        for word in words.iter().step_by(WORDS_PER_PAGE) {
            word.store(0, Relaxed);
        }
        words
    }
}

impl Deref for Words {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        let length = self.0.len() / size_of::<u64>();
        // SAFETY: the mapping is aligned, initialized and writable, lives as long as `self`, and is
        // accessed only through this slice.
        unsafe { std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), length) }
    }
}
