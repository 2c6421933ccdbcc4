//! A reusable buffer for direct I/O.

use crate::BLOCK_SIZE_BYTES;

/// Provides byte slices that start at a multiple of [`BLOCK_SIZE_BYTES`] in memory.
#[derive(Debug, Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns an aligned slice of `length` bytes. It is zeroed on first use; afterwards its
    /// contents are unspecified.
    pub fn get_slice(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK_SIZE_BYTES {
            self.0 = vec![0; length.next_power_of_two() + BLOCK_SIZE_BYTES];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % BLOCK_SIZE_BYTES;
        &mut self.0[start..start + length]
    }
}
