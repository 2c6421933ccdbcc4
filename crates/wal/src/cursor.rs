//! Reads the frames of an open log, from memory or from disk. Only [`LogCursor::read_unwitnessed`]
//! returns frames that the witness does not cover.
//!
//! A cursor pins nothing: truncation may remove or recycle a segment during a read. The running
//! checksum rejects the new contents, and the failure is then reported as truncation. So is a
//! cut that has discarded a frame which the cursor returned.

use std::sync::Arc;

use waybill_vfs::StorageError;

use crate::log::LogState;
use crate::reader::{ReadPace, SegmentReader};
use crate::segment::Segment;
use crate::{Frame, FrameBatch, Log, LogPosition, Lsn, Result};

/// The largest batch that a cursor assembles by copying.
const MAX_COPIED_BYTES: usize = 4 << 20;

/// Why a cursor cannot return its next frame.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CursorError {
    /// The reader must start again from a checkpoint.
    #[error("the next frame is no longer retained in the log")]
    Truncated,
    /// The frame is retained but unreadable. The cursor never skips it.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// A position in a log that advances as batches are read.
#[derive(Debug)]
pub struct LogCursor {
    log: Arc<Log>,
    position: LogPosition,
    /// Present only while the cursor is behind the memory tail; then it is at `position`.
    reader: Option<SegmentReader>,
    /// The number of cuts that `position` is known to have survived.
    cut_count: usize,
    pace: ReadPace,
}

impl LogCursor {
    pub(crate) fn open(log: &Arc<Log>, after_lsn: Lsn) -> Result<Option<Self>> {
        let state = log.state.lock();
        let (durable, cut_count) = (state.durable, state.cut_lsns.len());
        let Some((segment, _)) = state.find_segment(after_lsn) else {
            return Ok(None);
        };
        let segment = segment.clone();
        let cached_batch = state.cache.find_batch(after_lsn).cloned();
        drop(state);

        let mut reader = None;
        let position = if after_lsn > durable.lsn {
            return Ok(None);
        } else if after_lsn == durable.lsn {
            durable
        } else if after_lsn == segment.header.previous.lsn {
            segment.header.previous
        } else if let Some(batch) = cached_batch {
            batch.split_after(after_lsn).0.get_last()
        } else {
            match open_reader(log, &segment, after_lsn, ReadPace::Short) {
                Ok(opened) => reader.insert(opened).get_position(),
                Err(_) if is_discarded(log, cut_count, after_lsn) => return Ok(None),
                Err(error) => return Err(error),
            }
        };
        Ok(Some(Self {
            log: log.clone(),
            position,
            reader,
            cut_count,
            pace: ReadPace::Short,
        }))
    }

    /// Returns a cursor at the start of `log`.
    pub(crate) fn open_at_start(log: &Arc<Log>) -> Self {
        let state = log.state.lock();
        Self::open_at_boundary(log, &state, state.get_start_position())
    }

    /// Returns a cursor at the first segment of `log` that starts after `lsn`, if there is one.
    pub(crate) fn open_at_next_segment(log: &Arc<Log>, lsn: Lsn) -> Option<Self> {
        let state = log.state.lock();
        let position = state.find_next_segment_start(lsn)?;
        Some(Self::open_at_boundary(log, &state, position))
    }

    /// Returns a cursor of the scrub. `position` must precede the first frame of a segment in `state`.
    fn open_at_boundary(log: &Arc<Log>, state: &LogState, position: LogPosition) -> Self {
        Self {
            log: log.clone(),
            position,
            reader: None,
            cut_count: state.cut_lsns.len(),
            pace: ReadPace::Bulk,
        }
    }

    /// Returns the position of the last frame read.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    /// As [`read_batch`](Self::read_batch), but returns `None` instead of reading the disk.
    pub fn read_cached(&mut self, max_bytes: usize) -> Option<FrameBatch> {
        let lsn = self.position.lsn;
        let mut batches = {
            let state = self.log.state.lock();
            self.cut_count = self.check_cuts(&state).ok()?;
            if state.durable.lsn <= lsn {
                vec![FrameBatch::empty(self.position)]
            } else {
                (state.cache).find_batches(lsn, max_bytes.min(MAX_COPIED_BYTES))?
            }
        };
        batches[0] = batches[0].split_after(lsn).1;
        let (batch, _) = FrameBatch::concatenate(batches).split_after_first_or_at_length(max_bytes);
        self.position = batch.get_last();
        self.reader = None;
        Some(batch)
    }

    /// As [`read_cached`](Self::read_cached), for synced frames that are not witnessed yet. Returns
    /// `None` unless the next frame is one of those, in a group that ends at or before `max_lsn`.
    pub fn read_unwitnessed(&mut self, max_lsn: Lsn, max_bytes: usize) -> Option<FrameBatch> {
        let lsn = self.position.lsn;
        let batch = {
            let state = self.log.state.lock();
            self.cut_count = self.check_cuts(&state).ok()?;
            (state.unwitnessed.iter())
                .find(|batch| batch.get_last().lsn > lsn)
                .filter(|batch| batch.get_previous().lsn <= lsn && batch.get_last().lsn <= max_lsn)?
                .clone()
        };
        let (batch, _) = (batch.split_after(lsn).1).split_after_first_or_at_length(max_bytes);
        (self.position, self.reader) = (batch.get_last(), None);
        Some(batch)
    }

    /// Returns the next witnessed frames: at least one, and otherwise at most `max_bytes`. The
    /// batch is empty only at or after the durable position. Frames from the disk are verified.
    pub fn read_batch(&mut self, max_bytes: usize) -> Result<FrameBatch, CursorError> {
        match self.read_cached(max_bytes) {
            Some(batch) => Ok(batch),
            None => self.read_stored(max_bytes),
        }
    }

    /// As `read_batch`, but always reads the disk.
    pub(crate) fn read_stored(&mut self, max_bytes: usize) -> Result<FrameBatch, CursorError> {
        let previous = self.position;
        let (segment, last_lsn) = {
            let state = self.log.state.lock();
            self.cut_count = self.check_cuts(&state)?;
            let found = state.find_segment(previous.lsn);
            let (segment, last_lsn) = found.ok_or(CursorError::Truncated)?;
            (segment.clone(), last_lsn)
        };
        // During a cut, the file of the last segment does not exist yet.
        if last_lsn == previous.lsn {
            return Ok(FrameBatch::empty(previous));
        }
        let mut output = FrameCollector::new(previous);
        let max_bytes = max_bytes.min(MAX_COPIED_BYTES);
        // The frames before a failure are returned first; the next call meets the failure again.
        match self.copy_frames(&segment, last_lsn, max_bytes, &mut output) {
            Err(_)
                if output.length == 0 && is_discarded(&self.log, self.cut_count, previous.lsn) =>
            {
                Err(CursorError::Truncated)
            }
            Err(error) if output.length == 0 => Err(error.into()),
            _ => Ok(output.finish(self.position)),
        }
    }

    /// Returns the number of cuts, unless one of them has discarded the frame at `position`.
    fn check_cuts(&self, state: &LogState) -> Result<usize, CursorError> {
        let new_cut_lsns = &state.cut_lsns[self.cut_count..];
        match new_cut_lsns.iter().any(|&lsn| lsn < self.position.lsn) {
            true => Err(CursorError::Truncated),
            false => Ok(state.cut_lsns.len()),
        }
    }

    fn copy_frames(
        &mut self,
        segment: &Arc<Segment>,
        last_lsn: Lsn,
        max_bytes: usize,
        output: &mut FrameCollector,
    ) -> Result<()> {
        let mut reader = match self.reader.take() {
            Some(reader) if Arc::ptr_eq(reader.get_segment(), segment) => reader,
            _ => open_reader(&self.log, segment, self.position.lsn, self.pace)?,
        };
        if reader.get_position() != self.position {
            let (found, expected) = (reader.get_position(), self.position);
            let reason = format!("the segment holds {found}, expected {expected}");
            let offset = reader.get_location().offset;
            return Err(StorageError::corrupt(&segment.path, offset, reason));
        }
        while self.position.lsn < last_lsn {
            reader.advance()?;
            let frame = reader.get_frame();
            // A packed frame is kept whole where the limits allow, so that it can be sent as it is.
            let packed = (reader.get_packed_frames()).filter(|frames| {
                frames.get_length() <= max_bytes && frames.get_last().lsn <= last_lsn
            });
            let length = packed.map_or(frame.get_length(), FrameBatch::get_length);
            if output.length > 0 && output.length + length > max_bytes {
                reader.unread_frame();
                break;
            }
            match packed.cloned() {
                Some(frames) => {
                    reader.seek(frames.get_last().lsn)?;
                    output.add_packed_frames(frames);
                }
                None => output.add_frame(frame),
            }
            self.position = reader.get_position();
        }
        self.reader = Some(reader);
        Ok(())
    }
}

/// Joins single frames and those of whole packed frames into one batch.
struct FrameCollector {
    parts: Vec<FrameBatch>,
    /// The frames after `parts`.
    plain_bytes: Vec<u8>,
    length: usize,
}

impl FrameCollector {
    fn new(previous: LogPosition) -> Self {
        Self {
            parts: vec![FrameBatch::empty(previous)],
            plain_bytes: Vec::new(),
            length: 0,
        }
    }

    fn add_frame(&mut self, frame: Frame<'_>) {
        self.length += frame.get_length();
        frame.encode(&mut self.plain_bytes);
    }

    fn add_packed_frames(&mut self, frames: FrameBatch) {
        self.length += frames.get_length();
        self.end_plain_part(frames.get_previous());
        self.parts.push(frames);
    }

    fn end_plain_part(&mut self, last: LogPosition) {
        let previous = self.parts[self.parts.len() - 1].get_last();
        let bytes = std::mem::take(&mut self.plain_bytes).into();
        (self.parts).push(FrameBatch::from_verified(previous, last, bytes));
    }

    fn finish(mut self, last: LogPosition) -> FrameBatch {
        self.end_plain_part(last);
        FrameBatch::concatenate(self.parts)
    }
}

fn open_reader(
    log: &Log,
    segment: &Arc<Segment>,
    lsn: Lsn,
    pace: ReadPace,
) -> Result<SegmentReader> {
    let mut reader = SegmentReader::open(&log.file_system, segment, lsn)?;
    reader.pace = pace;
    reader.seek(lsn)?;
    Ok(reader)
}

/// Returns whether a truncation, or a cut after the first `cut_count`, has discarded the frame
/// after `lsn`.
fn is_discarded(log: &Log, cut_count: usize, lsn: Lsn) -> bool {
    let state = log.state.lock();
    lsn < state.get_start_position().lsn
        || (state.cut_lsns[cut_count..].iter()).any(|&cut_lsn| cut_lsn <= lsn)
}
