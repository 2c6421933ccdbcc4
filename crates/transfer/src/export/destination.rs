//! The output of an export. A file gets its name only when it is complete and durable.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use tempfile::TempPath;

use crate::STANDARD_STREAM;

const OWNER_MODE: u32 = 0o600;
const GROUP_MASK: u32 = 0o060;
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
const TEMPORARY_PREFIX: &str = ".waybill-export-";
/// The kernel follows no more symbolic links.
const MAX_LINK_COUNT: usize = 40;

pub enum Destination {
    /// Standard output, a pipe or a device, which must not be replaced.
    Stream,
    /// Dropping this removes the temporary file.
    File { temporary: TempPath, path: PathBuf },
}

pub fn is_stream(path: &Path) -> bool {
    path == STANDARD_STREAM
        || find_descriptor(path).is_some()
        || path.metadata().is_ok_and(|metadata| !metadata.is_file())
}

/// Returns the number of the descriptor that a path such as `/dev/stdout` or `/dev/fd/3` names.
fn find_descriptor(path: &Path) -> Option<RawFd> {
    let descriptor_directory = Path::new("/proc/self/fd").canonicalize().ok()?;
    let mut path = std::path::absolute(path).ok()?;
    for _ in 0..MAX_LINK_COUNT {
        let directory = get_directory(&path).canonicalize().ok()?;
        if directory == descriptor_directory {
            return path.file_name()?.to_str()?.parse().ok();
        }
        path = directory.join(path.read_link().ok()?);
    }
    None
}

impl Destination {
    /// Returns the destination and the file to write to.
    pub fn open(path: &Path) -> io::Result<(Self, File)> {
        if is_stream(path) {
            let descriptor =
                find_descriptor(path).filter(|number| [1, 2].contains(number) || path.is_file());
            let file = if path == STANDARD_STREAM {
                io::stdout().as_fd().try_clone_to_owned()?.into()
            } else if let Some(number) = descriptor {
                // A duplicate shares the file offset with the process that has passed it.
                // SAFETY: the descriptor is open, and nothing closes an inherited one.
                unsafe { BorrowedFd::borrow_raw(number) }
                    .try_clone_to_owned()?
                    .into()
            } else {
                File::options().write(true).open(path)?
            };
            return Ok((Self::Stream, file));
        }
        if path.as_os_str().as_encoded_bytes().ends_with(b"/") {
            return Err(io::ErrorKind::IsADirectory.into());
        }
        // A symbolic link to a file that is replaced remains one.
        let (path, replaced) = match path.metadata() {
            Ok(metadata) => (path.canonicalize()?, Some(metadata)),
            Err(_) => (std::path::absolute(path)?, None),
        };
        let (file, temporary) = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(OWNER_MODE))
            .tempfile_in(get_directory(&path))?
            .into_parts();
        if let Some(replaced) = replaced {
            copy_group_access(&path, &replaced, &file)?;
        }
        Ok((Self::File { temporary, path }, file))
    }
}

/// A file that has got its final name.
struct Replacement {
    path: PathBuf,
    /// A hard link to the file that had that name.
    previous: io::Result<TempPath>,
}

impl Replacement {
    fn restore_previous(self) -> io::Result<()> {
        match self.previous {
            Ok(previous) => previous.persist(&self.path)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => fs::remove_file(&self.path)?,
            Err(error) => return Err(error),
        }
        sync_directory(&self.path)
    }
}

/// Gives the synced files of `destinations` their final names: all of them, or after an error none.
pub fn publish_files(destinations: Vec<Destination>) -> Result<()> {
    let mut replacements = Vec::new();
    let mut result = rename_files(destinations, &mut replacements);
    if result.is_err() {
        for replacement in replacements {
            let path = replacement.path.clone();
            if let Err(error) = replacement.restore_previous() {
                result = result.context(format!("{} may be replaced ({error})", path.display()));
            }
        }
    }
    result
}

fn rename_files(destinations: Vec<Destination>, replacements: &mut Vec<Replacement>) -> Result<()> {
    let describe_file = |path: &Path| format!("cannot write {}", path.display());
    for destination in destinations {
        if let Destination::File { temporary, path } = destination {
            let previous = tempfile::Builder::new()
                .prefix(TEMPORARY_PREFIX)
                .make_in(get_directory(&path), |link| fs::hard_link(&path, link))
                .map(|link| link.into_temp_path());
            let renamed = temporary.persist(&path).map_err(io::Error::from);
            renamed.with_context(|| describe_file(&path))?;
            replacements.push(Replacement { path, previous });
        }
    }
    for Replacement { path, .. } in replacements {
        sync_directory(path).with_context(|| describe_file(path))?;
    }
    Ok(())
}

fn sync_directory(file_path: &Path) -> io::Result<()> {
    File::open(get_directory(file_path))?.sync_all()
}

/// Keeps the access of a consumer in the replaced file's group or ACL, but gives it to nobody else.
fn copy_group_access(path: &Path, replaced: &Metadata, file: &File) -> io::Result<()> {
    if fchown(file, None, Some(replaced.gid())).is_err() {
        return Ok(());
    }
    // With an ACL, the group bits of a mode are the mask of all its entries.
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    match getxattr(path, ACL_ATTRIBUTE, &mut acl[..]) {
        Ok(length) => {
            return Ok(fsetxattr(
                file,
                ACL_ATTRIBUTE,
                &acl[..length],
                XattrFlags::empty(),
            )?);
        }
        Err(Errno::NODATA | Errno::NOTSUP) => {}
        Err(error) => return Err(error.into()),
    }
    // The new file may have inherited the default ACL of its directory.
    if let Ok(()) | Err(Errno::NODATA | Errno::NOTSUP) = fremovexattr(file, ACL_ATTRIBUTE) {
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
        publish_files(vec![Destination::open(path).unwrap().0]).unwrap();
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn failed_rename_restores_the_earlier_files() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["replaced", "new", "blocked"].map(|name| directory.path().join(name));
        fs::write(&paths[0], "previous").unwrap();
        let destinations = paths
            .each_ref()
            .map(|path| Destination::open(path).unwrap().0);
        fs::create_dir(&paths[2]).unwrap();
        publish_files(destinations.into()).unwrap_err();
        assert_eq!(fs::read(&paths[0]).unwrap(), b"previous");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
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
