//! Sequential, verified reading of one segment. Recovery, cursors and the scrub all use it.
//!
//! Reads are direct. Buffered read-ahead could cache a block while the writer overwrites it with
//! direct I/O, and a scrub of the page cache would say nothing about the disk.

use std::fmt::Display;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use waybill_vfs::{
    AlignedBuffer, BLOCK_SIZE_BYTES, BULK_REQUEST_BYTES, File, IoContext, OpenMode,
    SharedFileSystem, StorageError, UnreadableBlock, read_or_zero_blocks, run_bulk_request,
};

use crate::frame::MAX_PACKED_BYTES;
use crate::packed_frame::{is_packed, unpack_frames};
use crate::segment::{
    BLOCK_BYTES, INDEX_INTERVAL_BYTES, Location, Segment, SegmentHeader, align_down, align_up,
    build_header_error,
};
use crate::{Frame, FrameBatch, FrameError, LogPosition, Lsn, Result};

/// The first read is small, for seeks. Each further read doubles, up to the maximum.
const MIN_READ_BYTES: u64 = 128 << 10;
const MAX_READ_BYTES: u64 = 4 << 20;

// One read covers the block of the previous frame's end and any next frame.
const _: () = assert!(MIN_READ_BYTES >= BLOCK_BYTES + MAX_PACKED_BYTES as u64);

/// How a reader shares the device. One long read delays the syncs that are queued behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadPace {
    /// Long reads, for a log that is not open.
    Exclusive,
    /// Reads of at most one bulk request.
    Short,
    /// Short reads that take turns with the other bulk I/O.
    Bulk,
}

/// Bytes that are not the next frame. Whether that is corruption is for the caller to decide.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InvalidFrame {
    pub offset: u64,
    pub error: FrameError,
}

/// Holds `length` bytes from the file offset `offset`, which is block-aligned.
#[derive(Debug, Default)]
struct ReadBuffer {
    bytes: AlignedBuffer,
    offset: u64,
    length: usize,
}

impl ReadBuffer {
    /// Returns the buffered bytes from the file offset `offset`, if any.
    #[inline]
    fn get_from(&self, offset: u64) -> &[u8] {
        let buffered = self.bytes.get_contents(self.length);
        offset
            .checked_sub(self.offset)
            .and_then(|start| buffered.get(start as usize..))
            .unwrap_or_default()
    }
}

#[derive(Debug)]
pub(crate) struct SegmentReader {
    file_system: SharedFileSystem,
    segment: Arc<Segment>,
    file: Arc<dyn File>,
    /// The end of the current frame. All frames in a packed frame have its offsets.
    location: Location,
    /// The end of the frame before the current one.
    previous_location: Location,
    /// The file offset of the current frame.
    frame_offset: u64,
    /// The frames of the packed frame that holds the current one, and the offsets of that one in them.
    unpacked: Option<(FrameBatch, Range<usize>)>,
    /// The segment's index has the plain frames that this reader passed before this file offset.
    next_index_offset: u64,
    buffer: ReadBuffer,
    /// The first block that is zeroed in `buffer` because it could not be read.
    unreadable_block: Option<UnreadableBlock>,
    next_read_bytes: u64,
    pub pace: ReadPace,
}

impl SegmentReader {
    /// Opens `segment` at its last indexed location at or before `lsn`.
    pub fn open(file_system: &SharedFileSystem, segment: &Arc<Segment>, lsn: Lsn) -> Result<Self> {
        let path = &segment.path;
        let file = match file_system.open(path, OpenMode::ReadDirect) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(build_header_error(path, "the file is missing"));
            }
            result => result.context("open", path)?,
        };
        if SegmentHeader::read(&*file, path)? != segment.header {
            return Err(build_header_error(path, "the file was replaced"));
        }
        let location = segment.find_location(lsn);
        Ok(Self {
            file_system: file_system.clone(),
            segment: segment.clone(),
            file,
            location,
            previous_location: location,
            frame_offset: location.offset,
            unpacked: None,
            next_index_offset: location.offset + INDEX_INTERVAL_BYTES,
            buffer: ReadBuffer::default(),
            unreadable_block: None,
            next_read_bytes: MIN_READ_BYTES,
            pace: ReadPace::Exclusive,
        })
    }

    pub fn get_segment(&self) -> &Arc<Segment> {
        &self.segment
    }

    pub fn get_location(&self) -> Location {
        self.location
    }

    pub fn get_position(&self) -> LogPosition {
        self.location.position
    }

    /// Undoes the last advance.
    pub fn unread_frame(&mut self) {
        self.location = self.previous_location;
        self.unpacked.take_if(|(_, offsets)| offsets.start == 0);
        if let Some((_, offsets)) = &mut self.unpacked {
            offsets.end = offsets.start;
        }
    }

    /// Returns the frame to which the reader has just advanced.
    #[inline]
    pub fn get_frame(&self) -> Frame<'_> {
        Frame::decode_verified(match &self.unpacked {
            Some((frames, offsets)) => &frames.as_bytes()[offsets.start..],
            None => self.buffer.get_from(self.frame_offset),
        })
    }

    /// Returns all frames of a packed frame, if the reader has just advanced to the first of them.
    pub fn get_packed_frames(&self) -> Option<&FrameBatch> {
        let (frames, offsets) = self.unpacked.as_ref()?;
        (offsets.start == 0).then_some(frames)
    }

    /// Returns the file offsets of the frame to which the reader has just advanced.
    pub fn get_frame_offsets(&self) -> Range<u64> {
        self.frame_offset..self.location.offset
    }

    /// Advances over the next frame if it is valid. The outer error is an I/O error.
    #[inline]
    pub fn try_advance(&mut self) -> Result<Result<(), InvalidFrame>> {
        // The buffer may end inside the frame or predate its write, so only a fresh read can show
        // that the frame is invalid.
        if self.advance_in_buffer().is_ok() {
            return Ok(Ok(()));
        }
        self.fill_buffer()?;
        Ok(self.advance_in_buffer())
    }

    /// Advances over a frame that is known to be durable.
    #[inline]
    pub fn advance(&mut self) -> Result<()> {
        self.try_advance()?.map_err(|invalid| {
            let lsn = self.get_position().lsn + 1;
            let reason = format!(
                "cannot read the durable LSN {lsn}: {}",
                self.describe_problem(invalid.error)
            );
            StorageError::corrupt(&self.segment.path, invalid.offset, reason)
        })
    }

    /// Returns `problem` of the next frame, and names an unreadable block that may have caused it.
    pub fn describe_problem(&self, problem: impl Display) -> String {
        match &self.unreadable_block {
            Some(block) => format!("{problem}; {block}"),
            None => problem.to_string(),
        }
    }

    /// Advances to the last frame at or before `lsn`. The log must be durable through `lsn`.
    pub fn seek(&mut self, lsn: Lsn) -> Result<()> {
        while self.get_position().lsn < lsn {
            self.advance()?;
            if self.get_position().lsn > lsn {
                self.unread_frame();
                break;
            }
        }
        Ok(())
    }

    /// Returns up to `MAX_READ_BYTES` of the bytes that follow the current frame.
    pub fn read_remainder(&mut self) -> Result<&[u8]> {
        self.next_read_bytes = MAX_READ_BYTES;
        self.fill_buffer()?;
        Ok(self.buffer.get_from(self.location.offset))
    }

    #[inline]
    fn advance_in_buffer(&mut self) -> Result<(), InvalidFrame> {
        if self.advance_in_packed_frame() {
            return Ok(());
        }
        let mut offset = self.location.offset;
        let mut bytes = self.buffer.get_from(offset);
        if bytes.first() == Some(&0) {
            let padding_length = (align_up(offset) - offset) as usize;
            if let Some((padding, rest)) = bytes.split_at_checked(padding_length)
                && is_zeroed(padding)
            {
                offset = align_up(offset);
                bytes = rest;
            }
        }
        let (previous, locate_error) = (self.location, |error| InvalidFrame { offset, error });
        let (position, length) = if is_packed(bytes) {
            let (frames, length) = unpack_frames(previous.position, bytes).map_err(locate_error)?;
            let first = Frame::decode_verified(frames.as_bytes());
            let (position, offsets) = (first.get_position(), 0..first.get_length());
            self.unpacked = Some((frames, offsets));
            (position, length)
        } else {
            let frame = Frame::verify(previous.position, bytes).map_err(locate_error)?;
            self.unpacked = None;
            (frame.get_position(), frame.get_length())
        };
        if offset >= self.next_index_offset {
            self.segment.add_location(previous);
            self.next_index_offset = offset + INDEX_INTERVAL_BYTES;
        }
        self.location = Location {
            position,
            offset: offset + length as u64,
        };
        (self.previous_location, self.frame_offset) = (previous, offset);
        Ok(())
    }

    /// Returns `false` unless the current packed frame has another frame.
    #[inline]
    fn advance_in_packed_frame(&mut self) -> bool {
        let Some((frames, offsets)) = &mut self.unpacked else {
            return false;
        };
        if offsets.end == frames.get_length() {
            return false;
        }
        let frame = Frame::decode_verified(&frames.as_bytes()[offsets.end..]);
        *offsets = offsets.end..offsets.end + frame.get_length();
        self.previous_location = self.location;
        self.location.position = frame.get_position();
        true
    }

    fn fill_buffer(&mut self) -> Result<()> {
        let path = &self.segment.path;
        self.buffer.offset = align_down(self.location.offset);
        self.buffer.length = 0;
        let file_length = self.file.get_length().context("access", path)?;
        let remaining_bytes = file_length.saturating_sub(self.buffer.offset);
        let length = remaining_bytes.min(self.next_read_bytes) as usize;
        let file = if length.is_multiple_of(BLOCK_SIZE_BYTES) {
            &self.file
        } else {
            // The file was cut inside a block, which a direct read cannot return exactly.
            let file = self.file_system.open(path, OpenMode::Read);
            &file.context("open", path)?
        };
        // An unreadable block matters only if it has a frame, and the witness decides what that means.
        let buffer = self.buffer.bytes.get_slice(length);
        let mut read_blocks = || read_or_zero_blocks(&**file, buffer, self.buffer.offset);
        let (result, max_read_bytes) = match self.pace {
            ReadPace::Exclusive => (read_blocks(), MAX_READ_BYTES),
            ReadPace::Short => (read_blocks(), BULK_REQUEST_BYTES as u64),
            ReadPace::Bulk => (run_bulk_request(read_blocks), BULK_REQUEST_BYTES as u64),
        };
        self.unreadable_block = result.context("read", path)?;
        self.buffer.length = length;
        self.next_read_bytes = max_read_bytes.min(self.next_read_bytes * 2);
        Ok(())
    }
}

pub(crate) fn is_zeroed(bytes: &[u8]) -> bool {
    // Unlike `all`, a fold has no early exit, so the compiler vectorizes it.
    bytes.iter().fold(0, |bits, byte| bits | byte) == 0
}
