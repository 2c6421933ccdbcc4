//! Removes the frames after a fork from a database, and keeps a copy of them.

use std::path::Path;

use waybill_store::read_checkpoint;
use waybill_vfs::{SharedFileSystem, StorageError};
use waybill_wal::{CursorError, DatabaseId, LogPosition, Lsn, create_log, cut_log, open_log};

use crate::replay::CheckpointMetadata;
use crate::{Database, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, Stage};

const COPY_BATCH_BYTES: usize = 4 << 20;

impl Database {
    /// Makes `position` the end of the log while reads continue. All appended frames must be
    /// durable, and none after `position` committed. An error stops the database.
    pub fn discard_frames(&self, position: LogPosition) -> Result<(), StorageError> {
        assert_eq!(
            self.log.get_durable_position(),
            self.get_appended_position(),
            "frames are still being written"
        );
        let quorum_lsn = self.get_quorum_lsn();
        assert!(
            quorum_lsn <= position.lsn,
            "LSN {quorum_lsn} is committed, after {position}"
        );
        (self.pipeline.rewind(&self.log, position)).inspect_err(|error| self.fail(error))?;
        self.durable_lsn.send_replace(position.lsn);
        self.signals.wake_stage(Stage::Apply);
        Ok(())
    }

    /// Writes the durable frames after `after_lsn` to a new log in `directory`.
    pub fn copy_log_suffix(
        &self,
        database_id: DatabaseId,
        after_lsn: Lsn,
        directory: &Path,
    ) -> Result<(), CursorError> {
        let cursor = self.log.open_cursor(after_lsn)?;
        let mut cursor = cursor.ok_or(CursorError::Truncated)?;
        let (start, options) = (cursor.get_position(), self.options.get_log_options());
        create_log(&self.file_system, directory, database_id, start)?;
        let mut copy = open_log(&self.file_system, directory, database_id, start, &options)?;
        loop {
            let batch = cursor.read_batch(COPY_BATCH_BYTES)?;
            if batch.is_empty() {
                return Ok(());
            }
            let group = copy.writer.write_group(&[batch])?;
            copy.witness.record(&[group])?;
        }
    }
}

/// Makes `position` the end of the closed database in `directory`. Returns `false`, and changes
/// nothing, if its checkpoint covers a later frame.
pub fn rewind_database(
    file_system: &SharedFileSystem,
    directory: &Path,
    position: LogPosition,
) -> Result<bool, StorageError> {
    let store_directory = directory.join(STORE_DIRECTORY_NAME);
    let checkpoint = read_checkpoint(file_system, &store_directory)?;
    let metadata = CheckpointMetadata::decode(&checkpoint, &store_directory)?;
    if metadata.state.position.lsn > position.lsn {
        return Ok(false);
    }
    cut_log(file_system, &directory.join(LOG_DIRECTORY_NAME), position)?;
    Ok(true)
}
