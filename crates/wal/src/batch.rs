//! Runs of consecutive frames, as they pass between the sequencer, the log and the network.
//!
//! Invariant: a [`FrameBatch`] holds only whole frames that were built or verified in this process.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;

use crate::frame::Header;
use crate::packed_frame::{is_packed, unpack_frames};
use crate::{
    FRAME_HEADER_BYTES, Frame, FrameError, FrameKind, LogPosition, Lsn, MAX_PAYLOAD_BYTES,
};

/// Batches below this length are cheaper to copy than to share: a small slice of a large buffer
/// would keep all of that buffer allocated.
pub(crate) const SMALL_BATCH_BYTES: usize = 32 * 1024;

/// The buffer capacity that a [`BatchBuilder`] keeps between batches.
const RETAINED_BUILDER_BYTES: usize = 4 << 20;

/// Verified consecutive frames without padding. Cloning does not copy them.
#[derive(Clone)]
pub struct FrameBatch {
    previous: LogPosition,
    last: LogPosition,
    bytes: Bytes,
    /// A second form of some of the frames, in LSN order.
    packed_frames: Vec<PackedFrame>,
}

/// A packed frame, and the frames of a batch that it holds.
#[derive(Clone)]
struct PackedFrame {
    previous: LogPosition,
    last: LogPosition,
    /// The offsets of the plain frames in the batch.
    offsets: Range<usize>,
    bytes: Bytes,
}

impl PackedFrame {
    fn move_to(&self, offset: usize) -> Self {
        Self {
            offsets: offset..offset + self.offsets.len(),
            ..self.clone()
        }
    }
}

impl FrameBatch {
    /// Returns a batch without frames at `position`.
    pub fn empty(position: LogPosition) -> Self {
        Self::from_verified(position, position, Bytes::new())
    }

    /// Verifies that `bytes` are whole frames, plain or packed, that continue the log after `previous`.
    ///
    /// A large batch shares the allocation of `bytes` for as long as the log caches it, so `bytes`
    /// should not be a small fraction of its allocation.
    pub fn verify(previous: LogPosition, mut bytes: Bytes) -> Result<Self, FrameError> {
        let (mut parts, mut last) = (Vec::new(), previous);
        loop {
            let (part, length) = match is_packed(&bytes) {
                true => unpack_frames(last, &bytes)?,
                false => Self::verify_plain_frames(last, &bytes)?,
            };
            (last, bytes) = (part.last, bytes.slice(length..));
            parts.push(part);
            if bytes.is_empty() {
                return Ok(Self::concatenate(parts));
            }
        }
    }

    /// Returns the frames before the first packed one in `bytes`, and their length.
    fn verify_plain_frames(
        previous: LogPosition,
        bytes: &Bytes,
    ) -> Result<(Self, usize), FrameError> {
        let (mut last, mut length) = (previous, 0);
        while length < bytes.len() && !is_packed(&bytes[length..]) {
            let frame = Frame::verify(last, &bytes[length..])?;
            (last, length) = (frame.get_position(), length + frame.get_length());
        }
        let bytes = match length < SMALL_BATCH_BYTES {
            true => Bytes::copy_from_slice(&bytes[..length]),
            false => bytes.slice(..length),
        };
        Ok((Self::from_verified(previous, last, bytes), length))
    }

    pub(crate) fn from_verified(previous: LogPosition, last: LogPosition, bytes: Bytes) -> Self {
        Self {
            previous,
            last,
            bytes,
            packed_frames: Vec::new(),
        }
    }

    /// Returns this batch with `bytes` as the packed form of all of it.
    pub(crate) fn with_packed_frame(self, bytes: Bytes) -> Self {
        let mut batch = self.clone();
        batch.add_packed_frame(&self, bytes);
        batch
    }

    /// Records `bytes` as the packed form of `frames`, which were split off this batch.
    pub(crate) fn add_packed_frame(&mut self, frames: &Self, bytes: Bytes) {
        let start =
            (self.bytes.element_offset(&frames.bytes[0])).expect("the batch has the frames");
        let index = (self.packed_frames).partition_point(|packed| packed.offsets.start < start);
        let packed = PackedFrame {
            previous: frames.previous,
            last: frames.last,
            offsets: start..start + frames.get_length(),
            bytes,
        };
        self.packed_frames.insert(index, packed);
    }

    /// Returns whether the batch has a packed frame.
    pub(crate) fn is_packed(&self) -> bool {
        !self.packed_frames.is_empty()
    }

    /// Returns non-empty batches, each of which has the frames of one packed frame, or of none.
    pub(crate) fn split_into_parts(&self) -> Vec<Self> {
        let (mut parts, mut previous, mut offset) = (Vec::new(), self.previous, 0);
        let get_part = |previous, last, offsets| {
            Self::from_verified(previous, last, self.bytes.slice(offsets))
        };
        for packed in &self.packed_frames {
            parts.push(get_part(
                previous,
                packed.previous,
                offset..packed.offsets.start,
            ));
            parts.push(Self {
                packed_frames: vec![packed.move_to(0)],
                ..get_part(packed.previous, packed.last, packed.offsets.clone())
            });
            (previous, offset) = (packed.last, packed.offsets.end);
        }
        parts.push(get_part(previous, self.last, offset..self.get_length()));
        parts.retain(|part| !part.is_empty());
        parts
    }

    /// Returns the pieces of the shortest known encoding, which [`Self::verify`] accepts.
    pub fn list_packed_bytes(&self) -> Vec<Bytes> {
        let parts = self.split_into_parts().into_iter();
        (parts.map(|mut part| {
            part.packed_frames
                .pop()
                .map_or(part.bytes, |packed| packed.bytes)
        }))
        .collect()
    }

    /// Returns the total length of the plain and the packed frames.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        let lengths = self.packed_frames.iter().map(|packed| packed.bytes.len());
        self.get_length() + lengths.sum::<usize>()
    }

    /// Returns the length of the frames that no packed frame holds.
    pub(crate) fn count_plain_bytes(&self) -> usize {
        let lengths = self.packed_frames.iter().map(|packed| packed.offsets.len());
        self.get_length() - lengths.sum::<usize>()
    }

    /// Returns the position before the first frame.
    pub fn get_previous(&self) -> LogPosition {
        self.previous
    }

    /// Returns the position of the last frame, or the previous position if the batch is empty.
    pub fn get_last(&self) -> LogPosition {
        self.last
    }

    /// Returns the plain frames.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the length of the plain frames in bytes.
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether the batch has no frames.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Iterates over the frames in LSN order.
    pub fn iter(&self) -> Frames<'_> {
        Frames(&self.bytes)
    }

    /// Splits the batch into the frames up to and including `lsn`, and those after it.
    pub fn split_after(&self, lsn: Lsn) -> (Self, Self) {
        if lsn >= self.last.lsn {
            return (self.clone(), Self::empty(self.last));
        }
        self.split_while(|frame, _| frame.lsn <= lsn)
    }

    /// Splits the batch after the longest run of frames that fits in `max_bytes`.
    pub fn split_at_length(&self, max_bytes: usize) -> (Self, Self) {
        if max_bytes >= self.get_length() {
            return (self.clone(), Self::empty(self.last));
        }
        self.split_while(|_, end_offset| end_offset <= max_bytes)
    }

    /// As `split_at_length`, but the first part includes the first frame whatever its length.
    pub(crate) fn split_after_first_or_at_length(&self, max_bytes: usize) -> (Self, Self) {
        let first_length = self.iter().next().map_or(0, |frame| frame.get_length());
        self.split_at_length(max_bytes.max(first_length))
    }

    /// Joins one or more consecutive batches. Copies them if there are several.
    pub(crate) fn concatenate(mut batches: Vec<Self>) -> Self {
        if batches.len() == 1 {
            return batches.remove(0);
        }
        assert!(
            (batches.array_windows()).all(|[left, right]| left.last == right.previous),
            "the batch does not continue the log"
        );
        let (previous, last) = (batches[0].previous, batches[batches.len() - 1].last);
        let parts: Vec<&[u8]> = batches.iter().map(|batch| &*batch.bytes).collect();
        let mut joined = Self::from_verified(previous, last, parts.concat().into());
        let mut offset = 0;
        for batch in &batches {
            let packed_frames = batch.packed_frames.iter();
            (joined.packed_frames)
                .extend(packed_frames.map(|packed| packed.move_to(offset + packed.offsets.start)));
            offset += batch.get_length();
        }
        joined
    }

    /// Splits before the first frame for which `predicate(frame, end_offset)` is false.
    pub(crate) fn split_while(&self, predicate: impl Fn(&Frame, usize) -> bool) -> (Self, Self) {
        let mut middle = self.previous;
        let mut offset = 0;
        for frame in self {
            if !predicate(&frame, offset + frame.get_length()) {
                break;
            }
            middle = frame.get_position();
            offset += frame.get_length();
        }
        let mut head = Self::from_verified(self.previous, middle, self.bytes.slice(..offset));
        let mut rest = Self::from_verified(middle, self.last, self.bytes.slice(offset..));
        for packed in &self.packed_frames {
            if packed.offsets.end <= offset {
                head.packed_frames.push(packed.clone());
            } else if let Some(start) = packed.offsets.start.checked_sub(offset) {
                rest.packed_frames.push(packed.move_to(start));
            }
        }
        (head, rest)
    }
}

/// Batches are equal if their frames are, however they are packed.
impl PartialEq for FrameBatch {
    fn eq(&self, other: &Self) -> bool {
        (self.previous, self.last, &self.bytes) == (other.previous, other.last, &other.bytes)
    }
}

impl Eq for FrameBatch {}

impl fmt::Debug for FrameBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("FrameBatch")
            .field("previous", &self.previous)
            .field("last", &self.last)
            .field("length", &self.bytes.len())
            .finish()
    }
}

impl<'a> IntoIterator for &'a FrameBatch {
    type Item = Frame<'a>;
    type IntoIter = Frames<'a>;

    fn into_iter(self) -> Frames<'a> {
        self.iter()
    }
}

/// The iterator of [`FrameBatch::iter`].
#[derive(Clone, Debug)]
pub struct Frames<'a>(&'a [u8]);

impl<'a> Iterator for Frames<'a> {
    type Item = Frame<'a>;

    #[inline]
    fn next(&mut self) -> Option<Frame<'a>> {
        if self.0.is_empty() {
            return None;
        }
        let frame = Frame::decode_verified(self.0);
        self.0 = &self.0[frame.get_length()..];
        Some(frame)
    }
}

/// Assigns LSNs and checksums to new frames.
#[derive(Debug)]
pub struct BatchBuilder {
    previous: LogPosition,
    last: LogPosition,
    next_lsn: Lsn,
    buffer: Vec<u8>,
}

impl BatchBuilder {
    /// Creates a builder whose first frame follows `previous`.
    pub fn new(previous: LogPosition) -> Self {
        Self::with_capacity(previous, 0)
    }

    pub(crate) fn with_capacity(previous: LogPosition, capacity_bytes: usize) -> Self {
        Self {
            previous,
            last: previous,
            next_lsn: previous.lsn + 1,
            buffer: Vec::with_capacity(capacity_bytes),
        }
    }

    /// Appends a frame whose payload is the concatenation of `payload_parts`, and returns its LSN.
    ///
    /// # Panics
    ///
    /// If the payload exceeds [`MAX_PAYLOAD_BYTES`], or if a frame other than an epoch follows
    /// [`jump_to`](Self::jump_to).
    pub fn append(&mut self, kind: FrameKind, payload_parts: &[&[u8]]) -> Lsn {
        self.append_with(kind, |output| {
            for part in payload_parts {
                output.extend_from_slice(part);
            }
        })
    }

    /// As [`append`](Self::append), with the payload that `encode` appends to its argument.
    #[inline]
    pub fn append_with(&mut self, kind: FrameKind, encode: impl FnOnce(&mut Vec<u8>)) -> Lsn {
        let lsn = self.next_lsn;
        assert!(
            kind == FrameKind::Epoch || lsn == self.last.lsn + 1,
            "a {kind:?} frame cannot follow the gap before LSN {lsn}"
        );
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        encode(&mut self.buffer);
        let (header_bytes, payload) = self.buffer[start..].split_at_mut(FRAME_HEADER_BYTES);
        assert!(
            payload.len() <= MAX_PAYLOAD_BYTES,
            "payload of {} bytes exceeds {MAX_PAYLOAD_BYTES}",
            payload.len()
        );
        let header = Header::new(self.last, kind as u8, lsn, payload);
        header_bytes.copy_from_slice(&header.encode());
        self.last = LogPosition {
            lsn,
            checksum: header.checksum,
        };
        self.next_lsn = lsn + 1;
        lsn
    }

    /// Gives the next frame, which must be an epoch, the LSN `next_lsn`.
    pub fn jump_to(&mut self, next_lsn: Lsn) {
        assert!(
            next_lsn > self.last.lsn,
            "next_lsn {next_lsn} is not after {}",
            self.last
        );
        self.next_lsn = next_lsn;
    }

    /// Returns the position of the last appended frame.
    pub fn get_last(&self) -> LogPosition {
        self.last
    }

    /// Returns the encoded length of the frames appended since the last batch was taken.
    pub fn get_length(&self) -> usize {
        self.buffer.len()
    }

    /// Returns the appended frames. The builder continues after them.
    pub fn take_batch(&mut self) -> FrameBatch {
        // The copy has no spare capacity, so the log's cache can account for it by its length.
        let bytes = Bytes::copy_from_slice(&self.buffer);
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUILDER_BYTES);
        let previous = std::mem::replace(&mut self.previous, self.last);
        FrameBatch::from_verified(previous, self.last, bytes)
    }
}
