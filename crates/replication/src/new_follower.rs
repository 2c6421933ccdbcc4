//! Gives an empty follower a seed that another program has written, before the node starts.

use std::path::{Path, PathBuf};

use waybill_vfs::{IoContext, SharedFileSystem, StorageError};
use waybill_wal::DatabaseId;

use crate::directory::{
    DirectoryLock, SEED_LOG_DIRECTORY, SEED_STORE_DIRECTORY, create_directory_durably,
    lock_directory, read_record, remove_seed_log,
};
use crate::node_file::{Contents, NodeRecord};
use crate::{NodeError, NodeId, Role};

/// The locked directory of a follower without a database. Until [`finish`](Self::finish), it stays one.
pub struct NewFollower {
    file_system: SharedFileSystem,
    directory: PathBuf,
    record: NodeRecord,
    _lock: DirectoryLock,
}

impl NewFollower {
    /// Creates `directory` if necessary. Returns `None` if it holds a database, a primary or a copy.
    pub fn begin(
        file_system: &SharedFileSystem,
        directory: &Path,
    ) -> Result<Option<Self>, NodeError> {
        create_directory_durably(&**file_system, directory)?;
        let lock = lock_directory(&**file_system, directory)?;
        let (record, is_copy) = read_record(&**file_system, directory)?.unwrap_or_else(|| {
            (
                NodeRecord::new(NodeId(rand::random()), Role::Follower),
                false,
            )
        });
        if is_copy || record.contents != Contents::Empty || record.role != Role::Follower {
            return Ok(None);
        }
        record.write(&**file_system, directory)?;
        remove_seed_log(&**file_system, directory)?;
        Ok(Some(Self {
            file_system: file_system.clone(),
            directory: directory.to_owned(),
            record,
            _lock: lock,
        }))
    }

    /// Returns where the checkpoint is written. It can have the files of an earlier attempt.
    pub fn get_store_directory(&self) -> PathBuf {
        self.directory.join(SEED_STORE_DIRECTORY)
    }

    /// Returns where the log through that checkpoint is written.
    pub fn get_log_directory(&self) -> PathBuf {
        self.directory.join(SEED_LOG_DIRECTORY)
    }

    /// Declares both durable, so that the next start switches to them. `term` is at least that of the log.
    pub fn finish(mut self, database_id: DatabaseId, term: u64) -> Result<(), StorageError> {
        (self.file_system.sync_directory(&self.directory)).context("sync", &self.directory)?;
        self.record.contents = Contents::Switching(database_id);
        self.record.term = self.record.term.max(term);
        self.record.write(&*self.file_system, &self.directory)
    }
}
