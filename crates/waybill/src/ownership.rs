//! Keeps root from adding files that the owner of a directory's other files cannot read.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};

/// Fails if `file_name` in `directory` belongs to another user, and new files there to root.
pub fn reject_other_owner(directory: &Path, file_name: &str) -> Result<()> {
    let metadata = directory.join(file_name).metadata();
    let owner_id = metadata.map_or(0, |metadata| metadata.uid());
    // Some mounts, such as NFS with `root_squash`, give root's files another owner.
    let creates_root_files = || {
        let metadata = tempfile::tempfile_in(directory).and_then(|file| file.metadata());
        metadata.is_ok_and(|metadata| metadata.uid() == 0)
    };
    ensure!(
        owner_id == 0 || !rustix::process::geteuid().is_root() || !creates_root_files(),
        "the files in {} belong to user {owner_id}, who could not read those that root adds; run \
         the command as that user, or change their owner",
        directory.display()
    );
    Ok(())
}
