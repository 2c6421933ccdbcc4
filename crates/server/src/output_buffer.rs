//! Encoded replies on their way to the socket. They are held in chunks, so that a backlog is never
//! copied, and its memory is released as it is sent.

use std::collections::VecDeque;

use waybill_engine::RESERVATION_GRANULARITY_BYTES;

use crate::budget::SMALL_BUFFER_BYTES;

const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct OutputBuffer {
    /// The chunks before `last_chunk`. None is empty.
    full_chunks: VecDeque<Vec<u8>>,
    /// The sum of the capacities of `full_chunks`.
    full_chunk_capacity: usize,
    /// The sum of the lengths of `full_chunks`.
    full_chunk_length: usize,
    last_chunk: Vec<u8>,
    /// The length of the sent part of the first chunk.
    sent_length: usize,
}

impl OutputBuffer {
    /// Returns the chunk to which the next reply is appended.
    #[inline]
    pub fn get_last_chunk(&mut self) -> &mut Vec<u8> {
        if self.last_chunk.len() >= CHUNK_BYTES {
            self.end_chunk();
        }
        if self.last_chunk.capacity() == 0 {
            self.last_chunk
                .reserve_exact(RESERVATION_GRANULARITY_BYTES - 1);
        }
        &mut self.last_chunk
    }

    pub fn append_buffer(&mut self, buffer: Vec<u8>) {
        if buffer.len() <= SMALL_BUFFER_BYTES {
            self.get_last_chunk().extend_from_slice(&buffer);
        } else {
            self.end_chunk();
            self.last_chunk = buffer;
        }
    }

    fn end_chunk(&mut self) {
        let chunk = std::mem::take(&mut self.last_chunk);
        if !chunk.is_empty() {
            self.full_chunk_capacity += chunk.capacity();
            self.full_chunk_length += chunk.len();
            self.full_chunks.push_back(chunk);
        }
    }

    /// Returns the number of unsent bytes.
    #[inline]
    pub fn get_length(&self) -> usize {
        self.full_chunk_length + self.last_chunk.len() - self.sent_length
    }

    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.full_chunk_capacity + self.last_chunk.capacity()
    }

    /// Returns the unsent part of the first chunk.
    #[inline]
    pub fn get_unsent_bytes(&self) -> &[u8] {
        &self.full_chunks.front().unwrap_or(&self.last_chunk)[self.sent_length..]
    }

    pub fn mark_sent(&mut self, length: usize) {
        self.sent_length += length;
        if !self.get_unsent_bytes().is_empty() {
            return;
        }
        self.sent_length = 0;
        match self.full_chunks.pop_front() {
            Some(chunk) => {
                self.full_chunk_capacity -= chunk.capacity();
                self.full_chunk_length -= chunk.len();
            }
            None => self.last_chunk = Vec::new(),
        }
    }
}
