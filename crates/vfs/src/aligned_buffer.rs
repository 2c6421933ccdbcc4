//! A reusable buffer for direct I/O.

use memmap2::{Advice, MmapMut};

use crate::BLOCK_SIZE_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Provides byte slices that start at a multiple of [`BLOCK_SIZE_BYTES`] in memory.
///
/// A buffer of more than 1 MiB asks for huge pages. A direct transfer needs one device descriptor
/// per physically contiguous range, and 4 KiB pages exhaust the device's queue
/// (`journal/log-io.md`).
#[derive(Debug)]
pub struct AlignedBuffer {
    memory: Memory,
    /// The index of the first aligned byte.
    start: usize,
    capacity: usize,
}

#[derive(Debug)]
enum Memory {
    Heap(Vec<u8>),
    /// A new mapping, because heap memory may already be backed by small pages.
    Mapped(MmapMut),
}

impl Default for AlignedBuffer {
    fn default() -> Self {
        Self {
            memory: Memory::Heap(Vec::new()),
            start: 0,
            capacity: 0,
        }
    }
}

impl AlignedBuffer {
    /// Returns an aligned slice of `length` bytes. The buffer keeps its contents, except that it
    /// may be zeroed when `length` exceeds every earlier length.
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.capacity < length {
            *self = Self::allocate(length.next_power_of_two());
        }
        let bytes: &mut [u8] = match &mut self.memory {
            Memory::Heap(bytes) => bytes,
            Memory::Mapped(bytes) => bytes,
        };
        &mut bytes[self.start..][..length]
    }

    /// Returns the first `length` bytes of an earlier [`get_slice`](Self::get_slice).
    #[inline]
    pub fn get_contents(&self, length: usize) -> &[u8] {
        let bytes: &[u8] = match &self.memory {
            Memory::Heap(bytes) => bytes,
            Memory::Mapped(bytes) => bytes,
        };
        &bytes[self.start..][..length]
    }

    fn allocate(capacity: usize) -> Self {
        let find_start = |bytes: &[u8], alignment| bytes.as_ptr().addr().wrapping_neg() % alignment;
        let (start, memory) = if capacity >= HUGE_PAGE_BYTES
            && let Ok(bytes) = MmapMut::map_anon(capacity + HUGE_PAGE_BYTES)
            && bytes.advise(Advice::HugePage).is_ok()
        {
            (find_start(&bytes, HUGE_PAGE_BYTES), Memory::Mapped(bytes))
        } else {
            let bytes = vec![0; capacity + BLOCK_SIZE_BYTES];
            (find_start(&bytes, BLOCK_SIZE_BYTES), Memory::Heap(bytes))
        };
        Self {
            memory,
            start,
            capacity,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aligns_slices_and_keeps_their_contents() {
        let mut buffer = AlignedBuffer::default();
        for length in [1, BLOCK_SIZE_BYTES, 100_000, HUGE_PAGE_BYTES + 1] {
            let slice = buffer.get_slice(length);
            assert_eq!(slice.as_ptr().addr() % BLOCK_SIZE_BYTES, 0);
            slice.fill(7);
            assert_eq!(buffer.get_slice(1), [7]);
            assert_eq!(buffer.get_contents(length), vec![7; length]);
        }
    }
}
