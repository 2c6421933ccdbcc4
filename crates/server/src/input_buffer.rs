//! The bytes that a connection has received but not executed.

use waybill_engine::RESERVATION_GRANULARITY_BYTES;

use crate::budget::SMALL_BUFFER_BYTES;

/// A large request is held three times: as input, as a copy for a blocking thread, and bound.
const LARGE_REQUEST_COPY_COUNT: usize = 3;
/// The capacity that a request of 64 KiB can reach, as the buffer grows by half.
pub const MAX_MEDIUM_INPUT_BYTES: usize = 96 << 10;

#[derive(Default)]
pub struct InputBuffer {
    buffer: Vec<u8>,
    /// The length of the executed part of `buffer`.
    start_offset: usize,
}

impl InputBuffer {
    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[self.start_offset..]
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.buffer.len() - self.start_offset
    }

    #[inline]
    pub fn consume_bytes(&mut self, length: usize) {
        self.start_offset += length;
    }

    pub fn get_capacity(&self) -> usize {
        self.buffer.capacity()
    }

    /// Returns the capacity that the next receive needs.
    pub fn plan_capacity(&self, is_memory_low: bool) -> usize {
        let length = self.get_length();
        if length + RESERVATION_GRANULARITY_BYTES <= self.get_capacity() {
            self.get_capacity()
        } else if is_memory_low && length < SMALL_BUFFER_BYTES {
            length + RESERVATION_GRANULARITY_BYTES
        } else {
            length + SMALL_BUFFER_BYTES.max(length / 2)
        }
    }

    /// Returns a buffer of at least `capacity` bytes, to which received bytes are appended.
    pub fn prepare_receive(&mut self, capacity: usize) -> &mut Vec<u8> {
        self.buffer.drain(..std::mem::take(&mut self.start_offset));
        self.buffer.reserve_exact(capacity - self.buffer.len());
        &mut self.buffer
    }

    /// Returns whether the buffer counts against the budget only because of its unused capacity.
    #[inline]
    pub fn has_excess_capacity(&self) -> bool {
        self.get_length() < RESERVATION_GRANULARITY_BYTES
            && self.get_capacity() >= RESERVATION_GRANULARITY_BYTES
    }

    /// Releases the allocation if most of it is unused, so that an idle connection holds none.
    pub fn release_memory(&mut self) {
        if self.get_length() <= self.get_capacity() / 4 {
            self.shrink_to_fit();
        }
    }

    /// Releases all unused capacity.
    pub fn shrink_to_fit(&mut self) {
        self.buffer = self.get_bytes().to_vec();
        self.start_offset = 0;
    }
}

/// Returns whether a buffer of `capacity` bytes must be reserved before it is allocated.
#[inline]
pub fn is_large_input(capacity: usize) -> bool {
    capacity >= 2 * SMALL_BUFFER_BYTES
}

/// Returns the memory that executing the contents of a buffer of `capacity` bytes can take.
#[inline]
pub fn estimate_input_memory(capacity: usize) -> usize {
    if is_large_input(capacity) {
        capacity * LARGE_REQUEST_COPY_COUNT
    } else {
        capacity
    }
}
