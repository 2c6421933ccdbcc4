//! Segment files: their names, their header block and their in-memory index.
//!
//! Invariant: a file gets a segment name only after its header is durable. An invalid header is
//! therefore always corruption, never a torn write.

use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use waybill_vfs::{
    AlignedBuffer, BLOCK_SIZE_BYTES, File, FileSystem, IoContext, OpenMode, SealedFormat,
    StorageError, read_or_zero_blocks,
};

use crate::{DatabaseId, LogPosition, Lsn, Result};

/// The block size as a file offset. The header fills the first block of a segment.
pub(crate) const BLOCK_BYTES: u64 = BLOCK_SIZE_BYTES as u64;

/// The least distance between two entries of a segment's index.
pub(crate) const INDEX_INTERVAL_BYTES: u64 = 256 << 10;

const NAME_DIGIT_COUNT: usize = 20;

/// A segment of version 1 has only plain frames. Before version 3, no barrier has a payload.
/// Version 4 has the same layout, and further kinds of payload.
const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBSEGMNT",
    version: 4,
};

pub(crate) fn align_up(offset: u64) -> u64 {
    offset.next_multiple_of(BLOCK_BYTES)
}

pub(crate) fn align_down(offset: u64) -> u64 {
    offset - offset % BLOCK_BYTES
}

/// Returns the file name of the segment that continues the log after `previous_lsn`.
pub(crate) fn format_segment_name(previous_lsn: Lsn) -> String {
    format!("{:0NAME_DIGIT_COUNT$}.wal", previous_lsn + 1)
}

/// Returns the paths of the segments in `directory`, in LSN order.
pub(crate) fn list_segments(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Vec<PathBuf>> {
    let is_segment_name = |name: &&String| {
        name.strip_suffix(".wal").is_some_and(|stem| {
            stem.len() == NAME_DIGIT_COUNT && stem.bytes().all(|byte| byte.is_ascii_digit())
        })
    };
    let names = file_system
        .list_directory(directory)
        .context("list", directory)?;
    Ok(names
        .iter()
        .filter(is_segment_name)
        .map(|name| directory.join(name))
        .collect())
}

/// The contents of the first block of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SegmentHeader {
    pub database_id: DatabaseId,
    /// The position before the first frame. It also marks the end of the preceding segment.
    pub previous: LogPosition,
    /// Whether the space after the last frame holds older frames instead of zeros.
    pub is_recycled: bool,
}

impl SegmentHeader {
    pub fn encode(&self) -> Vec<u8> {
        let mut contents = [0; BLOCK_SIZE_BYTES - SealedFormat::OVERHEAD_BYTES];
        let mut output = &mut contents[..];
        output.put_u128_le(self.database_id.0);
        output.put_u64_le(self.previous.lsn);
        output.put_u64_le(self.previous.checksum);
        output.put_u8(self.is_recycled.into());
        FORMAT.seal(&contents)
    }

    /// Returns the running checksum in the header of `file`, without verifying the header.
    pub fn peek_checksum(file: &dyn File) -> std::io::Result<u64> {
        // The magic, the version, the database id and the LSN precede it.
        const OFFSET: u64 = 8 + 4 + 16 + 8;
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, OFFSET)?;
        Ok(u64::from_le_bytes(bytes))
    }

    /// Reads and verifies the header of the segment `file`, which is open at `path`.
    pub fn read(file: &dyn File, path: &Path) -> Result<Self> {
        let length = file.get_length().context("access", path)?;
        if length < BLOCK_BYTES {
            let problem = format!("the file has only {length} bytes");
            return Err(build_header_error(path, &problem));
        }
        let mut buffer = AlignedBuffer::default();
        let block = buffer.get_slice(BLOCK_SIZE_BYTES);
        if let Some(unreadable) = read_or_zero_blocks(file, block, 0).context("read", path)? {
            return Err(build_header_error(path, &unreadable.to_string()));
        }
        let (_, mut input) =
            FORMAT
                .unseal_any_version(block, path)
                .map_err(|error| match error {
                    StorageError::Corrupt { reason, .. } => build_header_error(path, &reason),
                    error => error,
                })?;
        let header = Self {
            database_id: DatabaseId(input.get_u128_le()),
            previous: LogPosition {
                lsn: input.get_u64_le(),
                checksum: input.get_u64_le(),
            },
            is_recycled: input.get_u8() != 0,
        };
        if !path.ends_with(format_segment_name(header.previous.lsn)) {
            let problem = format!("it continues the log after {}", header.previous);
            return Err(build_header_error(path, &problem));
        }
        Ok(header)
    }
}

/// Describes an unusable header. The LSN comes from the file name.
pub(crate) fn build_header_error(path: &Path, problem: &str) -> StorageError {
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let first_lsn = stem.trim_start_matches('0');
    let reason = format!("invalid header in the segment that starts at LSN {first_lsn}: {problem}");
    StorageError::corrupt(path, 0, reason)
}

/// A point between two frames of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Location {
    /// The position of the frame before the point.
    pub position: LogPosition,
    /// The file offset of the next frame, or of the padding before it.
    pub offset: u64,
}

/// A live segment.
#[derive(Debug)]
pub(crate) struct Segment {
    pub path: PathBuf,
    pub header: SegmentHeader,
    /// The total length of the earlier segments since the log was opened. Byte distances between
    /// frames are differences of `base_offset + offset`.
    pub base_offset: u64,
    /// The identity of the file. The writer sets it when it opens the segment.
    pub file_identity: Mutex<u128>,
    /// Locations outside packed frames, in ascending order. The writer and the readers add those that they pass.
    index: Mutex<Vec<Location>>,
}

impl Segment {
    pub fn new(path: PathBuf, header: SegmentHeader, base_offset: u64) -> Self {
        let start = Location {
            position: header.previous,
            offset: BLOCK_BYTES,
        };
        Self {
            path,
            header,
            base_offset,
            file_identity: Mutex::default(),
            index: Mutex::new(vec![start]),
        }
    }

    /// Reads the headers of all segments in `directory`, and returns the segments in LSN order.
    pub fn load_all(
        file_system: &dyn FileSystem,
        directory: &Path,
        database_id: DatabaseId,
    ) -> Result<Vec<Self>> {
        let mut segments = Vec::new();
        let mut base_offset = 0;
        for path in list_segments(file_system, directory)? {
            let file = file_system
                .open(&path, OpenMode::ReadDirect)
                .context("open", &path)?;
            let header = SegmentHeader::read(&*file, &path)?;
            if header.database_id != database_id {
                let found_id = header.database_id;
                let problem = format!("it belongs to database {found_id}, expected {database_id}");
                return Err(build_header_error(&path, &problem));
            }
            let length = file.get_length().context("access", &path)?;
            let file_identity = file_system.get_file_identity(&path);
            segments.push(Self {
                file_identity: file_identity.context("access", &path)?.into(),
                ..Self::new(path, header, base_offset)
            });
            base_offset += length;
        }
        Ok(segments)
    }

    pub fn add_location(&self, location: Location) {
        let mut index = self.index.lock();
        if location.offset >= index[index.len() - 1].offset + INDEX_INTERVAL_BYTES {
            index.push(location);
        }
    }

    /// Returns the last known location at or before `lsn`, or else the start of the segment.
    pub fn find_location(&self, lsn: Lsn) -> Location {
        let index = self.index.lock();
        let count = index.partition_point(|location| location.position.lsn <= lsn);
        index[count.saturating_sub(1)]
    }
}
