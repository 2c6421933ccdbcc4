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
        let (path, permissions) = match path.metadata() {
            Ok(metadata) => (path.canonicalize()?, metadata.permissions()),
            Err(_) => (std::path::absolute(path)?, Permissions::from_mode(0o666)),
        };
        let (file, temporary) = tempfile::Builder::new()
            .prefix(".waybill-export-")
            .permissions(permissions)
            .tempfile_in(get_directory(&path))?
            .into_parts();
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
