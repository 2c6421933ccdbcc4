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

use super::lock::{LOCK_FILE_NAME, lock_directories};
use crate::STANDARD_STREAM;
use crate::job::{MAX_LINK_COUNT, resolve_path};

pub const OWNER_MODE: u32 = 0o600;
const GROUP_MASK: u32 = 0o060;
/// The bits of a directory's owner and group, and the one that gives new files that group.
const DIRECTORY_MASK: u32 = 0o2770;
const ACL_ATTRIBUTE: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
pub const TEMPORARY_PREFIX: &str = ".waybill-export-";
/// The kernel appends this to the link `/proc/PID/fd/N` of a deleted file.
const DELETED_SUFFIX: &[u8] = b" (deleted)";

pub enum Destination {
    /// Standard output, a pipe or a device, which must not be replaced.
    Stream,
    /// Dropping this removes the temporary file.
    File {
        temporary: TempPath,
        path: PathBuf,
        /// Whether `path` had no file to copy the access from, as during another export's renames.
        was_absent: bool,
    },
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

/// Returns the absolute path of the file to replace. A symbolic link to that file remains one.
fn resolve_output_path(path: &Path) -> io::Result<PathBuf> {
    let resolved = std::path::absolute(resolve_path(path))?;
    let name = resolved.file_name().unwrap_or_default();
    if name.eq_ignore_ascii_case(LOCK_FILE_NAME) {
        let message = format!("the name {LOCK_FILE_NAME} is reserved for the lock of exports");
        return Err(io::Error::other(message));
    }
    let get_inode = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    if name.as_encoded_bytes().ends_with(DELETED_SUFFIX) && get_inode(path) != get_inode(&resolved)
    {
        return Err(io::Error::other("it is the descriptor of a deleted file"));
    }
    Ok(resolved)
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
        Self::replace_file(resolve_output_path(path)?)
    }

    /// As [`Self::open`], for whatever has the absolute `path`.
    pub fn replace_file(path: PathBuf) -> io::Result<(Self, File)> {
        let (file, temporary) = tempfile::Builder::new()
            .prefix(TEMPORARY_PREFIX)
            .permissions(Permissions::from_mode(OWNER_MODE))
            .tempfile_in(get_directory(&path))?
            .into_parts();
        let was_absent = !copy_access_if_present(&path, &file)?;
        Ok((
            Self::File {
                temporary,
                path,
                was_absent,
            },
            file,
        ))
    }
}

/// The change of one file name.
struct Replacement {
    path: PathBuf,
    /// The file that had that name.
    previous: io::Result<TempPath>,
    /// Whether the new file has that name.
    is_published: bool,
}

impl Replacement {
    fn remove_new_file(&mut self) -> io::Result<()> {
        if self.is_published {
            fs::remove_file(&self.path)?;
            self.is_published = false;
            self.sync_restoration();
        }
        Ok(())
    }

    /// A failure may be what has ended the export, and must not keep the other files absent.
    fn sync_restoration(&self) {
        if let Err(error) = sync_directory(&self.path) {
            tracing::warn!("cannot sync the restored {}: {error}", self.path.display());
        }
    }

    fn restore_previous(&mut self) -> io::Result<()> {
        match &self.previous {
            Ok(previous) => fs::rename(previous, &self.path).map(|()| self.sync_restoration()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => self.remove_new_file(),
            Err(error) => Err(io::Error::other(error.to_string())),
        }
    }
}

/// Gives the synced files of `destinations` their final names: all of them, or after an error none.
///
/// No system call renames several files. So the first file is replaced while the others are absent,
/// and a kill or a power loss never leaves a previous file beside a new one.
pub async fn publish_files(destinations: Vec<Destination>) -> Result<()> {
    let files = destinations
        .into_iter()
        .filter_map(|destination| match destination {
            Destination::File {
                temporary,
                path,
                was_absent,
            } => Some(((temporary, path), was_absent)),
            Destination::Stream => None,
        });
    let (files, absences): (Vec<_>, Vec<_>) = files.unzip();
    let directories = Vec::from_iter(files.iter().map(|(_, path)| get_directory(path)));
    let _locks = match files.len() {
        0 | 1 => Vec::new(),
        _ => lock_directories(&directories).await,
    };
    for ((temporary, path), was_absent) in files.iter().zip(absences) {
        if was_absent && path.exists() {
            File::open(temporary)
                .and_then(|file| copy_access_if_present(path, &file).and_then(|_| file.sync_all()))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    let mut replacements = Vec::new();
    let Err(error) = rename_files(files, &mut replacements) else {
        return Ok(());
    };
    let Err(restore_error) = restore_files(&mut replacements) else {
        return Err(error);
    };
    for replacement in &mut replacements {
        if let Ok(previous) = &mut replacement.previous {
            previous.disable_cleanup(true);
        }
    }
    Err(error.context(format!(
        "files may be replaced or renamed to {TEMPORARY_PREFIX}* ({restore_error:#})"
    )))
}

fn rename_files(
    files: Vec<(TempPath, PathBuf)>,
    replacements: &mut Vec<Replacement>,
) -> Result<()> {
    let describe_file = |path: &Path| format!("cannot write {}", path.display());
    let mut builder = tempfile::Builder::new();
    builder.prefix(TEMPORARY_PREFIX);
    for (index, (_, path)) in files.iter().enumerate() {
        let directory = get_directory(path);
        let previous = if index == 0 {
            (builder.make_in(directory, |link| fs::hard_link(path, link)))
                .map(|link| link.into_temp_path())
        } else {
            let result = builder.tempfile_in(directory).and_then(|file| {
                let previous = file.into_temp_path();
                fs::rename(path, &previous).map(|()| previous)
            });
            match result {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(error).with_context(|| describe_file(path));
                }
                result => result,
            }
        };
        replacements.push(Replacement {
            path: path.clone(),
            previous,
            is_published: false,
        });
    }
    let sync_directories = |replacements: &[Replacement]| {
        (replacements.iter()).try_for_each(|Replacement { path, .. }| {
            sync_directory(path).with_context(|| describe_file(path))
        })
    };
    let other_index = files.len().min(1);
    sync_directories(&replacements[other_index..])?;
    for (index, (temporary, path)) in files.into_iter().enumerate() {
        let renamed = temporary.persist(&path).map_err(io::Error::from);
        renamed.with_context(|| describe_file(&path))?;
        replacements[index].is_published = true;
        if index == 0 {
            sync_directories(&replacements[..1])?;
        }
    }
    sync_directories(&replacements[other_index..])
}

/// Undoes [`rename_files`] in reverse order. It stops at a failed rename, or it could mix two exports.
fn restore_files(replacements: &mut [Replacement]) -> Result<()> {
    let describe_file = |path: &Path| format!("cannot restore {}", path.display());
    for replacement in replacements.iter_mut().skip(1) {
        (replacement.remove_new_file()).with_context(|| describe_file(&replacement.path))?;
    }
    for (index, replacement) in replacements.iter_mut().enumerate() {
        if index > 0 || replacement.is_published {
            (replacement.restore_previous()).with_context(|| describe_file(&replacement.path))?;
        }
    }
    Ok(())
}

pub fn sync_directory(file_path: &Path) -> io::Result<()> {
    File::open(get_directory(file_path))?.sync_all()
}

/// Returns whether `path` has a file, whose access `file` has then received.
pub fn copy_access_if_present(path: &Path, file: &File) -> io::Result<bool> {
    let Ok(replaced) = path.metadata() else {
        return Ok(false);
    };
    match copy_group_access(path, &replaced, file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|()| true),
    }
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
        file.set_permissions(Permissions::from_mode(match replaced.is_dir() {
            true => replaced.mode() & DIRECTORY_MASK,
            false => OWNER_MODE | replaced.mode() & GROUP_MASK,
        }))?;
    }
    Ok(())
}

pub fn get_directory(absolute_path: &Path) -> &Path {
    absolute_path.parent().unwrap_or(absolute_path)
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};
    use std::io::Write;
    use std::mem::MaybeUninit;
    use std::sync::Barrier;

    use rustix::fs::inotify;

    use super::*;

    fn publish_files(destinations: Vec<Destination>) -> Result<()> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().build().unwrap();
        runtime.block_on(super::publish_files(destinations))
    }

    unsafe extern "C" {
        fn setfsuid(uid: u32) -> i32;
    }

    fn publish_and_get_mode(path: &Path) -> u32 {
        publish_files(vec![Destination::open(path).unwrap().0]).unwrap();
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn name_of_the_lock_file_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let link = directory.path().join("link");
        std::os::unix::fs::symlink(".waybill-export-lock", &link).unwrap();
        for path in [directory.path().join(".waybill-export-lock"), link] {
            let error = Destination::open(&path)
                .err()
                .expect("the name is accepted");
            assert!(error.to_string().contains("reserved"), "{error}");
        }
    }

    #[test]
    fn deleted_file_of_another_process_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows");
        let mut holder = std::process::Command::new("cat")
            .stdin(std::process::Stdio::piped())
            .stdout(File::create(&path).unwrap())
            .spawn()
            .unwrap();
        let descriptor_path = PathBuf::from(format!("/proc/{}/fd/1", holder.id()));
        Destination::open(&descriptor_path).unwrap();
        fs::remove_file(&path).unwrap();
        let check_refusal = || {
            let result = Destination::open(&descriptor_path);
            let error = result.err().expect("the deleted file is accepted");
            assert!(error.to_string().contains("deleted"), "{error}");
        };
        check_refusal();
        // An unrelated file can have the name that the kernel shows.
        let unrelated_path = directory.path().join("rows (deleted)");
        fs::write(&unrelated_path, "").unwrap();
        check_refusal();
        Destination::open(&unrelated_path).unwrap();
        holder.wait().unwrap();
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

    /// Replaces three files, of which the rename at `failing_index` fails. Replays the changes of
    /// their directory, and checks each state in which a kill could leave it. Returns the lowest
    /// number of the three names that exist in such a state.
    fn check_intermediate_states(failing_index: Option<usize>) -> usize {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["a", "b", "c"].map(|name| directory.path().join(name));
        let (mut versions, mut destinations) = (HashMap::new(), Vec::new());
        for (index, path) in paths.iter().enumerate() {
            fs::write(path, "previous").unwrap();
            let (destination, _) = Destination::open(path).unwrap();
            if let Destination::File { temporary, .. } = &destination {
                versions.insert(temporary.to_path_buf(), "new");
                if failing_index == Some(index) {
                    fs::remove_file(temporary).unwrap();
                }
            }
            versions.insert(path.clone(), "previous");
            destinations.push(destination);
        }
        let watcher = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
        let flags = inotify::WatchFlags::MOVE | inotify::WatchFlags::DELETE;
        inotify::add_watch(&watcher, directory.path(), flags).unwrap();

        assert_eq!(publish_files(destinations).is_ok(), failing_index.is_none());

        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut moved_version) = (inotify::Reader::new(&watcher, &mut buffer), None);
        let mut min_file_count = paths.len();
        while let Ok(event) = events.next() {
            let name = event.file_name().unwrap().to_str().unwrap();
            let path = directory.path().join(name);
            if event.events().contains(inotify::ReadFlags::MOVED_TO) {
                // Only the hard link to a previous file has no known version.
                versions.insert(path, moved_version.unwrap_or("previous"));
            } else {
                moved_version = versions.remove(&path);
            }
            let present: HashSet<_> = paths.iter().filter_map(|path| versions.get(path)).collect();
            assert_eq!(present.len(), 1, "files of two exports: {versions:?}");
            let existing = paths.iter().filter(|path| versions.contains_key(*path));
            min_file_count = min_file_count.min(existing.count());
        }
        let (version, contents) = failing_index.map_or(("new", ""), |_| ("previous", "previous"));
        for path in &paths {
            assert_eq!(versions[path], version);
            assert_eq!(fs::read_to_string(path).unwrap(), contents);
        }
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
        min_file_count
    }

    /// The documented limit of files without an output directory.
    #[test]
    fn only_the_first_file_exists_throughout_the_renames() {
        assert_eq!(check_intermediate_states(None), 1);
    }

    #[test]
    fn export_that_starts_while_the_file_is_absent_keeps_its_link_and_access() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink("target", &link).unwrap();
        let destination = Destination::open(&link).unwrap().0;
        fs::write(&target, "previous").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o640)).unwrap();

        publish_files(vec![destination]).unwrap();

        assert!(link.is_symlink());
        assert_eq!(fs::read_to_string(&target).unwrap(), "");
        assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o640);
    }

    #[test]
    fn export_keeps_the_directory_and_the_access_that_it_found_at_its_start() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "a"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(".", &link).unwrap();
        fs::write(&target, "previous").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o640)).unwrap();
        let destination = Destination::open(&link.join("a")).unwrap().0;
        for path in [&link, &target] {
            fs::remove_file(path).unwrap();
        }

        publish_files(vec![destination]).unwrap();

        assert_eq!(target.metadata().unwrap().mode() & 0o777, 0o640);
    }

    #[test]
    fn concurrent_exports_leave_the_files_of_one() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["a", "b", "c"].map(|name| directory.path().join(name));
        for _ in 0..20 {
            let barrier = Barrier::new(paths.len());
            let export = |export_index: usize| {
                let mut destinations = Vec::from_iter(paths.iter().map(|path| {
                    let (destination, mut file) = Destination::open(path).unwrap();
                    write!(file, "{export_index}").unwrap();
                    destination
                }));
                destinations.rotate_left(export_index);
                barrier.wait();
                publish_files(destinations).unwrap();
            };
            std::thread::scope(|scope| {
                for export_index in 0..paths.len() {
                    scope.spawn(move || export(export_index));
                }
            });
            let contents = paths.iter().map(|path| fs::read_to_string(path).unwrap());
            let contents: HashSet<_> = contents.collect();
            assert_eq!(contents.len(), 1, "files of exports {contents:?}");
            assert_eq!(fs::read_dir(&directory).unwrap().count(), 3);
        }
    }

    #[test]
    fn previous_file_never_exists_beside_a_new_one() {
        for failing_index in [None, Some(0), Some(1), Some(2)] {
            check_intermediate_states(failing_index);
        }
    }

    #[test]
    fn previous_files_return_although_their_directory_cannot_be_synced() {
        let directory = tempfile::tempdir().unwrap();
        fs::set_permissions(&directory, Permissions::from_mode(0o333)).unwrap();
        let paths = ["a", "b", "c"].map(|name| directory.path().join(name));
        let result = std::thread::scope(|scope| {
            let publisher = scope.spawn(|| {
                // Root could read the directory. This changes only the calling thread.
                // SAFETY: the call has no pointer argument.
                unsafe { setfsuid(65534) };
                let destinations = paths.each_ref().map(|path| {
                    fs::write(path, "previous").unwrap();
                    Destination::open(path).unwrap().0
                });
                publish_files(destinations.into())
            });
            publisher.join().unwrap()
        });
        fs::set_permissions(&directory, Permissions::from_mode(0o700)).unwrap();
        result.unwrap_err();
        for path in paths {
            assert_eq!(fs::read(path).unwrap(), b"previous");
        }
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
