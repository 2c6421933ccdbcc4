//! An output directory that one rename replaces, so that it always holds one whole export.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tempfile::TempDir;

use super::destination::{
    OWNER_MODE, TEMPORARY_PREFIX, copy_access_if_present, get_directory, sync_directory,
};
use crate::STANDARD_STREAM;
use crate::job::resolve_path;
use crate::manifest::{MANIFEST_SUFFIX, get_manifest_path};

const OWNER_DIRECTORY_MODE: u32 = 0o700;

/// Dropping this removes the new files.
pub struct OutputDirectory {
    temporary: TempDir,
    path: PathBuf,
}

impl OutputDirectory {
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(resolve_path(path))?;
        list_exported_files(&path)?;
        let temporary = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(OWNER_DIRECTORY_MODE))
            .tempdir_in(get_directory(&path))?;
        Ok(Self { temporary, path })
    }

    pub fn create_file(&self, name: &Path) -> io::Result<File> {
        if name == STANDARD_STREAM || name.file_name() != Some(name.as_os_str()) {
            return Err(io::Error::other(
                "with --output-directory, each table needs a file name without a slash",
            ));
        }
        let mut options = File::options();
        options.write(true).create_new(true).mode(OWNER_MODE);
        let file = options.open(self.temporary.path().join(name))?;
        copy_access_if_present(&self.path.join(name), &file)?;
        Ok(file)
    }

    /// Gives the directory, whose files are synced, its name, and deletes the previous export.
    pub fn publish(mut self) -> Result<()> {
        let has_previous = (self.replace_previous())
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        // The temporary name is now that of the previous directory.
        self.temporary.disable_cleanup(true);
        let previous = self.temporary.path();
        sync_directory(&self.path).with_context(|| {
            format!(
                "{} was replaced, but may not be durable",
                self.path.display()
            )
        })?;
        let remove_previous = || {
            (list_exported_files(previous)?.iter()).try_for_each(fs::remove_file)?;
            fs::remove_dir(previous)
        };
        if has_previous && let Err(error) = remove_previous() {
            tracing::warn!(
                "cannot remove the previous export, {}: {error}",
                previous.display()
            );
        }
        Ok(())
    }

    /// Returns whether there was a previous directory.
    fn replace_previous(&self) -> io::Result<bool> {
        let directory = File::open(self.temporary.path())?;
        copy_access_if_present(&self.path, &directory)?;
        directory.sync_all()?;
        // This replaces nothing or an empty directory, also where the exchange is not supported.
        match fs::rename(self.temporary.path(), &self.path) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists
                ) => {}
            result => return result.map(|()| false),
        }
        list_exported_files(&self.path)?;
        renameat_with(CWD, self.temporary.path(), CWD, &self.path, RenameFlags::EXCHANGE).map_err(|error| {
            io::Error::other(format!("cannot exchange it with the new directory ({error}); export to one that does not exist"))
        })?;
        Ok(true)
    }
}

/// Returns the entries of the directory at `path`, if any. Fails unless an export has written them all.
fn list_exported_files(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    let paths = Vec::from_iter(entries.iter().map(fs::DirEntry::path));
    for (entry, path) in entries.iter().zip(&paths) {
        let name = entry.file_name();
        let is_exported = name
            .as_encoded_bytes()
            .ends_with(MANIFEST_SUFFIX.as_bytes())
            || paths.contains(&get_manifest_path(path));
        if !is_exported || entry.file_type()?.is_dir() {
            return Err(io::Error::other(format!(
                "the directory is replaced as a whole, and holds {name:?}, which no export has written"
            )));
        }
    }
    Ok(paths)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::mem::MaybeUninit;
    use std::os::unix::fs::MetadataExt;

    use rustix::fs::inotify;

    use super::*;

    fn write_export(path: &Path, contents: &str) -> OutputDirectory {
        let directory = OutputDirectory::create(path).unwrap();
        for name in ["a", "a.waybill-manifest", "b", "b.waybill-manifest"] {
            let mut file = directory.create_file(name.as_ref()).unwrap();
            file.write_all(contents.as_bytes()).unwrap();
        }
        directory
    }

    fn read_files(path: &Path) -> [String; 2] {
        ["a", "b"].map(|name| fs::read_to_string(path.join(name)).unwrap())
    }

    #[test]
    fn one_exchange_replaces_all_files_and_keeps_their_access() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("ledger");
        write_export(&path, "previous").publish().unwrap();
        let get_modes =
            || [&path, &path.join("a")].map(|path| path.metadata().unwrap().mode() & 0o777);
        assert_eq!(get_modes(), [0o700, 0o600]);
        fs::set_permissions(&path, Permissions::from_mode(0o750)).unwrap();
        fs::set_permissions(path.join("a"), Permissions::from_mode(0o640)).unwrap();
        drop(write_export(&path, "abandoned"));
        let directory = write_export(&path, "new");
        assert_eq!(read_files(&path), ["previous"; 2]);
        let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(
            &watcher,
            directory.temporary.path(),
            inotify::WatchFlags::MOVE | inotify::WatchFlags::CREATE | inotify::WatchFlags::DELETE,
        )
        .unwrap();

        directory.publish().unwrap();

        let mut buffer = [MaybeUninit::uninit(); 1024];
        assert!(
            inotify::Reader::new(&watcher, &mut buffer).next().is_err(),
            "a file has moved by itself"
        );
        assert_eq!(read_files(&path), ["new"; 2]);
        assert_eq!(get_modes(), [0o750, 0o640]);
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 1);
    }

    #[test]
    fn directory_with_another_file_is_never_replaced() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("ledger");
        write_export(&path, "previous").publish().unwrap();
        let directory = write_export(&path, "new");
        fs::write(path.join("notes.txt"), "").unwrap();

        let error = directory.publish().unwrap_err();

        assert!(format!("{error:#}").contains("notes.txt"), "{error:#}");
        assert_eq!(read_files(&path), ["previous"; 2]);
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 1);
        assert!(OutputDirectory::create(&path).is_err());
    }

    #[test]
    fn file_names_cannot_leave_the_directory() {
        let parent = tempfile::tempdir().unwrap();
        let directory = OutputDirectory::create(&parent.path().join("ledger")).unwrap();
        for name in ["-", "..", "../a", "/tmp/a", "a/", "./a"] {
            assert!(directory.create_file(name.as_ref()).is_err(), "{name}");
        }
    }
}
