//! Discards the last frames of a log, after a new primary has replaced them.

use std::path::Path;
use std::sync::Arc;

use waybill_vfs::{IoContext, SharedFileSystem, replace_file};

use crate::segment::{BLOCK_BYTES, Location, SegmentHeader, format_segment_name, list_segments};
use crate::witness::Witness;
use crate::{Log, LogPosition, LogWriter, Result, WitnessWriter};

/// Discards the frames after `position`, which must be a position of the closed log in `directory`.
/// After an interruption, the log ends at `position` or at its previous end.
///
/// No existing segment is written: a new, empty one marks the end of its predecessor.
pub fn cut_log(
    file_system: &SharedFileSystem,
    directory: &Path,
    position: LogPosition,
) -> Result<()> {
    let file_system = &**file_system;
    let (
        Witness {
            database_id,
            quorum_lsn,
            ..
        },
        _,
    ) = Witness::read(file_system, directory)?;
    let witness = Witness {
        database_id,
        position,
        quorum_lsn: quorum_lsn.min(position.lsn),
        recovered_lsn_count: 0,
    };
    witness.replace_file(file_system, directory)?;
    let last_path = directory.join(format_segment_name(position.lsn));
    let header = SegmentHeader {
        database_id,
        previous: position,
        is_recycled: false,
    };
    // This precedes the removals, because a later segment may mark the end of an earlier cut.
    replace_file(file_system, &last_path, &header.encode())?;
    let paths = list_segments(file_system, directory)?;
    for path in paths.iter().rev().take_while(|path| **path > last_path) {
        file_system.remove_file(path).context("remove", path)?;
        file_system
            .sync_directory(directory)
            .context("sync", directory)?;
    }
    Ok(())
}

impl Log {
    /// As [`cut_log`], for an open log whose groups are all witnessed. `position` must be a retained
    /// frame. Cursors that have passed it report truncation, and the others continue with the frames
    /// that are written next. After an error the log must be closed.
    pub fn cut(
        self: &Arc<Self>,
        position: LogPosition,
        writer: &mut LogWriter,
        witness: &mut WitnessWriter,
    ) -> Result<()> {
        // A truncation could remove the preceding segment before the new one exists.
        let _truncation = self.truncated_segments.lock();
        let header = SegmentHeader {
            database_id: self.database_id,
            previous: position,
            is_recycled: false,
        };
        let path = self.directory.join(format_segment_name(position.lsn));
        self.state.lock().cut(path, header);
        cut_log(&self.file_system, &self.directory, position)?;
        let end = Location {
            position,
            offset: BLOCK_BYTES,
        };
        *writer = LogWriter::open(self, end)?;
        *witness = WitnessWriter::open(self, witness.get_quorum_lsn().min(position.lsn))?;
        Ok(())
    }
}
