//! The last frame of a log that was repaired without its witness.
//!
//! Only the witness shows which frames were committed, so a forced promotion keeps all frames
//! through that one. The file has no effect once the log holds another frame there.

use std::path::Path;

use waybill_engine::LOG_DIRECTORY_NAME;
use waybill_vfs::{FileSystem, IoContext, SealedFormat, StorageError};
use waybill_wal::{LogPosition, LogSalvager};

use crate::NodeState;
use crate::directory::DAMAGED_DIRECTORY_PREFIX;

const FILE_NAME: &str = "repaired-end";
const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBREPAIR",
    version: 1,
};

pub(crate) fn write_repaired_end(
    file_system: &dyn FileSystem,
    directory: &Path,
    end: LogPosition,
) -> Result<(), StorageError> {
    let contents = postcard::to_stdvec(&end).expect("a position can be encoded");
    FORMAT.write_file(file_system, &directory.join(FILE_NAME), &contents)
}

pub(crate) fn read_repaired_end(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Option<LogPosition>, StorageError> {
    let path = directory.join(FILE_NAME);
    let contents = FORMAT.read_file(file_system, &path).map_err(|mut error| {
        if let StorageError::Corrupt { reason, .. } = &mut error {
            reason.push_str(
                "; delete this file, after which a forced promotion may discard the frames that \
                 are not known to be committed",
            );
        }
        error
    })?;
    let end = contents
        .map(|bytes| postcard::from_bytes(&bytes))
        .transpose();
    end.map_err(|error| StorageError::corrupt(&path, 0, error.to_string()))
}

impl NodeState {
    /// Returns the position through which a forced promotion keeps this node's frames.
    ///
    /// The `repair` of an earlier release records none. A replaced log without a valid witness shows
    /// such a repair, and the position is then the end of that release's segments.
    pub(crate) fn find_repaired_end(&self) -> Result<Option<LogPosition>, StorageError> {
        let (file_system, directory) = (&self.file_system, &self.options.data_directory);
        let legacy_end = self.get_database().and_then(|database| {
            (database.get_log().get_legacy_end()).filter(|end| end.lsn > database.get_quorum_lsn())
        });
        let recorded_end = read_repaired_end(&**file_system, directory)?;
        if recorded_end.is_some() || legacy_end.is_none() {
            return Ok(recorded_end);
        }
        let has_lost_witness = |name: &String| {
            let log_directory = directory.join(name).join(LOG_DIRECTORY_NAME);
            name.starts_with(DAMAGED_DIRECTORY_PREFIX)
                && !LogSalvager::open(file_system, &log_directory)
                    .is_ok_and(|salvager| salvager.get_min_durable_position().is_some())
        };
        let names = (file_system.list_directory(directory)).context("list", directory)?;
        Ok(legacy_end.filter(|_| names.iter().any(has_lost_witness)))
    }
}
