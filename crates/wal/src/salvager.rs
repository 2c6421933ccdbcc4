//! Reads the intact frames of a damaged log, for a repair. Changes no file.
//!
//! Behind damage, the caller has the missing frames from elsewhere, and the offset of the next one is
//! a guess. A value can hold bytes that continue their running checksum, but only after the start of
//! the true next frame, so the first match counts. Above the witness, nothing is guessed.

use std::ops::Range;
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
    /// The last frame that was returned from the loaded segment, and its end offset.
    last_read: Option<(LogPosition, usize)>,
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
        let resumed = self.last_read.filter(|last| last.0 == previous);
        let is_segment_start = self.segments[index].0 == previous.lsn;
        let mut end_offset =
            (resumed.map(|last| last.1)).or(is_segment_start.then_some(BLOCK_SIZE_BYTES));
        let (mut last, mut output) = (previous, Vec::new());
        while last.lsn < end_lsn && output.len() < MAX_BATCH_BYTES {
            let copy_from = |offset: usize| {
                let (position, length) =
                    copy_frames(last, end_lsn, bytes.get(offset..)?, &mut output)?;
                Some((position, offset + length))
            };
            let may_guess = (self.witness).is_none_or(|witness| last.lsn < witness.position.lsn);
            let found = match end_offset {
                Some(end) => list_next_offsets(bytes, end, may_guess).find_map(copy_from),
                None if may_guess => match find_stored_range(last, bytes) {
                    Some(range) => (0..range.start)
                        .chain(list_next_offsets(bytes, range.end, true))
                        .find_map(copy_from),
                    None => (0..bytes.len()).find_map(copy_from),
                },
                None => None,
            };
            let Some((position, offset)) = found else {
                break;
            };
            (last, end_offset, self.last_read) = (position, Some(offset), found);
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

/// Returns the offsets at which the frame after `end_offset` can start. Bytes before the next block
/// are padding if they are zeros, or if `accepts_damaged_padding` and they start with no header.
fn list_next_offsets(
    bytes: &[u8],
    end_offset: usize,
    accepts_damaged_padding: bool,
) -> impl Iterator<Item = usize> {
    let block_offset = end_offset.next_multiple_of(BLOCK_SIZE_BYTES);
    [end_offset, block_offset]
        .into_iter()
        .filter(move |&offset| {
            bytes.get(end_offset..offset).is_some_and(|padding| {
                let header = bytes[end_offset..].first_chunk();
                is_zeroed(padding)
                    || (accepts_damaged_padding && header.and_then(Header::verify).is_none())
            })
        })
}

/// Returns the offsets of the first frame, plain or packed, whose intact header has `position`.
fn find_stored_range(position: LogPosition, bytes: &[u8]) -> Option<Range<usize>> {
    bytes
        .array_windows()
        .enumerate()
        .find_map(|(offset, bytes)| {
            let Header { lsn, checksum, .. } = Header::decode(bytes);
            let header =
                (LogPosition { lsn, checksum } == position).then(|| Header::verify(bytes))??;
            Some(offset..offset + FRAME_HEADER_BYTES + header.payload_length)
        })
}

/// If `bytes` starts with the frame after `previous`, or with a packed frame that holds it, appends
/// the frames from there through at most `end_lsn`. Returns the last position and the stored length.
#[inline]
fn copy_frames(
    previous: LogPosition,
    end_lsn: Lsn,
    bytes: &[u8],
    output: &mut Vec<u8>,
) -> Option<(LogPosition, usize)> {
    let Some([start, last]) = peek_positions(bytes) else {
        let frame = Frame::may_follow(previous.lsn, bytes).then(|| Frame::verify(previous, bytes));
        let frame = frame?.ok()?;
        frame.encode(output);
        return Some((frame.get_position(), frame.get_length()));
    };
    if !(start.lsn..last.lsn).contains(&previous.lsn) {
        return None;
    }
    let (frames, length) = unpack_frames(start, bytes).ok()?;
    let (frames, _) = frames.split_after(previous.lsn).1.split_after(end_lsn);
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
