//! Ends a closed database's access to the paths that its successor reuses.
//!
//! Readers and snapshots can hold parts of a database long after a re-seed has replaced it. Those
//! parts open and remove files by path, and the paths then name files of the new database.

use std::any::Any;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::RwLock;
use waybill_vfs::{File, FileSystem, OpenMode, SharedFileSystem};

#[derive(Debug)]
pub(crate) struct RevocableFileSystem(RwLock<Option<SharedFileSystem>>);

impl RevocableFileSystem {
    pub fn new(inner: SharedFileSystem) -> Self {
        Self(RwLock::new(Some(inner)))
    }

    /// Waits for running path operations and fails all later ones. Open files remain usable.
    pub fn revoke(&self) {
        *self.0.write() = None;
    }

    fn forward<T>(&self, call: impl FnOnce(&dyn FileSystem) -> io::Result<T>) -> io::Result<T> {
        match &*self.0.read() {
            Some(inner) => call(&**inner),
            None => Err(io::Error::other("the database was closed")),
        }
    }
}

impl FileSystem for RevocableFileSystem {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn File>> {
        self.forward(|inner| inner.open(path, mode))
    }

    fn exists(&self, path: &Path) -> io::Result<bool> {
        self.forward(|inner| inner.exists(path))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.forward(|inner| inner.rename(from, to))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.forward(|inner| inner.remove_file(path))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.forward(|inner| inner.create_directory(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.forward(|inner| inner.remove_directory(path))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.forward(|inner| inner.list_directory(path))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.forward(|inner| inner.sync_directory(path))
    }

    fn lock_directory(&self, path: &Path) -> io::Result<Box<dyn Any + Send + Sync>> {
        self.forward(|inner| inner.lock_directory(path))
    }

    fn restrict_access(&self, directory: &Path, entry_names: &[&str]) -> io::Result<()> {
        self.forward(|inner| inner.restrict_access(directory, entry_names))
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.forward(|inner| inner.get_available_bytes(path))
    }

    fn get_file_identity(&self, path: &Path) -> io::Result<u128> {
        self.forward(|inner| inner.get_file_identity(path))
    }
}
