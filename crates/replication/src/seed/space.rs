//! The disk space of a seed.
//!
//! The spool may take only what the missing files leave. If it needs more, the attempt ends and keeps
//! its files. The next one starts a new spool at a newer checkpoint, which shares most of them.

use std::io;

use waybill_vfs::{IoContext, StorageError};

use crate::directory::{SEED_STORE_DIRECTORY, remove_seed_log, remove_subdirectory};
use crate::{NodeState, SeedProgress};

/// Fails unless the missing files fit beside a spool of `spool_bytes`. A large spool also leaves the
/// disk reserve, without which the new database takes no frame.
pub(super) fn check_space(
    node: &NodeState,
    progress: SeedProgress,
    spool_bytes: u64,
) -> Result<(), StorageError> {
    let directory = &node.options.data_directory;
    let required_bytes = progress.total_bytes - progress.copied_bytes
        + spool_bytes.min(node.options.database.disk_reserve_bytes);
    let available_bytes =
        (node.file_system.get_available_bytes(directory)).context("access", directory)?;
    if available_bytes >= required_bytes {
        return Ok(());
    }
    let message = format!(
        "the checkpoint needs {required_bytes} more bytes, but only {available_bytes} are free \
         beside {spool_bytes} bytes of spooled log"
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, message)).context("seed", directory)
}

/// Removes the log of an attempt, and its files too unless the missing ones would then fit above the reserve.
pub(super) fn remove_unusable_files(
    node: &NodeState,
    progress: SeedProgress,
) -> Result<(), StorageError> {
    let (file_system, directory) = (&*node.file_system, &node.options.data_directory);
    remove_seed_log(file_system, directory)?;
    let names = file_system.list_directory(&directory.join(SEED_STORE_DIRECTORY));
    let is_useful = names.is_ok_and(|names| !names.is_empty())
        && check_space(node, progress, node.options.database.disk_reserve_bytes).is_ok();
    match is_useful {
        true => Ok(()),
        false => remove_subdirectory(file_system, directory, SEED_STORE_DIRECTORY),
    }
}
