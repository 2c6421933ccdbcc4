//! The Linux implementation of the file system interface.

use std::any::Any;
use std::fs;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use rustix::fs::{AtFlags, CWD, FallocateFlags, Statx, StatxFlags, statx};
use rustix::io::Errno;

use crate::cache_misses::read_or_record_miss;
use crate::page_cache::PageCacheReader;
use crate::permissions::{self, DIRECTORY_MODE, FILE_MODE};
use crate::{
    Advice, BLOCK_SIZE_BYTES, BULK_REQUEST_BYTES, File, FileSystem, OpenMode, run_bulk_request,
};

const LOCK_FILE_NAME: &str = "lock";

/// The file system of the operating system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

impl OsFileSystem {
    /// As [`FileSystem::lock_directory`], without writing to the directory. On a network file system
    /// this excludes only the processes of this host.
    pub fn lock_directory_locally(&self, path: &Path) -> io::Result<fs::File> {
        let directory = fs::File::open(path)?;
        directory.try_lock()?;
        Ok(directory)
    }
}

/// Free blocks are of no use without inodes. A file system without a limit on those reports a total of 0.
fn compute_available_bytes(statistics: &rustix::fs::StatVfs) -> u64 {
    const MIN_FREE_INODE_COUNT: u64 = 64;
    if statistics.f_files > 0 && statistics.f_favail < MIN_FREE_INODE_COUNT {
        return 0;
    }
    statistics.f_bavail * statistics.f_frsize
}

impl FileSystem for OsFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        let buffered_mode = match mode {
            OpenMode::ReadDirect => OpenMode::Read,
            OpenMode::WriteDirect => OpenMode::Write,
            _ => mode,
        };
        let is_direct = mode != buffered_mode;
        let result = fs::File::options()
            .read(true)
            .write(buffered_mode != OpenMode::Read)
            .create(mode == OpenMode::Create)
            .truncate(mode == OpenMode::Create)
            .mode(FILE_MODE)
            .custom_flags(if is_direct { libc::O_DIRECT } else { 0 })
            .open(path);
        match result {
            Ok(file) => {
                if mode == OpenMode::WriteDirect {
                    check_sector_size(&file)?;
                }
                Ok(Arc::new(OsFile {
                    file: Arc::new(file),
                    page_cache: PageCacheReader::default(),
                }))
            }
            // `EINVAL` means that the file system has no direct I/O.
            Err(error) if is_direct && error.kind() == io::ErrorKind::InvalidInput => {
                self.open(path, buffered_mode)
            }
            Err(error) => Err(error),
        }
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        fs::exists(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        // The ancestors hold no data, and other users may need to pass through them.
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut builder = fs::DirBuilder::new();
        builder.recursive(true).mode(DIRECTORY_MODE).create(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<String>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        // The lock on the directory outlasts a deletion of the file. A network file system passes
        // only the lock on a regular file that is open for writing to its server.
        let directory = self.lock_directory_locally(path)?;
        let file = fs::File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(FILE_MODE)
            .open(path.join(LOCK_FILE_NAME))?;
        file.try_lock()?;
        check_sector_size(&file)?;
        Ok(Box::new((directory, file)))
    }

    fn restrict_access(&self, directory: &Path, entry_names: &[&str]) -> io::Result<()> {
        permissions::restrict_access(directory, entry_names)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        Ok(compute_available_bytes(&rustix::fs::statvfs(path)?))
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<u128> {
        // Inode numbers are reused, so the birth time is included where it is recorded.
        let status = get_status(CWD, path, StatxFlags::INO | StatxFlags::BTIME)?;
        let birth_time_ns = match u128::try_from(status.stx_btime.tv_sec) {
            Ok(seconds) if status.stx_mask & StatxFlags::BTIME.bits() != 0 => {
                seconds * 1_000_000_000 + u128::from(status.stx_btime.tv_nsec)
            }
            _ => 0,
        };
        Ok(birth_time_ns << 64 | u128::from(status.stx_ino))
    }
}

/// Returns only `fields` of the file at `path`, or of `directory` itself if `path` is empty.
///
/// Since Linux 6.13, a query of the modification time makes the next write update the inode. Before
/// each group of the log, that would add a disk request to its sync.
fn get_status(directory: impl AsFd, path: &Path, fields: StatxFlags) -> io::Result<Statx> {
    Ok(statx(directory, path, AtFlags::EMPTY_PATH, fields)?)
}

/// Refuses a file on a device whose sectors span several blocks. Writing one block would rewrite its
/// synced neighbors, which a power loss could then tear.
fn check_sector_size(file: &fs::File) -> io::Result<()> {
    // The field is 0 before Linux 6.1, and on a file system without direct I/O.
    let status = get_status(file, Path::new(""), StatxFlags::DIOALIGN)?;
    let sector_bytes = status.stx_dio_offset_align as usize;
    if sector_bytes <= BLOCK_SIZE_BYTES {
        return Ok(());
    }
    let message = format!(
        "the file system has sectors of {sector_bytes} bytes, and the log needs at most \
         {BLOCK_SIZE_BYTES}"
    );
    Err(io::Error::new(io::ErrorKind::Unsupported, message))
}

#[derive(Debug)]
struct OsFile {
    file: Arc<fs::File>,
    page_cache: PageCacheReader,
}

impl OsFile {
    fn write_back(&self, offset: u64, length: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
        // SAFETY: The call takes no pointers, and `self.file` keeps the descriptor open.
        match unsafe {
            libc::sync_file_range(self.file.as_raw_fd(), offset as _, length as _, flags)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl File for OsFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn try_read_cached_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
        Ok(read_or_record_miss(&self.file, buffer, offset, |buffer| {
            self.page_cache.try_read_at(&self.file, buffer, offset)
        }))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(get_status(&*self.file, Path::new(""), StatxFlags::SIZE)?.stx_size)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn shrink(&self, length: u64) -> io::Result<()> {
        let step_bytes = 8 * BULK_REQUEST_BYTES;
        let lengths = (0..self.get_length()?.saturating_sub(length) as usize).step_by(step_bytes);
        lengths
            .rev()
            .try_for_each(|excess| run_bulk_request(|| self.set_length(length + excess as u64)))
    }

    fn allocate(&self, length: u64) -> io::Result<()> {
        match rustix::fs::fallocate(&self.file, FallocateFlags::empty(), 0, length) {
            Err(Errno::OPNOTSUPP) => self.set_length(length.max(self.get_length()?)),
            result => Ok(result?),
        }
    }

    fn advise(&self, advice: Advice, offset: u64, length: u64) -> io::Result<()> {
        let advice = match advice {
            Advice::RandomAccess => rustix::fs::Advice::Random,
            Advice::WillNeed => rustix::fs::Advice::WillNeed,
            Advice::DontNeed => rustix::fs::Advice::DontNeed,
            Advice::WriteBack => return run_bulk_request(|| self.write_back(offset, length)),
        };
        Ok(rustix::fs::fadvise(
            &self.file,
            offset,
            NonZeroU64::new(length),
            advice,
        )?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lock_excludes_a_holder_of_the_directory_or_of_the_lock_file() {
        let directory = tempfile::tempdir().unwrap();
        let lock_path = directory.path().join(LOCK_FILE_NAME);
        let assert_locked = || {
            let error = OsFileSystem.lock_directory(directory.path()).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
        };
        let lock = OsFileSystem.lock_directory(directory.path()).unwrap();
        fs::remove_file(&lock_path).unwrap();
        assert_locked();
        drop(lock);

        // Another host of a network file system is visible only through the lock file.
        let remote_lock = fs::File::create(&lock_path).unwrap();
        remote_lock.lock().unwrap();
        assert_locked();
        drop(remote_lock);
        OsFileSystem.lock_directory(directory.path()).unwrap();
    }

    #[test]
    fn file_system_without_free_inodes_has_no_available_bytes() {
        let mut statistics = rustix::fs::statvfs(".").unwrap();
        (statistics.f_bavail, statistics.f_frsize) = (1, 4096);
        for (total_count, free_count, expected_bytes) in
            [(200, 100, 4096), (200, 3, 0), (0, 0, 4096)]
        {
            (statistics.f_files, statistics.f_favail) = (total_count, free_count);
            assert_eq!(compute_available_bytes(&statistics), expected_bytes);
        }
    }
}
