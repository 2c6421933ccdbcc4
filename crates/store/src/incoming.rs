//! A directory that receives the files of a checkpoint, and keeps them across crashes.
//!
//! A file is written as `<name>.<checksum>.partial`, and gets its name once it is synced and verified.
//! So a later copy needs only the footer of a file to keep it, also for another checkpoint.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use waybill_sstable::{BlockCache, Sstable};
use waybill_vfs::{IoContext, OpenMode, SharedFileSystem};

use crate::manifest::MANIFEST_NAME;
use crate::{Checkpoint, CheckpointFile, Result};

/// How much of a file an earlier copy has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeptFile {
    /// It is verified and has its name.
    Complete,
    /// The length of its partial file, which is below that of the whole. It is 0 without such a file.
    /// After a power loss, those bytes can be wrong.
    Partial(u64),
}

impl CheckpointFile {
    /// Returns where the file is written in `directory`.
    pub fn get_partial_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{}.{:016x}.partial", self.name, self.checksum))
    }
}

/// Creates `directory`, or removes from it all that `checkpoint` does not need. Returns what is left
/// of each of [`Checkpoint::get_files`]. A file for which `is_known` holds is kept without a read.
pub fn resume_checkpoint_copy(
    file_system: &SharedFileSystem,
    directory: &Path,
    checkpoint: &Checkpoint,
    is_known: impl Fn(&CheckpointFile) -> bool,
) -> Result<Vec<KeptFile>> {
    (file_system.create_directory(directory)).context("create", directory)?;
    let names = (file_system.list_directory(directory)).context("list", directory)?;
    let mut unused_paths = BTreeSet::from_iter(names.iter().map(|name| directory.join(name)));
    // A store that was opened here can have overwritten its obsolete files.
    let was_opened = unused_paths.contains(&directory.join(MANIFEST_NAME));
    let (cache, mut kept_files) = (BlockCache::new(0), Vec::new());
    for (listing, record) in checkpoint
        .get_files()
        .iter()
        .zip(checkpoint.manifest.iter_files())
    {
        let (path, partial_path) = (
            directory.join(&listing.name),
            listing.get_partial_path(directory),
        );
        let is_intact = || {
            let sstable = Sstable::open(file_system, &path, record.info.clone(), &cache);
            sstable.is_ok_and(|sstable| !was_opened || sstable.verify().is_ok())
        };
        if unused_paths.contains(&path) && (is_known(listing) || is_intact()) {
            unused_paths.remove(&path);
            kept_files.push(KeptFile::Complete);
            continue;
        }
        let mut length = 0;
        if unused_paths.remove(&partial_path) {
            let file = file_system.open(&partial_path, OpenMode::Read);
            length = (file.and_then(|file| file.get_length())).context("access", &partial_path)?;
        }
        // The last byte arrives again, which completes the file as in any other copy.
        kept_files.push(KeptFile::Partial(
            length.min(listing.length.saturating_sub(1)),
        ));
    }
    for path in unused_paths {
        file_system.remove_file(&path).context("remove", &path)?;
    }
    Ok(kept_files)
}

/// Syncs and verifies the partial file of the file at `index` of `checkpoint`, and gives it its name.
/// After an error, it is removed.
pub fn complete_checkpoint_file(
    file_system: &SharedFileSystem,
    directory: &Path,
    checkpoint: &Checkpoint,
    index: usize,
) -> Result<()> {
    let record =
        (checkpoint.manifest.iter_files().nth(index)).expect("the checkpoint has the file");
    let listing = CheckpointFile::new(record);
    let path = listing.get_partial_path(directory);
    let file = file_system.open(&path, OpenMode::Write);
    let result = (file
        .and_then(|file| file.sync_data())
        .context("sync", &path))
    .and_then(|()| Sstable::open(file_system, &path, record.info.clone(), &BlockCache::new(0)))
    .and_then(|sstable| sstable.verify());
    if result.is_err() {
        // After a failed sync, the bytes can be readable and never become durable.
        let _ = file_system.remove_file(&path);
    }
    result?;
    (file_system.rename(&path, &directory.join(listing.name))).context("rename", &path)
}
