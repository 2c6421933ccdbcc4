//! The last frame of a log that was repaired without its witness.
//!
//! Only the witness shows which frames were committed, so a forced promotion keeps all frames
//! through that one. The file has no effect once the log holds another frame there.

use std::path::Path;

use waybill_vfs::{FileSystem, SealedFormat, StorageError};
use waybill_wal::LogPosition;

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
