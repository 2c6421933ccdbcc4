//! The output of an export. A file gets its name only when it is complete and durable.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::TempPath;

use crate::STANDARD_STREAM;

const OWNER_MODE: u32 = 0o600;
const GROUP_MASK: u32 = 0o060;

pub enum Destination {
    /// Standard output, a pipe or a device, which must not be replaced.
    Stream,
    /// Dropping this removes the temporary file.
    File { temporary: TempPath, path: PathBuf },
}

pub fn is_stream(path: &Path) -> bool {
    path == STANDARD_STREAM || path.metadata().is_ok_and(|metadata| !metadata.is_file())
}

impl Destination {
    /// Returns the destination and the file to write to.
    pub fn open(path: &Path) -> io::Result<(Self, File)> {
        if path == STANDARD_STREAM {
            let descriptor = io::stdout().as_fd().try_clone_to_owned()?;
            return Ok((Self::Stream, descriptor.into()));
        }
        if is_stream(path) {
            return Ok((Self::Stream, File::options().write(true).open(path)?));
        }
        // A symbolic link to a file that is replaced remains one.
        let (path, replaced) = match path.metadata() {
            Ok(metadata) => (path.canonicalize()?, Some(metadata)),
            Err(_) => (std::path::absolute(path)?, None),
        };
        let (file, temporary) = tempfile::Builder::new()
            .prefix(".waybill-export-")
            .permissions(Permissions::from_mode(OWNER_MODE))
            .tempfile_in(get_directory(&path))?
            .into_parts();
        if let Some(replaced) = replaced {
            copy_group_access(&replaced, &file)?;
        }
        Ok((Self::File { temporary, path }, file))
    }

    /// Gives `file`, which is complete, its final name.
    pub fn publish(self, file: File) -> io::Result<()> {
        if let Self::File { temporary, path } = self {
            file.sync_all()?;
            temporary.persist(&path)?;
            File::open(get_directory(&path))?.sync_all()?;
        }
        Ok(())
    }
}

/// Keeps the access of a consumer in the replaced file's group, but gives it to no other group.
fn copy_group_access(replaced: &Metadata, file: &File) -> io::Result<()> {
    if fchown(file, None, Some(replaced.gid())).is_ok() {
        file.set_permissions(Permissions::from_mode(
            OWNER_MODE | replaced.mode() & GROUP_MASK,
        ))?;
    }
    Ok(())
}

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn publish_and_get_mode(path: &Path) -> u32 {
        let (destination, file) = Destination::open(path).unwrap();
        destination.publish(file).unwrap();
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn only_the_owner_and_the_group_of_a_replaced_file_get_access() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.csv");
        assert_eq!(publish_and_get_mode(&path), 0o600);
        std::fs::set_permissions(&path, Permissions::from_mode(0o666)).unwrap();
        assert_eq!(publish_and_get_mode(&path), 0o660);
    }
}
