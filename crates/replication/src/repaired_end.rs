//! The last frame of a log that was repaired without its witness.
//!
//! Only the witness shows which frames were committed, so a forced promotion keeps all frames
//! through that one. The file has no effect once the log holds another frame there.

use std::path::Path;

use waybill_engine::{Database, LOG_DIRECTORY_NAME, Peer};
use waybill_vfs::{FileSystem, IoContext, SealedFormat, StorageError};
use waybill_wal::{LogPosition, LogSalvager, Lsn};

use crate::NodeState;
use crate::directory::DAMAGED_DIRECTORY_PREFIX;
use crate::failover::{Standing, find_standing};
use crate::protocol::{MemberState, Process, find_epoch_end};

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

/// Returns whether `peer` has the address of a voter and another node id. A repair without a witness
/// leaves a voter so until it enrolls again, as does a copy of its directory.
fn has_replaced_voter(database: &Database, peer: &Peer, process: Process) -> bool {
    (database.get_memberships().last())
        .and_then(|last| find_standing(&last.membership, peer, process))
        .is_some_and(|(_, standing)| standing == Standing::Replaced)
}

/// Returns the last frame that `supporter` shares with `database`, if it runs an earlier release and
/// may have been repaired without its witness.
pub(crate) fn infer_repaired_lsn(database: &Database, supporter: &MemberState) -> Option<Lsn> {
    let end_lsn = find_epoch_end(&database.get_epochs(), supporter.epoch_id)?;
    (!supporter.reports_repaired_end
        && has_replaced_voter(database, &supporter.peer, supporter.process))
    .then_some(supporter.log?.lsn.min(end_lsn))
}

/// Returns whether a committed epoch began after the repair of the log that `salvager` reads, so that
/// all repaired frames are committed. A repair fetches no epoch frame after that log's last boundary.
fn has_epoch_after_repair(database: &Database, salvager: &mut LogSalvager) -> bool {
    let (epochs, quorum_lsn) = (database.get_epochs(), database.get_quorum_lsn());
    let epoch = epochs.iter().rfind(|epoch| epoch.first_lsn <= quorum_lsn);
    // An epoch frame that the log does not hold may precede the repaired frames.
    let previous =
        epoch.and_then(|epoch| database.get_log().find_position(epoch.previous_lsn).ok()?);
    previous.is_some_and(|previous| {
        salvager.find_segment_boundary(previous.lsn).is_none()
            && (salvager.read_after(previous)).is_ok_and(|batch| batch.is_empty())
    })
}

impl NodeState {
    /// Returns the position through which a forced promotion keeps this node's frames.
    ///
    /// The `repair` of an earlier release records none. The position is the end of that release's
    /// segments if such a repair may be the reason that they are not known to be committed.
    pub(crate) fn find_repaired_end(&self) -> Result<Option<LogPosition>, StorageError> {
        let recorded_end = read_repaired_end(&*self.file_system, &self.options.data_directory)?;
        let Some(database) = self.get_database().filter(|_| recorded_end.is_none()) else {
            return Ok(recorded_end);
        };
        let legacy_end = database.get_log().get_legacy_end();
        let Some(end) = legacy_end.filter(|end| end.lsn > database.get_quorum_lsn()) else {
            return Ok(None);
        };
        let may_be_repaired = has_replaced_voter(&database, &self.get_peer(), self.process)
            || self.has_unfinished_repair(&database)?;
        Ok(may_be_repaired.then_some(end))
    }

    /// Returns whether a replaced log has no valid witness, and its frames may still be uncommitted.
    fn has_unfinished_repair(&self, database: &Database) -> Result<bool, StorageError> {
        let (file_system, directory) = (&self.file_system, &self.options.data_directory);
        let is_unfinished = |name: &String| {
            let log_directory = directory.join(name).join(LOG_DIRECTORY_NAME);
            name.starts_with(DAMAGED_DIRECTORY_PREFIX)
                && !LogSalvager::open(file_system, &log_directory).is_ok_and(|mut salvager| {
                    salvager.get_min_durable_position().is_some()
                        || has_epoch_after_repair(database, &mut salvager)
                })
        };
        let names = (file_system.list_directory(directory)).context("list", directory)?;
        Ok(names.iter().any(is_unfinished))
    }
}
