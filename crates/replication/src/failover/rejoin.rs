//! Moves a follower off a history that a later primary has replaced.
//!
//! Invariants:
//! - Frames are removed only after a complete copy of them is durable in `DIR/diverged/`, unless
//!   the log has already lost some of them to a checkpoint, and no client can have seen any.
//! - Frames that clients may have seen on this node are removed only if a promotion has accepted their loss.
//! - Removing frames that were never committed changes no state, so reads continue meanwhile.

use std::path::PathBuf;

use waybill_engine::{Database, Epoch, LOG_DIRECTORY_NAME, rewind_database};
use waybill_vfs::{IoContext, StorageError};
use waybill_wal::{CursorError, DatabaseId, LogPosition, Lsn};

use crate::NodeState;
use crate::directory::{DIVERGED_DIRECTORY, remove_subdirectory};

const PARTIAL_COPY_DIRECTORY: &str = "partial";

/// The result of [`NodeState::rejoin_history`].
pub(crate) enum Rejoin {
    /// The log now ends at the fork.
    Rewound,
    /// The checkpoint is past the fork. A seed from a history with this epoch may replace it.
    RequiresSeed { epoch_id: u64 },
    /// The node keeps its data, for this reason.
    Refused(String),
    /// The log of the upstream precedes the term of this node. Nothing has changed.
    OutdatedUpstream,
    /// The frames could not be saved. Nothing has changed.
    Postponed(StorageError),
}

/// Returns the last LSN that two logs share, and the epochs of `theirs` after it.
fn find_fork<'a>(ours: &[Epoch], last_lsn: Lsn, theirs: &'a [Epoch]) -> (Lsn, &'a [Epoch]) {
    let common_count = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
    let get_end = |epochs: &[Epoch]| {
        epochs
            .get(common_count)
            .map_or(last_lsn, |next| next.previous_lsn)
    };
    (get_end(ours).min(get_end(theirs)), &theirs[common_count..])
}

impl NodeState {
    /// Saves and removes the frames that a log with `epochs` lacks, whose last promotion with a
    /// loss has `accepted_loss_term`. All appended frames must be durable. After an error the node must exit.
    pub(crate) fn rejoin_history(
        &self,
        epochs: &[Epoch],
        accepted_loss_term: u64,
    ) -> Result<Rejoin, StorageError> {
        let (Some(database), Some(database_id)) =
            (self.get_database(), self.get_record().get_database_id())
        else {
            return Ok(Rejoin::Rewound);
        };
        let last = database.get_appended_position();
        let (fork_lsn, new_epochs) = find_fork(&database.get_epochs(), last.lsn, epochs);
        let Some(next_epoch) = new_epochs.first().filter(|_| fork_lsn < last.lsn) else {
            return Ok(Rejoin::Rewound);
        };
        let is_loss_accepted = new_epochs
            .iter()
            .any(|epoch| epoch.term == accepted_loss_term);
        let has_committed_suffix = database.get_quorum_lsn() > fork_lsn;
        let has_exposed_suffix = self.get_exposed_lsn(&database) > fork_lsn;
        if has_committed_suffix && !is_loss_accepted {
            // A later primary can commit frames that it has inherited, and that this log lacks.
            if (epochs.iter()).all(|epoch| epoch.term < self.get_record().term) {
                return Ok(Rejoin::OutdatedUpstream);
            }
            if has_exposed_suffix {
                return Ok(Rejoin::Refused(format!(
                    "forked history: the upstream lacks the committed frames after LSN {fork_lsn}, although no promotion has accepted their loss"
                )));
            }
        }
        let saved = self
            .save_suffix(&database, database_id, fork_lsn, last)
            .and_then(|path| Ok((path, database.get_log().find_position(fork_lsn)?)));
        let (path, fork) = match saved {
            Ok(saved) => saved,
            Err(CursorError::Storage(error)) => return Ok(Rejoin::Postponed(error)),
            Err(CursorError::Truncated) if has_committed_suffix && !has_exposed_suffix => {
                self.update_shared(|shared| shared.stop_reads());
                let epoch_id = next_epoch.id;
                return Ok(Rejoin::RequiresSeed { epoch_id });
            }
            Err(CursorError::Truncated) => {
                return Ok(Rejoin::Refused(format!(
                    "the frames after LSN {fork_lsn} have diverged, and the log no longer holds them all; move the data directory away to start with an empty one"
                )));
            }
        };
        tracing::warn!(fork_lsn, last_lsn = last.lsn, directory = %path.display(), "saved diverged frames");
        self.incidents.lock().diverged_directory = Some(path);
        if let Some(fork) = fork.filter(|_| !has_committed_suffix) {
            database.discard_frames(fork)?;
            self.get_shared().record_cut(fork_lsn);
            return Ok(Rejoin::Rewound);
        }
        let fork = fork.filter(|_| database.pin_checkpoint().position.lsn <= fork_lsn);
        drop(database);
        self.update_shared(|shared| {
            shared.stop_reads();
        });
        let mut is_rewound = false;
        if let Some(fork) = fork {
            self.close_database();
            is_rewound = rewind_database(&self.file_system, &self.options.data_directory, fork)?;
            self.open_database(database_id)?;
        }
        Ok(if is_rewound {
            Rejoin::Rewound
        } else {
            Rejoin::RequiresSeed {
                epoch_id: next_epoch.id,
            }
        })
    }

    /// Copies the frames after `fork_lsn` to a directory that `waybill wal dump` can read.
    fn save_suffix(
        &self,
        database: &Database,
        database_id: DatabaseId,
        fork_lsn: Lsn,
        last: LogPosition,
    ) -> Result<PathBuf, CursorError> {
        let (file_system, data_directory) = (&*self.file_system, &self.options.data_directory);
        let parent = data_directory.join(DIVERGED_DIRECTORY);
        let path = parent.join(format!(
            "{}-{}-{:016x}",
            fork_lsn + 1,
            last.lsn,
            last.checksum
        ));
        if !file_system.exists(&path).context("access", &path)? {
            remove_subdirectory(file_system, &parent, PARTIAL_COPY_DIRECTORY)?;
            let partial_path = parent.join(PARTIAL_COPY_DIRECTORY);
            database.copy_log_suffix(
                database_id,
                fork_lsn,
                &partial_path.join(LOG_DIRECTORY_NAME),
            )?;
            file_system
                .rename(&partial_path, &path)
                .context("rename", &partial_path)?;
        }
        for directory in [&parent, data_directory] {
            file_system
                .sync_directory(directory)
                .context("sync", directory)?;
        }
        Ok(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_epoch(id: u64, first_lsn: Lsn) -> Epoch {
        Epoch {
            id,
            term: id,
            first_lsn,
            previous_lsn: first_lsn - 1,
        }
    }

    #[test]
    fn fork_is_the_earlier_end_of_the_last_common_epoch() {
        let theirs = [create_epoch(1, 1), create_epoch(3, 20)];
        assert_eq!(find_fork(&theirs[..1], 25, &theirs), (19, &theirs[1..]));
        assert_eq!(
            find_fork(&[theirs[0], create_epoch(2, 10)], 12, &theirs).0,
            9
        );
        assert_eq!(
            find_fork(&[theirs[0], create_epoch(2, 30)], 31, &theirs).0,
            19
        );
        assert_eq!(
            find_fork(&[create_epoch(2, 1)], 5, &theirs),
            (0, &theirs[..])
        );
    }
}
