//! Keeps the rows in a data directory from the other users of the machine.

use std::fs::{self, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

pub const FILE_MODE: u32 = 0o600;
pub const DIRECTORY_MODE: u32 = 0o700;
const GROUP_AND_OTHER_BITS: u32 = 0o077;
/// Marks a directory that several users share, such as `/tmp`.
const STICKY_BIT: u32 = 0o1000;

/// See [`FileSystem::restrict_access`](crate::FileSystem::restrict_access).
pub fn restrict_access(directory: &Path, entry_names: &[&str]) -> io::Result<()> {
    for name in entry_names {
        let path = directory.join(name);
        // An entry may be a symbolic link to another disk.
        if fs::exists(&path)? {
            restrict_tree(&path, &fs::metadata(&path)?)?;
        }
    }
    let metadata = fs::metadata(directory)?;
    if metadata.mode() & STICKY_BIT != 0 {
        return Ok(());
    }
    restrict_entry(directory, &metadata)
}

/// A directory is changed after its contents, so a private one needs no traversal.
fn restrict_tree(path: &Path, metadata: &Metadata) -> io::Result<()> {
    if metadata.is_dir() && is_shared(metadata) {
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            restrict_tree(&entry.path(), &entry.metadata()?)?;
        }
    }
    restrict_entry(path, metadata)
}

fn restrict_entry(path: &Path, metadata: &Metadata) -> io::Result<()> {
    if metadata.is_symlink() || !is_shared(metadata) {
        return Ok(());
    }
    let mode = metadata.mode() & !GROUP_AND_OTHER_BITS;
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn is_shared(metadata: &Metadata) -> bool {
    metadata.mode() & GROUP_AND_OTHER_BITS != 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restricts_only_the_named_entries_and_an_unshared_directory() {
        for (initial_mode, expected_mode) in [(0o755, 0o700), (0o1777, 0o1777)] {
            let root = tempfile::tempdir().unwrap();
            let join = |name| root.path().join(name);
            let set_mode =
                |name, mode| fs::set_permissions(join(name), Permissions::from_mode(mode));
            fs::create_dir_all(join("wal/spare")).unwrap();
            for name in ["wal/spare/file", "foreign"] {
                fs::write(join(name), "row").unwrap();
                set_mode(name, 0o644).unwrap();
            }
            std::os::unix::fs::symlink(join("foreign"), join("wal/link")).unwrap();
            for (name, mode) in [("wal/spare", 0o755), ("wal", 0o750), ("", initial_mode)] {
                set_mode(name, mode).unwrap();
            }

            restrict_access(root.path(), &["wal", "absent"]).unwrap();

            let modes = ["", "wal", "wal/spare", "wal/spare/file", "foreign"]
                .map(|name| fs::metadata(join(name)).unwrap().mode() & 0o7777);
            assert_eq!(modes, [expected_mode, 0o700, 0o700, 0o600, 0o644]);
        }
    }
}
