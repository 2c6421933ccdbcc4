//! A buffer that a thread lends to one connection after another.
//!
//! An idle connection holds no buffer, so each request needs one for its input and one for its reply.
//! The allocator would return blocks that are not in the CPU cache.

use std::cell::Cell;

/// Keeps at most one buffer, of exactly `CAPACITY` bytes.
pub struct SpareBuffer<const CAPACITY: usize>(Cell<Vec<u8>>);

impl<const CAPACITY: usize> SpareBuffer<CAPACITY> {
    pub const fn new() -> Self {
        Self(Cell::new(Vec::new()))
    }

    /// Returns an empty buffer with a capacity of `CAPACITY`.
    #[inline]
    pub fn take_buffer(&self) -> Vec<u8> {
        let mut buffer = self.0.take();
        buffer.reserve_exact(CAPACITY);
        buffer
    }

    #[inline]
    pub fn recycle_buffer(&self, mut buffer: Vec<u8>) {
        if buffer.capacity() == CAPACITY {
            buffer.clear();
            self.0.set(buffer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_the_last_buffer_of_its_capacity_without_its_contents() {
        let spare = SpareBuffer::<16>::new();
        let mut buffer = spare.take_buffer();
        buffer.push(1);
        let address = buffer.as_ptr();
        spare.recycle_buffer(buffer);
        spare.recycle_buffer(vec![2; 17]);
        let buffer = spare.take_buffer();
        assert_eq!((buffer.as_ptr(), buffer.len()), (address, 0));
        assert_eq!(spare.take_buffer().capacity(), 16);
    }
}
