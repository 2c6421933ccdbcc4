//! Changes to a data directory that no node is using: creation, restore and repair.

use std::path::{Path, PathBuf};

use waybill_engine::{LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME};
use waybill_vfs::{IoContext, SharedFileSystem, StorageError};
use waybill_wal::{DatabaseId, Lsn};

use crate::directory::{
    DirectoryLock, SEED_DAMAGED_DIRECTORY, SEED_LOG_DIRECTORY, SEED_STORE_DIRECTORY,
    create_directory_durably, find_damaged_directory, has_database_directory, lock_directory,
    read_record, remove_seed_directories, remove_subdirectory, rename_seed_directories,
    restrict_access,
};
use crate::node_file::{Contents, NodeRecord};
use crate::{NodeError, NodeId, Role};

/// The locked directory of a primary whose database is being written. No node starts in it before
/// [`NewPrimary::finish`], and a later [`NewPrimary::begin`] accepts it again.
pub struct NewPrimary {
    file_system: SharedFileSystem,
    directory: PathBuf,
    record: NodeRecord,
    _lock: DirectoryLock,
}

impl NewPrimary {
    /// Creates `directory` if necessary. Refuses one that holds a node.
    pub fn begin(
        file_system: &SharedFileSystem,
        directory: &Path,
        node_id: NodeId,
    ) -> Result<Self, NodeError> {
        let primary = Self::resume(file_system, directory, node_id)?;
        primary.remove_database()?;
        Ok(primary)
    }

    /// As [`Self::begin`], but keeps the store directory of an unfinished primary.
    pub fn resume(
        file_system: &SharedFileSystem,
        directory: &Path,
        node_id: NodeId,
    ) -> Result<Self, NodeError> {
        create_directory_durably(&**file_system, directory)?;
        let lock = lock_directory(&**file_system, directory)?;
        let is_unused = match NodeRecord::read(&**file_system, directory)? {
            Some((record, _)) => record.contents == Contents::Empty && record.role == Role::Primary,
            None => !has_database_directory(&**file_system, directory)?,
        };
        if !is_unused {
            return Err(NodeError::AlreadyInitialized(directory.to_owned()));
        }
        restrict_access(&**file_system, directory);
        let primary = Self {
            file_system: file_system.clone(),
            directory: directory.to_owned(),
            record: NodeRecord::new(node_id, Role::Primary),
            _lock: lock,
        };
        primary.record.write(&**file_system, directory)?;
        remove_subdirectory(&**file_system, directory, LOG_DIRECTORY_NAME)?;
        Ok(primary)
    }

    /// Removes whatever was written of the database.
    pub fn remove_database(&self) -> Result<(), StorageError> {
        [STORE_DIRECTORY_NAME, LOG_DIRECTORY_NAME]
            .into_iter()
            .try_for_each(|name| remove_subdirectory(&*self.file_system, &self.directory, name))
    }

    /// Records that the history continues at `lsn` from `unix_time_us` on. Each start from this state
    /// of the directory then gets other LSNs.
    pub fn set_epoch_start(&mut self, lsn: Lsn, unix_time_us: u64) {
        self.record.extension.epoch_start = Some((lsn, unix_time_us));
    }

    /// Declares the database complete. `term` must not be below that of its last epoch.
    pub fn finish(mut self, database_id: DatabaseId, term: u64) -> Result<(), StorageError> {
        (self.file_system.sync_directory(&self.directory)).context("sync", &self.directory)?;
        (self.record.contents, self.record.term) = (Contents::Database(database_id), term);
        self.record.led_term = term;
        self.record.write(&*self.file_system, &self.directory)
    }
}

/// The locked directory of a node that is being repaired. A replacement log and store are built
/// beside the old ones and switched to as a seed is, so a crash leaves the old or the new files.
pub struct StoppedNode {
    file_system: SharedFileSystem,
    directory: PathBuf,
    record: NodeRecord,
    database_id: DatabaseId,
    _lock: DirectoryLock,
}

impl StoppedNode {
    /// Locks `directory`, and finishes or discards an interrupted seed or repair.
    pub fn open(file_system: &SharedFileSystem, directory: &Path) -> Result<Self, NodeError> {
        let lock = lock_directory(&**file_system, directory)?;
        let not_initialized = || NodeError::NotInitialized(directory.to_owned());
        let (mut record, is_copy) =
            read_record(&**file_system, directory)?.ok_or_else(not_initialized)?;
        // Rewriting the node file erases the evidence that it was a copy.
        record.is_copy |= is_copy;
        let mut node = Self {
            file_system: file_system.clone(),
            directory: directory.to_owned(),
            database_id: record.get_database_id().ok_or_else(not_initialized)?,
            record,
            _lock: lock,
        };
        if let Contents::Switching(_) = node.record.contents {
            node.finish_switch()?;
        }
        node.remove_replacements()?;
        Ok(node)
    }

    /// Returns the database that the directory holds.
    pub fn get_database_id(&self) -> DatabaseId {
        self.database_id
    }

    /// Returns the role in which the node last ran.
    pub fn get_role(&self) -> Role {
        self.record.role
    }

    /// Returns the highest term that the node has seen.
    pub fn get_term(&self) -> u64 {
        self.record.term
    }

    /// Returns the addresses of the other members that the node has stored.
    pub fn get_follower_addresses(&self) -> impl Iterator<Item = &str> {
        (self.record.list_other_members()).map(|peer| peer.address.as_str())
    }

    /// Returns whether a follower of this node may run at `address`.
    pub fn may_have_follower_at(&self, address: &str) -> bool {
        self.get_follower_addresses().next().is_some()
            && self.record.address.as_deref() != Some(address)
    }

    /// Must precede the addition of frames of `term` to the log.
    pub fn raise_term(&mut self, term: u64) -> Result<(), StorageError> {
        self.record.term = self.record.term.max(term);
        self.write_contents(self.record.contents)
    }

    /// Returns the directory in which a replacement of the log is built.
    pub fn get_replacement_log_directory(&self) -> PathBuf {
        self.directory.join(SEED_LOG_DIRECTORY)
    }

    /// Returns the directory in which a replacement of the store is built.
    pub fn get_replacement_store_directory(&self) -> PathBuf {
        self.directory.join(SEED_STORE_DIRECTORY)
    }

    /// Removes unfinished replacements.
    pub fn remove_replacements(&self) -> Result<(), StorageError> {
        remove_seed_directories(&*self.file_system, &self.directory)
    }

    /// Switches to the replacements that exist, and returns where the old files are kept. If the new
    /// log `may_be_outdated`, the node starts as one in a copied directory does, and a primary
    /// jumps past the LSNs that it may have lost.
    pub fn switch_to_replacements(
        mut self,
        may_be_outdated: bool,
    ) -> Result<PathBuf, StorageError> {
        let damaged_directory = find_damaged_directory(&*self.file_system, &self.directory)?;
        let path = self.directory.join(SEED_DAMAGED_DIRECTORY);
        (self.file_system.create_directory(&path)).context("create", &path)?;
        (self.file_system.sync_directory(&self.directory)).context("sync", &self.directory)?;
        // No peer could confirm a primary without followers, and the operator has accepted the loss.
        let has_peers =
            self.record.role == Role::Follower || self.get_follower_addresses().next().is_some();
        if may_be_outdated {
            self.record.is_copy |= has_peers;
            self.record.lost_frames_term = Some(self.record.term);
        }
        self.write_contents(Contents::Switching(self.database_id))?;
        self.finish_switch()?;
        Ok(damaged_directory)
    }

    /// Makes a follower seed itself at its next start, under a new node id, so that no quorum counts
    /// on the frames that it had. The only follower keeps its id: each quorum has the primary, and
    /// no other follower could record a new one. Returns where the old files are kept.
    pub fn discard_database(mut self) -> Result<PathBuf, StorageError> {
        assert_eq!(
            self.record.role,
            Role::Follower,
            "a primary never seeds itself"
        );
        let members = &self.record.members;
        let is_only_follower =
            members.contains(self.record.node_id) && self.get_follower_addresses().count() <= 1;
        self.record.is_copy |= !is_only_follower;
        let damaged_directory = find_damaged_directory(&*self.file_system, &self.directory)?;
        let file_system = &*self.file_system;
        file_system
            .create_directory(&damaged_directory)
            .context("create", &damaged_directory)?;
        for name in [STORE_DIRECTORY_NAME, LOG_DIRECTORY_NAME] {
            let path = self.directory.join(name);
            if file_system.exists(&path).context("access", &path)? {
                (file_system.rename(&path, &damaged_directory.join(name)))
                    .context("rename", &path)?;
            }
        }
        for path in [&damaged_directory, &self.directory] {
            file_system.sync_directory(path).context("sync", path)?;
        }
        // Last, because a seed replaces whatever an empty follower holds.
        self.write_contents(Contents::Empty)?;
        Ok(damaged_directory)
    }

    fn finish_switch(&mut self) -> Result<(), StorageError> {
        rename_seed_directories(&*self.file_system, &self.directory)?;
        self.write_contents(Contents::Database(self.database_id))
    }

    fn write_contents(&mut self, contents: Contents) -> Result<(), StorageError> {
        self.record.contents = contents;
        self.record.write(&*self.file_system, &self.directory)
    }
}
