//! A reusable buffer for direct I/O.

use crate::BLOCK_SIZE_BYTES;

/// Provides byte slices that start at a multiple of [`BLOCK_SIZE_BYTES`] in memory.
#[derive(Debug, Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns an aligned slice of `length` bytes. The buffer keeps its contents, except that it
    /// may be zeroed when `length` exceeds every earlier length.
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_SIZE_BYTES {
            self.0 = vec![0; length.next_power_of_two() + BLOCK_SIZE_BYTES];
        }
        let start = self.get_start_index();
        &mut self.0[start..start + length]
    }

    /// Returns the first `length` bytes of an earlier [`get_slice`](Self::get_slice).
    #[inline]
    pub fn get_contents(&self, length: usize) -> &[u8] {
        &self.0.get(self.get_start_index()..).unwrap_or_default()[..length]
    }

    #[inline]
    fn get_start_index(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK_SIZE_BYTES
    }
}
