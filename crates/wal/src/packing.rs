//! The two forms of a frame in a segment. A **plain** frame has the bytes that a batch holds. A
//! **packed** frame is a small commit frame with a short header and a compressed payload:
//!
//! ```text
//! 0b111 and block length: u13, big-endian | low bits of the LSN: u16 | check: u32 | LZ4 block
//! ```
//!
//! The check covers the running checksum and the stored bytes, so it fails for damage that leaves
//! the payload intact, too.
//!
//! Invariant: a block refers only to the payloads of the packed frames since the last plain one, its
//! **window**. Reading can therefore start at any plain frame, and a segment starts with one.

use std::mem;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64;

use crate::frame::Header;
use crate::lz4::{self, Compressor};
use crate::{FRAME_HEADER_BYTES, Frame, FrameBatch, FrameError, FrameKind, LogPosition, Lsn};

const PACKED_HEADER_BYTES: usize = 8;
/// The high bits of a packed frame's first two bytes. No kind has such a code.
const MARKER: u16 = 0xe000;
/// Larger frames gain little from a short header, and compressing an import would delay commits.
const MAX_PACKED_PAYLOAD_BYTES: usize = 8000;
/// The limit on the payloads of one window.
const WINDOW_BYTES: usize = 32 << 10;

const _: () = assert!(MAX_PACKED_PAYLOAD_BYTES + FRAME_HEADER_BYTES <= !MARKER as usize);

struct PackedHeader {
    block_length: usize,
    lsn_stamp: u16,
    check: u32,
}

impl PackedHeader {
    #[inline]
    fn encode(&self, mut output: &mut [u8]) {
        output.put_u16(MARKER | self.block_length as u16);
        output.put_u16_le(self.lsn_stamp);
        output.put_u32_le(self.check);
    }

    /// Returns the header at the start of `bytes`, and the bytes after it.
    #[inline]
    fn decode(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (mut input, rest) = bytes.split_at_checked(PACKED_HEADER_BYTES)?;
        let header = Self {
            block_length: usize::from(input.get_u16() & !MARKER),
            lsn_stamp: input.get_u16_le(),
            check: input.get_u32_le(),
        };
        Some((header, rest))
    }
}

#[inline]
fn compute_check(running_checksum: u64, block: &[u8]) -> u32 {
    (running_checksum ^ xxh3_64(block)) as u32
}

/// Returns whether the stored frame at the start of `bytes` is packed.
#[inline]
pub(crate) fn is_packed(bytes: &[u8]) -> bool {
    (bytes.first()).is_some_and(|&byte| u16::from(byte) << 8 & MARKER == MARKER)
}

/// A quick test for a search: returns `false` if `bytes` cannot start the frame after `previous_lsn`.
#[inline]
pub(crate) fn may_follow(previous_lsn: Lsn, bytes: &[u8]) -> bool {
    match is_packed(bytes) {
        true => PackedHeader::decode(bytes)
            .is_some_and(|(header, _)| header.lsn_stamp == (previous_lsn + 1) as u16),
        false => Frame::may_follow(previous_lsn, bytes),
    }
}

/// Chooses the form of each frame of a segment, and encodes it.
#[derive(Debug)]
pub(crate) struct Packer {
    compressor: Compressor,
    is_segment_empty: bool,
    /// The payload bytes that may still be compressed. Later frames stay plain.
    pub remaining_bytes: usize,
}

impl Packer {
    pub fn new() -> Self {
        Self {
            compressor: Compressor::new(WINDOW_BYTES),
            is_segment_empty: true,
            remaining_bytes: usize::MAX,
        }
    }

    pub fn begin_segment(&mut self) {
        self.is_segment_empty = true;
    }

    /// Appends the stored frames of `batch`, which are no longer than it, to `output`. Calls
    /// `visit_plain_frame` with the position before each plain frame, and its offset in `output`.
    pub fn append_batch(
        &mut self,
        batch: &FrameBatch,
        output: &mut Vec<u8>,
        mut visit_plain_frame: impl FnMut(LogPosition, usize),
    ) {
        let mut previous = batch.get_previous();
        for frame in batch {
            if mem::take(&mut self.is_segment_empty) || !self.append_packed(&frame, output) {
                self.compressor.reset();
                visit_plain_frame(previous, output.len());
                frame.encode(output);
            }
            previous = frame.get_position();
        }
    }

    /// Appends nothing and returns `false` unless `frame` can be packed, and is shorter then.
    #[inline]
    fn append_packed(&mut self, frame: &Frame<'_>, output: &mut Vec<u8>) -> bool {
        if frame.kind != FrameKind::Commit
            || frame.payload.len() > MAX_PACKED_PAYLOAD_BYTES.min(self.remaining_bytes)
        {
            return false;
        }
        self.remaining_bytes -= frame.payload.len();
        let start = output.len();
        output.resize(start + frame.get_length() - 1, 0);
        let (header_bytes, block) = output[start..].split_at_mut(PACKED_HEADER_BYTES);
        let Some(block_length) = self.compressor.compress(frame.payload, block) else {
            output.truncate(start);
            return false;
        };
        let header = PackedHeader {
            block_length,
            lsn_stamp: frame.lsn as u16,
            check: compute_check(frame.checksum, &block[..block_length]),
        };
        header.encode(header_bytes);
        output.truncate(start + PACKED_HEADER_BYTES + block_length);
        true
    }
}

/// A verified frame of a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredFrame {
    pub position: LogPosition,
    /// The length in the segment.
    pub length: usize,
}

/// Verifies the consecutive frames of a segment, in both forms.
#[derive(Debug)]
pub(crate) struct Unpacker {
    /// Starts with at least the payloads of the window, which end at `length`.
    buffer: Vec<u8>,
    length: usize,
    /// Where the payload of the last packed frame starts.
    payload_start: usize,
}

impl Unpacker {
    pub fn new() -> Self {
        Self {
            buffer: vec![0; 2 * WINDOW_BYTES + MAX_PACKED_PAYLOAD_BYTES],
            length: 0,
            payload_start: 0,
        }
    }

    /// Verifies that `bytes` starts with the frame that follows `previous`. An error has no effect.
    #[inline]
    pub fn verify(
        &mut self,
        previous: LogPosition,
        bytes: &[u8],
    ) -> Result<StoredFrame, FrameError> {
        if is_packed(bytes) {
            return self.verify_packed(previous, bytes);
        }
        let frame = Frame::verify(previous, bytes)?;
        self.end_window();
        Ok(StoredFrame {
            position: frame.get_position(),
            length: frame.get_length(),
        })
    }

    /// Returns the frame that [`Self::verify`] has just accepted at the start of `bytes`.
    #[inline]
    pub fn get_frame<'a>(&'a self, position: LogPosition, bytes: &'a [u8]) -> Frame<'a> {
        if !is_packed(bytes) {
            return Frame::decode_verified(bytes);
        }
        Frame {
            lsn: position.lsn,
            kind: FrameKind::Commit,
            checksum: position.checksum,
            payload: &self.buffer[self.payload_start..self.length],
        }
    }

    /// Prepares for verifying the last frame again.
    pub fn unread_frame(&mut self) {
        self.length = self.payload_start;
    }

    /// States that a plain frame was passed.
    pub fn end_window(&mut self) {
        (self.length, self.payload_start) = (0, 0);
    }

    /// Passes a frame that was read from another source, whatever its form in the segment.
    pub fn add_frame(&mut self, frame: &Frame<'_>) {
        if frame.payload.len() > MAX_PACKED_PAYLOAD_BYTES {
            return self.end_window();
        }
        self.reserve_payload();
        self.payload_start = self.length;
        self.length += frame.payload.len();
        self.buffer[self.payload_start..self.length].copy_from_slice(frame.payload);
    }

    #[inline]
    fn verify_packed(
        &mut self,
        previous: LogPosition,
        bytes: &[u8],
    ) -> Result<StoredFrame, FrameError> {
        let (previous_lsn, lsn) = (previous.lsn, previous.lsn + 1);
        let incomplete = FrameError::Incomplete { previous_lsn };
        let (header, rest) = PackedHeader::decode(bytes).ok_or(incomplete)?;
        if header.lsn_stamp != lsn as u16 {
            return Err(FrameError::UnexpectedStamp { previous_lsn });
        }
        let block = rest.get(..header.block_length).ok_or(incomplete)?;

        self.reserve_payload();
        let mismatch = FrameError::ChecksumMismatch { lsn };
        let (history, free) = self.buffer.split_at_mut(self.length);
        let payload = &mut free[..MAX_PACKED_PAYLOAD_BYTES];
        let payload_length = lz4::decompress(block, history, payload).ok_or(mismatch)?;
        let payload = &payload[..payload_length];
        let checksum = Header::new(previous, FrameKind::Commit as u8, lsn, payload).checksum;
        if compute_check(checksum, block) != header.check {
            return Err(mismatch);
        }
        self.payload_start = self.length;
        self.length += payload_length;
        Ok(StoredFrame {
            position: LogPosition { lsn, checksum },
            length: PACKED_HEADER_BYTES + block.len(),
        })
    }

    /// Makes room for one payload, by discarding payloads that are too old to be in the window.
    #[inline]
    fn reserve_payload(&mut self) {
        if self.length > 2 * WINDOW_BYTES {
            let discarded_length = self.length - WINDOW_BYTES;
            self.buffer.copy_within(discarded_length..self.length, 0);
            self.length -= discarded_length;
            self.payload_start -= discarded_length;
        }
    }
}
