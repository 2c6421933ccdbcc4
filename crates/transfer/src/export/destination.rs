//! The output of an export. A file gets its name only when it is complete and durable.

use std::fs::{File, Permissions};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::TempPath;

use crate::STANDARD_STREAM;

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
        // A file that is replaced keeps its permissions, and a symbolic link to it remains one.
        let (path, kept_permissions) = match path.metadata() {
            Ok(metadata) => (path.canonicalize()?, Some(metadata.permissions())),
            Err(_) => (std::path::absolute(path)?, None),
        };
        let (file, temporary) = tempfile::Builder::new()
            .prefix(".waybill-export-")
            .permissions((kept_permissions.clone()).unwrap_or(Permissions::from_mode(0o666)))
            .tempfile_in(get_directory(&path))?
            .into_parts();
        if let Some(permissions) = kept_permissions {
            // The umask has removed some of them.
            file.set_permissions(permissions)?;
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

fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_file_keeps_permissions_that_the_umask_would_remove() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        std::fs::set_permissions(&path, Permissions::from_mode(0o666)).unwrap();
        let (destination, file) = Destination::open(&path).unwrap();
        destination.publish(file).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o666);
    }
}
