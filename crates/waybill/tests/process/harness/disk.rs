//! The disk of a node in a temporary directory, and access to its files.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use waybill_faultfs::FaultFileSystem;

use super::report_skip;

/// The contents of files, by absolute path.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

pub struct Disk {
    /// Declared first, so that it is unmounted before the directory is removed.
    pub(super) device: waybill_testkit::Disk,
    directory: TempDir,
}

impl Disk {
    pub fn create_plain() -> Self {
        let directory = TempDir::new().unwrap();
        Self {
            device: waybill_testkit::Disk::create_plain(directory.path().join("root")).unwrap(),
            directory,
        }
    }

    /// Returns `None`, and reports the test as skipped, where FUSE is unavailable.
    pub fn mount_faulty() -> Option<Self> {
        let mut disk = Self::create_plain();
        disk.device.mount_faulty(1, report_skip).unwrap();
        disk.is_faulty().then_some(disk)
    }

    pub fn get_data_directory(&self) -> PathBuf {
        self.device.get_data_directory()
    }

    /// Returns a path for the node's standard error, which no fault affects.
    pub fn get_stderr_path(&self) -> PathBuf {
        self.directory.path().join("stderr")
    }

    pub fn is_faulty(&self) -> bool {
        self.device.get_file_system().is_some()
    }

    pub fn get_file_system(&self) -> &FaultFileSystem {
        self.device.get_file_system().expect("the disk is faulty")
    }

    pub fn replace_file_system(&mut self, file_system: FaultFileSystem) {
        assert!(self.is_faulty(), "a plain directory has no file system");
        self.device.remount(|_| file_system).unwrap();
    }

    /// Returns the sorted paths of the files in a subdirectory of the data directory whose names
    /// end with `suffix`.
    pub fn list_files(&self, subdirectory: &str, suffix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.get_data_directory().join(subdirectory));
        let mut paths: Vec<_> = (entries.into_iter().flatten())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_file() && path.to_str().unwrap().ends_with(suffix))
            .collect();
        paths.sort();
        paths
    }

    /// Returns the size of the files in `subdirectory`, which a running node may be removing.
    pub fn get_used_bytes(&self, subdirectory: &str) -> u64 {
        let paths = self.list_files(subdirectory, "");
        paths
            .iter()
            .flat_map(fs::metadata)
            .map(|metadata| metadata.len())
            .sum()
    }

    /// Reads the node file and all log and checkpoint files.
    pub fn read_files(&self) -> Files {
        let paths = self.list_data_files();
        paths
            .map(|path| (path.clone(), fs::read(path).unwrap()))
            .collect()
    }

    /// Undoes all changes since `files` were read.
    pub fn restore_files(&self, files: &Files) {
        for path in self
            .list_data_files()
            .filter(|path| !files.contains_key(path))
        {
            fs::remove_file(path).unwrap();
        }
        for (path, contents) in files {
            fs::write(path, contents).unwrap();
        }
    }

    /// Copies the files of a stopped node, as a backup would.
    pub fn copy_to_plain_disk(&self) -> Self {
        let copy = Self::create_plain();
        for (path, contents) in self.read_files() {
            let relative_path = path.strip_prefix(self.get_data_directory()).unwrap();
            let path = copy.get_data_directory().join(relative_path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, contents).unwrap();
        }
        copy
    }

    /// Copies the files of a stopped node so that it cannot recognize the copy, as a block-level
    /// snapshot would.
    pub fn take_snapshot(&self) -> Self {
        let snapshot = self.copy_to_plain_disk();
        snapshot.link_node_file(self);
        snapshot
    }

    /// Replaces the node file with a hard link to that of `source`, which keeps its file identity.
    pub fn link_node_file(&self, source: &Self) {
        let [source_path, path] = [source, self].map(|disk| disk.get_data_directory().join("node"));
        fs::remove_file(&path).unwrap();
        fs::hard_link(source_path, path).unwrap();
    }

    fn list_data_files(&self) -> impl Iterator<Item = PathBuf> {
        ["", "wal", "store"]
            .into_iter()
            .flat_map(|name| self.list_files(name, ""))
    }
}

pub fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(bytes, offset).unwrap();
}

/// Flips bit `offset % 8` of the byte at `offset`.
pub fn flip_bit(path: &Path, offset: u64) {
    let byte = fs::read(path).unwrap()[offset as usize];
    overwrite_bytes(path, offset, &[byte ^ (1 << (offset % 8))]);
}
