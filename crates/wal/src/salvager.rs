//! Reads the intact frames of a damaged log, for a repair. Changes no file.
//!
//! A payload can hold bytes that look like the next frame. An offset is **anchored** if intact headers
//! lead to it from the start of its segment, so that it cannot lie in a payload. A frame at any other
//! offset is returned only up to the search limit: a position that is stored outside the segment, and
//! that the caller must check.

use std::path::{Path, PathBuf};

use waybill_vfs::{
    BLOCK_SIZE_BYTES, IoContext, OpenMode, SharedFileSystem, StorageError, read_or_zero_blocks,
};

use crate::frame::Header;
use crate::packed_frame::{peek_positions, unpack_frames};
use crate::reader::is_zeroed;
use crate::segment::{SegmentHeader, list_segments};
use crate::witness::Witness;
use crate::{FRAME_HEADER_BYTES, Frame, FrameBatch, LogPosition, Lsn, Result};

const MAX_BATCH_BYTES: usize = 4 << 20;

/// The files of a stopped log, any of which may be damaged or missing.
#[derive(Debug)]
pub struct LogSalvager {
    file_system: SharedFileSystem,
    /// The LSN before each segment according to its name, and its path.
    segments: Vec<(Lsn, PathBuf)>,
    witness: Option<Witness>,
    min_durable_position: Option<LogPosition>,
    /// The index of a segment, and its contents.
    loaded: Option<(usize, Vec<u8>)>,
    /// The last frame that was returned from the loaded segment, and where the next one is.
    last_read: Option<(LogPosition, Offset)>,
    search_limit_lsn: Lsn,
}

/// An offset in a segment at which a frame, or the padding before it, starts.
#[derive(Clone, Copy, Debug)]
struct Offset {
    value: usize,
    is_anchored: bool,
}

impl LogSalvager {
    /// Opens the log in `directory`, which need not exist.
    pub fn open(file_system: &SharedFileSystem, directory: &Path) -> Result<Self> {
        let paths = match file_system.exists(directory).context("access", directory)? {
            true => list_segments(&**file_system, directory)?,
            false => Vec::new(),
        };
        let segments = paths.into_iter().filter_map(|path| {
            let first_lsn: Lsn = path.file_stem()?.to_str()?.parse().ok()?;
            Some((first_lsn.checked_sub(1)?, path))
        });
        let witness = ignore_corruption(Witness::read(&**file_system, directory))?;
        Ok(Self {
            file_system: file_system.clone(),
            segments: segments.collect(),
            witness: witness
                .and_then(|(witness, damage)| (!damage.has_lost_slot).then_some(witness)),
            min_durable_position: witness.map(|(witness, _)| witness.position),
            loaded: None,
            last_read: None,
            search_limit_lsn: 0,
        })
    }

    /// Returns the LSN before each segment, and the position there unless damage has destroyed it.
    pub fn list_start_positions(&mut self) -> Result<Vec<(Lsn, Option<LogPosition>)>> {
        let mut positions = Vec::new();
        for (lsn, path) in self.segments.clone() {
            let file = (self.file_system.open(&path, OpenMode::Read)).context("open", &path)?;
            let position = match ignore_corruption(SegmentHeader::read(&*file, &path))? {
                Some(header) => Some(header.previous),
                None => {
                    // A frame that continues this checksum shows that it is intact.
                    let checksum = SegmentHeader::peek_checksum(&*file).unwrap_or_default();
                    let position = LogPosition { lsn, checksum };
                    (!self.read_after(position)?.is_empty()).then_some(position)
                }
            };
            positions.push((lsn, position));
        }
        Ok(positions)
    }

    /// Treats the witness as lost if it ends before `durable_lsn`, which is known to have been durable.
    pub fn discard_outdated_witness(&mut self, durable_lsn: Lsn) {
        self.witness
            .take_if(|witness| witness.position.lsn < durable_lsn);
    }

    /// Lets [`Self::read_after`] search for the frames through `lsn`. The caller must reject them
    /// unless they lead to a running checksum at `lsn` that it knows from elsewhere.
    pub fn set_search_limit(&mut self, lsn: Lsn) {
        self.search_limit_lsn = lsn;
    }

    /// Returns the position through which the log was durable, unless the witness is lost.
    pub fn get_witnessed_position(&self) -> Option<LogPosition> {
        self.witness.map(|witness| witness.position)
    }

    /// Returns the highest position in the valid blocks of the witness. A lost one may have been higher.
    pub fn get_min_durable_position(&self) -> Option<LogPosition> {
        self.min_durable_position
    }

    /// Returns an LSN through which the frames are known to be committed.
    pub fn get_quorum_lsn(&self) -> Lsn {
        self.witness.map_or(0, |witness| witness.quorum_lsn)
    }

    /// Returns the first LSN above `lsn` after which a segment continues the log.
    pub fn find_segment_boundary(&self, lsn: Lsn) -> Option<Lsn> {
        let mut boundaries = self.segments.iter().map(|segment| segment.0);
        boundaries.find(|&boundary| boundary > lsn)
    }

    /// Returns the next frames after `previous`. The batch is empty if no intact frame follows it.
    pub fn read_after(&mut self, previous: LogPosition) -> Result<FrameBatch> {
        let count = (self.segments).partition_point(|segment| segment.0 <= previous.lsn);
        let Some(index) = count.checked_sub(1) else {
            return Ok(FrameBatch::empty(previous));
        };
        self.load_segment(index)?;
        let end_lsn = self.find_segment_boundary(previous.lsn).unwrap_or(Lsn::MAX);
        let (_, bytes) = self.loaded.as_ref().expect("the segment was just loaded");
        let (start_lsn, limit_lsn) = (self.segments[index].0, self.search_limit_lsn);
        let resumed = (self.last_read).and_then(|(last, next)| (last == previous).then_some(next));
        let mut next = (resumed.filter(|next| next.is_anchored))
            .or_else(|| find_anchored_offset(bytes, start_lsn, previous.lsn))
            .or(resumed);
        let (mut last, mut output) = (previous, Vec::new());
        while last.lsn < end_lsn && output.len() < MAX_BATCH_BYTES {
            let mut copy_from = |offset: usize, is_anchored| {
                let end_lsn = if is_anchored {
                    end_lsn
                } else {
                    end_lsn.min(limit_lsn)
                };
                let bytes = bytes.get(offset..).filter(|_| last.lsn < end_lsn)?;
                let (position, length) = copy_frames(last, end_lsn, bytes, &mut output)?;
                let value = offset + length;
                Some((position, Offset { value, is_anchored }))
            };
            let found = match next {
                // The second attempt skips damaged padding.
                Some(Offset { value, is_anchored }) => {
                    copy_from(skip_padding(bytes, value), is_anchored)
                        .or_else(|| copy_from(value.next_multiple_of(BLOCK_SIZE_BYTES), false))
                }
                // An embedded frame lies after the start of the true one, so the first match counts.
                None if last.lsn < limit_lsn => {
                    (0..bytes.len()).find_map(|offset| copy_from(offset, false))
                }
                None => None,
            };
            let Some((position, offset)) = found else {
                break;
            };
            (last, next, self.last_read) = (position, Some(offset), found);
        }
        Ok(FrameBatch::from_verified(previous, last, output.into()))
    }

    fn load_segment(&mut self, index: usize) -> Result<()> {
        if self.loaded.as_ref().is_none_or(|loaded| loaded.0 != index) {
            let path = &self.segments[index].1;
            let file = (self.file_system.open(path, OpenMode::Read)).context("open", path)?;
            let mut bytes = vec![0; file.get_length().context("access", path)? as usize];
            read_or_zero_blocks(&*file, &mut bytes, 0).context("read", path)?;
            (self.loaded, self.last_read) = (Some((index, bytes)), None);
        }
        Ok(())
    }
}

/// Returns the start of the next block if only zeros precede it, and otherwise `offset`.
fn skip_padding(bytes: &[u8], offset: usize) -> usize {
    let block_offset = offset.next_multiple_of(BLOCK_SIZE_BYTES);
    match bytes.get(offset..block_offset).is_some_and(is_zeroed) {
        true => block_offset,
        false => offset,
    }
}

/// Follows the headers of a segment that continues after `start_lsn`, also past damaged payloads, to
/// the plain or packed frame that would hold the frame after `lsn`.
fn find_anchored_offset(bytes: &[u8], start_lsn: Lsn, lsn: Lsn) -> Option<Offset> {
    let (mut value, mut last_lsn) = (BLOCK_SIZE_BYTES, start_lsn);
    while last_lsn < lsn {
        value = skip_padding(bytes, value);
        let header = Header::verify(bytes.get(value..)?.first_chunk()?)?;
        // A lower LSN belongs to the earlier contents of a recycled segment.
        last_lsn = (header.lsn > last_lsn).then_some(header.lsn)?;
        if last_lsn <= lsn {
            value += FRAME_HEADER_BYTES + header.payload_length;
        }
    }
    Some(Offset {
        value,
        is_anchored: true,
    })
}

/// If `bytes` starts with the frame after `previous`, or with a packed frame that holds it, appends
/// the frames from there through at most `end_lsn`. Returns the last position, and the stored length
/// unless later frames remain in it.
#[inline]
fn copy_frames(
    previous: LogPosition,
    end_lsn: Lsn,
    bytes: &[u8],
    output: &mut Vec<u8>,
) -> Option<(LogPosition, usize)> {
    let Some([start, last]) = peek_positions(bytes) else {
        let frame = Frame::may_follow(previous.lsn, bytes).then(|| Frame::verify(previous, bytes));
        let frame = frame?.ok().filter(|frame| frame.lsn <= end_lsn)?;
        frame.encode(output);
        return Some((frame.get_position(), frame.get_length()));
    };
    if !(start.lsn..last.lsn).contains(&previous.lsn) {
        return None;
    }
    let (frames, length) = unpack_frames(start, bytes).ok()?;
    let (frames, rest) = frames.split_after(previous.lsn).1.split_after(end_lsn);
    let length = if rest.is_empty() { length } else { 0 };
    (frames.get_previous() == previous).then(|| {
        output.extend_from_slice(frames.as_bytes());
        (frames.get_last(), length)
    })
}

fn ignore_corruption<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => result.map(Some),
    }
}
