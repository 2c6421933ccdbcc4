//! The data directory: locking, initialization and the switch to a seed.
//!
//! Invariant: the node file is written before any other entry is created, and its [`Contents`]
//! is the commit point of each multi-step change. After a crash the change is discarded or
//! repeated.

use std::any::Any;
use std::io;
use std::path::{Path, PathBuf};

use waybill_engine::{
    Clock, LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, SystemClock, create_database,
    release_reserve_file,
};
use waybill_vfs::{FileSystem, IoContext, SharedFileSystem, StorageError};
use waybill_wal::DatabaseId;

use crate::node_file::{Contents, NODE_FILE_NAME, NodeRecord};
use crate::{NewPrimary, NodeError, NodeId, NodeOptions, Role};

pub(crate) const SEED_STORE_DIRECTORY: &str = "store.seed";
pub(crate) const SEED_LOG_DIRECTORY: &str = "wal.seed";
/// If it exists, a switch keeps the old files in it, and then gives it a permanent name.
pub(crate) const SEED_DAMAGED_DIRECTORY: &str = "damaged.seed";
pub(crate) const DAMAGED_DIRECTORY_PREFIX: &str = "damaged-";
/// Has the frames and the files that another history has replaced.
pub(crate) const DIVERGED_DIRECTORY: &str = "diverged";
pub(crate) const SPOOL_DIRECTORY: &str = "spool";

/// Each directory of the database, and the directory of a seed that replaces it. They are
/// siblings so that a rename changes only one directory.
const DATABASE_DIRECTORIES: [(&str, &str); 2] = [
    (STORE_DIRECTORY_NAME, SEED_STORE_DIRECTORY),
    (LOG_DIRECTORY_NAME, SEED_LOG_DIRECTORY),
];

pub(crate) type DirectoryLock = Box<dyn Any + Send + Sync>;

/// Returns the subdirectories with damaged or diverged files, which only an operator deletes.
pub(crate) fn list_saved_directories(
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<Vec<PathBuf>, StorageError> {
    let mut names = (file_system.list_directory(directory)).context("list", directory)?;
    names.retain(|it| it.starts_with(DAMAGED_DIRECTORY_PREFIX) || it == DIVERGED_DIRECTORY);
    names.sort_unstable();
    Ok(names.iter().map(|name| directory.join(name)).collect())
}

/// Creates a new database and its primary in `directory`. Refuses an existing node.
pub fn initialize_node(
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<DatabaseId, NodeError> {
    let (database_id, node_id) = (DatabaseId(rand::random()), NodeId(rand::random()));
    let time_us = SystemClock.get_unix_time().as_micros() as u64;
    initialize_node_with_ids(file_system, directory, database_id, node_id, time_us)?;
    Ok(database_id)
}

/// As [`initialize_node`], with identifiers and a time that the caller chooses.
pub fn initialize_node_with_ids(
    file_system: &SharedFileSystem,
    directory: &Path,
    database_id: DatabaseId,
    node_id: NodeId,
    unix_time_us: u64,
) -> Result<(), NodeError> {
    let mut primary = NewPrimary::begin(file_system, directory, node_id)?;
    primary.set_epoch_start(0, unix_time_us);
    create_database(file_system, directory, database_id)?;
    Ok(primary.finish(database_id, 0)?)
}

/// Returns the identifier of the database in `directory`. Changes no file and takes no lock.
pub fn read_database_id(
    file_system: &SharedFileSystem,
    directory: &Path,
) -> Result<DatabaseId, NodeError> {
    read_record(&**file_system, directory)?
        .and_then(|(record, _)| record.get_database_id())
        .ok_or_else(|| NodeError::NotInitialized(directory.to_owned()))
}

/// Returns whether the node in `directory` stopped while a seed or a repair was replacing its
/// database. Its log and its checkpoint may then not belong together. Takes no lock.
pub fn has_unfinished_switch(file_system: &SharedFileSystem, directory: &Path) -> bool {
    matches!(
        NodeRecord::read(&**file_system, directory),
        Ok(Some((
            NodeRecord {
                contents: Contents::Switching(_),
                ..
            },
            _
        )))
    )
}

/// A locked data directory.
pub(crate) struct OpenedDirectory {
    pub lock: DirectoryLock,
    /// The stored record, adjusted to the options.
    pub record: NodeRecord,
    /// Whether the configured upstream differs from the stored one.
    pub has_new_upstream: bool,
}

/// Locks the data directory. Changes no file of an existing node. `new_node_id` is used if the
/// directory is new, or a copy without a database.
pub(crate) fn open_directory(
    file_system: &dyn FileSystem,
    options: &NodeOptions,
    new_node_id: NodeId,
) -> Result<OpenedDirectory, NodeError> {
    let directory = &options.data_directory;
    let is_follower = options.follow.is_some();
    if is_follower {
        create_directory_durably(file_system, directory)?;
    } else if !file_system.exists(directory).context("access", directory)? {
        return Err(NodeError::NotInitialized(directory.clone()));
    }
    let lock = lock_directory(file_system, directory)?;
    let (mut record, is_copy) = match read_record(file_system, directory)? {
        Some(stored) => stored,
        None if is_follower => {
            let record = NodeRecord::new(new_node_id, Role::Follower);
            record.write(file_system, directory)?;
            (record, false)
        }
        None => return Err(NodeError::NotInitialized(directory.clone())),
    };
    restrict_access(file_system, directory);
    record.is_copy |= is_copy;
    match record.role {
        _ if is_follower => {}
        Role::Primary if record.contents == Contents::Empty => {
            return Err(NodeError::NotInitialized(directory.clone()));
        }
        Role::Follower if !record.has_seen_promotion() => {
            return Err(NodeError::FollowerDirectory(directory.clone()));
        }
        _ => {}
    }
    if record.contents == Contents::Empty {
        if !is_follower && record.primary.is_none() {
            // Without `--follow` and a log, nothing else names an upstream.
            let member = record.list_other_members().next().cloned();
            record.primary = Some(member.ok_or(NodeError::FollowerDirectory(directory.clone()))?);
        }
        if record.is_copy || record.role == Role::Primary {
            record.replace_node_id(new_node_id);
        }
    }
    let new_upstream = (options.follow.as_ref())
        .filter(|&address| Some(address) != record.upstream_address.as_ref());
    if let Some(address) = new_upstream {
        record.set_upstream(address);
        // A copy of the primary's directory can start a follower.
        if record.is_copy
            && !options.trust_copied_directory
            && *address != options.advertise_address
        {
            record.role = Role::Follower;
        }
    }
    Ok(OpenedDirectory {
        lock,
        record,
        has_new_upstream: new_upstream.is_some_and(|address| *address != options.advertise_address),
    })
}

/// Removes the file in which a repair before format version 5 of the node file recorded its last
/// frame. A forced promotion keeps all frames.
pub(crate) fn remove_repaired_end_file(file_system: &dyn FileSystem, directory: &Path) {
    let path = directory.join("repaired-end");
    if matches!(file_system.exists(&path), Ok(true))
        && let Err(error) = file_system.remove_file(&path)
    {
        tracing::warn!(%error, ?path, "cannot remove an unused file");
    }
}

/// Replaces the database directories with those of a complete seed. Repeatable after a crash.
/// On a full disk, it frees space for the renames and for the next write of the node file.
pub(crate) fn rename_seed_directories(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    let exists = |path: &Path| file_system.exists(path).context("access", path);
    let sync = |path: &Path| file_system.sync_directory(path).context("sync", path);
    let rename = |from: &Path, to: &Path| file_system.rename(from, to).context("rename", from);
    release_reserve_file(file_system, directory)?;
    let kept_directory = directory.join(SEED_DAMAGED_DIRECTORY);
    let keeps_old_files = exists(&kept_directory)?;
    for (name, seed_name) in DATABASE_DIRECTORIES {
        let (path, seed_path) = (directory.join(name), directory.join(seed_name));
        if exists(&seed_path)? {
            if keeps_old_files && exists(&path)? {
                rename(&path, &kept_directory.join(name))?;
                sync(&kept_directory)?;
                sync(directory)?;
            }
            remove_subdirectory(file_system, directory, name)?;
            rename(&seed_path, &path)?;
        }
    }
    if keeps_old_files {
        sync(directory)?;
        rename(
            &kept_directory,
            &find_damaged_directory(file_system, directory)?,
        )?;
    }
    release_reserve_file(file_system, directory)?;
    sync(directory)
}

/// Returns the first unused name for the files that a repair has replaced.
pub(crate) fn find_damaged_directory(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<PathBuf, StorageError> {
    let names = file_system
        .list_directory(directory)
        .context("list", directory)?;
    let mut candidates = (1..).map(|number| format!("{DAMAGED_DIRECTORY_PREFIX}{number}"));
    let name = candidates.find(|name| !names.contains(name));
    Ok(directory.join(name.expect("the directory has finitely many entries")))
}

/// Removes the log and the store of a node whose node file says that they hold nothing.
pub(crate) fn remove_database_directories(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    (DATABASE_DIRECTORIES.iter())
        .try_for_each(|(name, _)| remove_subdirectory(file_system, directory, name))
}

/// Removes all files of a seed that was not switched to.
pub(crate) fn remove_seed_directories(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    remove_subdirectory(file_system, directory, SEED_STORE_DIRECTORY)?;
    remove_seed_log(file_system, directory)
}

/// As [`remove_seed_directories`], but keeps the table files for the next attempt.
pub(crate) fn remove_seed_log(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(), StorageError> {
    [SEED_LOG_DIRECTORY, SEED_DAMAGED_DIRECTORY, SPOOL_DIRECTORY]
        .into_iter()
        .try_for_each(|name| remove_subdirectory(file_system, directory, name))
}

/// Durably removes `directory/name` if it exists.
pub(crate) fn remove_subdirectory(
    file_system: &dyn FileSystem,
    directory: &Path,
    name: &str,
) -> Result<(), StorageError> {
    let path = directory.join(name);
    if file_system.exists(&path).context("access", &path)? {
        file_system
            .remove_directory(&path)
            .context("remove", &path)?;
        file_system
            .sync_directory(directory)
            .context("sync", directory)?;
    }
    Ok(())
}

/// As [`NodeRecord::read`], but a database without a node file is corrupt rather than absent.
pub(crate) fn read_record(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Option<(NodeRecord, bool)>, StorageError> {
    let stored = NodeRecord::read(file_system, directory)?;
    if stored.is_none() && has_database_directory(file_system, directory)? {
        let path = directory.join(NODE_FILE_NAME);
        return Err(StorageError::corrupt(&path, 0, "the node file is missing"));
    }
    Ok(stored)
}

pub(crate) fn has_database_directory(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<bool, StorageError> {
    for (name, _) in DATABASE_DIRECTORIES {
        let path = directory.join(name);
        if file_system.exists(&path).context("access", &path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Also syncs `path`: a killed process may have renamed the node file without making that durable.
pub(crate) fn lock_directory(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<DirectoryLock, NodeError> {
    let lock = match file_system.lock_directory(path) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            return Err(NodeError::Locked(path.to_owned()));
        }
        result => result.context("lock", path)?,
    };
    file_system.sync_directory(path).context("sync", path)?;
    Ok(lock)
}

/// Makes the existing files of the node in `directory` private. A mounted volume that belongs to
/// another user can refuse that, and still hold private subdirectories.
pub(crate) fn restrict_access(file_system: &dyn FileSystem, directory: &Path) {
    let names = [LOG_DIRECTORY_NAME, STORE_DIRECTORY_NAME, NODE_FILE_NAME];
    if let Err(error) = file_system.restrict_access(directory, &names) {
        tracing::warn!(%error, ?directory, "cannot restrict the data directory to its owner");
    }
}

/// Creates `path` with its missing ancestors, and makes the entry of each durable. That includes
/// the existing ones, which an interrupted earlier call may have created.
pub(crate) fn create_directory_durably(
    file_system: &dyn FileSystem,
    path: &Path,
) -> Result<(), StorageError> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    file_system.create_directory(path).context("create", path)?;
    for ancestor in path.ancestors().skip(1) {
        let is_current = ancestor.as_os_str().is_empty();
        let ancestor = if is_current { Path::new(".") } else { ancestor };
        match file_system.sync_directory(ancestor) {
            // An administrator can provide `path` below a directory that this user cannot open, or
            // whose read-only file system has no sync. No call has created an entry in it.
            Err(error)
                if matches!(
                    error.kind(),
                    PermissionDenied | InvalidInput | ReadOnlyFilesystem
                ) => {}
            result => result.context("sync", ancestor)?,
        }
    }
    Ok(())
}
