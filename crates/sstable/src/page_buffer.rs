//! Buffers for extents of one page, which each thread reuses.
//!
//! The allocator cycles through its free blocks, so a new buffer is rarely in the CPU cache, and it
//! must be zeroed. The buffer that the thread has released last has neither cost.

use std::cell::RefCell;

use bytes::Bytes;

use crate::extent::PAGE_BYTES;

/// The interleaved lookups of a thread hold about this many blocks.
const MAX_SPARE_COUNT: usize = 32;

thread_local! {
    static SPARE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Its initial length and contents are arbitrary.
pub struct PageBuffer(pub Vec<u8>);

impl PageBuffer {
    #[inline]
    pub fn take_spare() -> Self {
        Self(SPARE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default())
    }

    #[inline]
    pub fn into_bytes(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for PageBuffer {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PageBuffer {
    #[inline]
    fn drop(&mut self) {
        // A thread that is ending has no spares.
        let _ = SPARE_BUFFERS.try_with(|spares| {
            let mut spares = spares.borrow_mut();
            if self.0.capacity() == PAGE_BYTES && spares.len() < MAX_SPARE_COUNT {
                spares.push(std::mem::take(&mut self.0));
            }
        });
    }
}
