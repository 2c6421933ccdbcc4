//! Writes frames from any source into a new log, and checks that they form the expected history.

use std::path::{Path, PathBuf};

use waybill_vfs::{SharedFileSystem, StorageError};
use waybill_wal::{
    DatabaseId, FrameBatch, LogOptions, LogPosition, Lsn, OpenedLog, create_log, open_log,
};

pub struct LogCopy {
    log: OpenedLog,
    directory: PathBuf,
    position: LogPosition,
    /// Positions that the log must pass and has not reached yet.
    required: Vec<LogPosition>,
    /// The frames through this LSN are committed.
    quorum_lsn: Lsn,
}

impl LogCopy {
    pub fn create(
        file_system: &SharedFileSystem,
        directory: &Path,
        database_id: DatabaseId,
        start: LogPosition,
        mut required: Vec<LogPosition>,
        quorum_lsn: Lsn,
    ) -> Result<Self, StorageError> {
        let options = LogOptions {
            tail_cache_bytes: 0,
            ..LogOptions::default()
        };
        create_log(file_system, directory, database_id, start)?;
        required.retain(|&position| position != start);
        Ok(Self {
            log: open_log(file_system, directory, database_id, start, &options)?,
            directory: directory.to_owned(),
            position: start,
            required,
            quorum_lsn,
        })
    }

    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn has_required_positions(&self) -> bool {
        self.required.is_empty()
    }

    /// Makes `batch` durable, unless it leaves the expected history.
    pub fn append_batch(&mut self, batch: FrameBatch) -> Result<(), StorageError> {
        let last = batch.get_last();
        self.check_position(batch.get_previous(), self.position)?;
        for &expected in self
            .required
            .iter()
            .filter(|position| position.lsn <= last.lsn)
        {
            self.check_position(batch.split_after(expected.lsn).0.get_last(), expected)?;
        }
        self.required.retain(|position| position.lsn > last.lsn);
        let group = self.log.writer.write_group(&[batch])?;
        self.position = (self.log.witness).record_with_quorum(&[group], self.quorum_lsn)?;
        Ok(())
    }

    /// Returns the last position, once all required ones are passed.
    pub fn finish(self) -> Result<LogPosition, StorageError> {
        for &expected in &self.required {
            self.check_position(self.position, expected)?;
        }
        Ok(self.position)
    }

    fn check_position(
        &self,
        found: LogPosition,
        expected: LogPosition,
    ) -> Result<(), StorageError> {
        if found == expected {
            return Ok(());
        }
        let reason =
            format!("the frames belong to another history: found {found}, expected {expected}");
        Err(StorageError::corrupt(&self.directory, 0, reason))
    }
}
