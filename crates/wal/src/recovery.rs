//! Creating a log, and opening one after a stop or a crash.
//!
//! Opening has two phases. The scan changes nothing, so a halt leaves the evidence intact. The
//! repair touches nothing at or below the witness, so a crash during it only repeats it.

use std::io;
use std::path::Path;
use std::sync::Arc;

use waybill_vfs::{
    AlignedBuffer, FileSystem, IoContext, OpenMode, SharedFileSystem, read_or_zero_blocks,
    replace_file,
};

use crate::reader::SegmentReader;
use crate::scanner::ScannedLog;
use crate::segment::{
    BLOCK_BYTES, Segment, SegmentHeader, align_up, format_segment_name, list_segments,
};
use crate::spare_pool::SparePool;
use crate::witness::{WITNESS_FILE_NAME, Witness};
use crate::{
    DatabaseId, Log, LogOptions, LogPosition, LogScanner, LogWriter, RecoveryReport, Result,
    WitnessWriter,
};

const REWRITE_CHUNK_BYTES: u64 = 1 << 20;
const MIN_BYTES_PER_SCAN_THREAD: u64 = 16 << 20;
const MAX_SCAN_THREAD_COUNT: u64 = 8;

/// The handles of a recovered log.
#[derive(Debug)]
pub struct OpenedLog {
    /// The durable frames.
    pub log: Arc<Log>,
    /// Continues the log after `report.last`.
    pub writer: LogWriter,
    /// Witnesses the groups of `writer`.
    pub witness: WitnessWriter,
    /// What recovery found.
    pub report: RecoveryReport,
}

/// Creates an empty log in `directory` that continues after `start`. The log exists once its
/// witness does, so an interrupted call can be repeated. Refuses to replace an existing log.
///
/// A new log occupies three blocks.
pub fn create_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
    start: LogPosition,
) -> Result<()> {
    let file_system = &**file_system;
    file_system
        .create_directory(directory)
        .context("create", directory)?;
    if let Some(parent) = directory.parent().filter(|path| *path != Path::new("")) {
        file_system.sync_directory(parent).context("sync", parent)?;
    }
    if contains_log(file_system, directory)? {
        return Err(io::Error::from(io::ErrorKind::AlreadyExists))
            .context("create a log in", directory);
    }
    for path in list_segments(file_system, directory)? {
        file_system.remove_file(&path).context("remove", &path)?;
    }
    let header = SegmentHeader {
        database_id,
        previous: start,
        is_recycled: false,
    };
    let path = directory.join(format_segment_name(start.lsn));
    replace_file(file_system, &path, &header.encode())?;
    let witness = Witness {
        database_id,
        position: start,
        quorum_lsn: start.lsn,
        recovered_lsn_count: 0,
    };
    witness.replace_file(file_system, directory)
}

/// Returns whether `directory` holds a witness, or a segment with more than a header.
fn contains_log(file_system: &dyn FileSystem, directory: &Path) -> Result<bool> {
    for path in list_segments(file_system, directory)? {
        let file = file_system
            .open(&path, OpenMode::Read)
            .context("open", &path)?;
        if file.get_length().context("access", &path)? > BLOCK_BYTES {
            return Ok(true);
        }
    }
    let path = directory.join(WITNESS_FILE_NAME);
    file_system.exists(&path).context("access", &path)
}

/// Recovers the log in `directory`.
///
/// First verifies every frame after `verify_after`, which must be a frame of the log or its start.
/// Then trims a torn tail, and makes the valid frames above the witness durable and witnessed.
pub fn open_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
    verify_after: LogPosition,
    options: &LogOptions,
) -> Result<OpenedLog> {
    let mut scanned = scan_log(file_system, directory, database_id, verify_after)?;

    // Removing the spares comes first because it frees space on a full disk.
    let spares = SparePool::reset(file_system, directory)?;
    repair_tail(file_system, &mut scanned)?;
    let (_, end) = scanned.last_at;
    let witness = Witness {
        database_id,
        position: end.position,
        quorum_lsn: scanned.witness.quorum_lsn,
        recovered_lsn_count: end.position.lsn - scanned.witness.get_writer_witnessed_lsn(),
    };
    // This syncs the directory, which also persists the removals of the repair and the name of a
    // segment that a killed process had just created.
    witness.replace_file(&**file_system, directory)?;

    let log = Arc::new(Log::new(
        file_system,
        directory,
        options,
        scanned.segments,
        end,
        scanned.report.frame_bytes,
        spares,
    ));
    log.state.lock().writer_witnessed_lsn = witness.get_writer_witnessed_lsn();
    Ok(OpenedLog {
        writer: LogWriter::open(&log, end)?,
        witness: WitnessWriter::open(&log, witness.quorum_lsn)?,
        log,
        report: scanned.report,
    })
}

fn scan_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
    verify_after: LogPosition,
) -> Result<ScannedLog> {
    let scanner = LogScanner::open_after(file_system, directory, database_id, verify_after)?;
    let thread_count = scanner.estimate_remaining_bytes() / MIN_BYTES_PER_SCAN_THREAD;
    scanner.finish_in_parallel(thread_count.clamp(1, MAX_SCAN_THREAD_COUNT) as usize)
}

/// Erases everything after the last valid frame and makes the frames above the witness durable.
fn repair_tail(file_system: &SharedFileSystem, scanned: &mut ScannedLog) -> Result<()> {
    let (witnessed_index, witnessed) = scanned.witnessed_at;
    let (last_index, last) = scanned.last_at;

    // These hold frames that could follow the last valid one again, so they are never recycled.
    for segment in scanned.segments.drain(last_index + 1..).rev() {
        let path = &segment.path;
        file_system.remove_file(path).context("remove", path)?;
    }

    let segment = &scanned.segments[last_index];
    if last.position == segment.header.previous {
        // The writer continues an empty segment, so it gets the current format version.
        return replace_file(&**file_system, &segment.path, &segment.header.encode());
    }
    // The writer syncs a segment before it creates the next, so only the last can be unsynced.
    let start_offset = if witnessed_index == last_index {
        align_up(witnessed.offset)
    } else {
        BLOCK_BYTES
    };
    rewrite_and_truncate(&**file_system, segment, start_offset, last.offset)?;

    // Unsynced bytes can change between two reads, so what was rewritten is verified again.
    let mut reader = SegmentReader::open(file_system, segment, witnessed.position.lsn)?;
    reader.seek(last.position.lsn)
}

/// Rewrites the bytes from the block-aligned `start_offset` to `end_offset`, and erases the rest.
///
/// A sync alone is not enough: after a failed sync, the kernel keeps the pages readable but
/// considers them clean.
fn rewrite_and_truncate(
    file_system: &dyn FileSystem,
    segment: &Segment,
    start_offset: u64,
    end_offset: u64,
) -> Result<()> {
    let path = &segment.path;
    let file = file_system
        .open(path, OpenMode::WriteDirect)
        .context("open", path)?;
    let file_length = align_up(end_offset);
    file.set_length(file_length).context("truncate", path)?;
    let mut buffer = AlignedBuffer::default();
    for offset in (start_offset..file_length).step_by(REWRITE_CHUNK_BYTES as usize) {
        let chunk = buffer.get_slice(REWRITE_CHUNK_BYTES.min(file_length - offset) as usize);
        read_or_zero_blocks(&*file, chunk, offset).context("read", path)?;
        if let Some(padding) = chunk.get_mut((end_offset - offset) as usize..) {
            padding.fill(0);
        }
        file.write_all_at(chunk, offset).context("write", path)?;
    }
    file.sync_data().context("sync", path)
}
