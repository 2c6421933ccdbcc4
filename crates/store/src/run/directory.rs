//! The sorted files in a store directory, and their lifetime.
//!
//! A file is referenced by a [`FileGuard`] from before its creation. Dropping the guard only queues
//! the file, so that no reader waits for a removal, and so that closing a store removes nothing.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use parking_lot::Mutex;
use waybill_sstable::{BlockCache, KeyPrefix, Sstable, SstableBuilder, ValueValidator};
use waybill_vfs::{IoContext, OpenMode, SharedFileSystem, StorageError};

use crate::Result;
use crate::manifest::FileRecord;
use crate::repair::damage::DamageRegistry;
use crate::run::builder::MAX_FILE_ENTRY_COUNT;
use crate::run::spare_files::SpareFiles;

/// Fewer files are opened without helper threads, and so deterministically.
const MIN_PARALLEL_FILE_COUNT: usize = 1024;
/// Each `open` of a cold file waits for its directory entry and its inode.
const READ_AHEAD_THREAD_COUNT: usize = 64;

pub(crate) fn format_file_name(number: u64) -> String {
    format!("{number:012}.sst")
}

pub(crate) fn parse_file_name(name: &str) -> Option<u64> {
    let number = name.strip_suffix(".sst")?.parse().ok()?;
    (format_file_name(number) == name).then_some(number)
}

struct ObsoleteFile {
    number: u64,
    /// Closing a file evicts its cached blocks, which is also work for a background step.
    sstable: Option<Arc<Sstable>>,
}

pub(crate) struct FileGuard {
    pub number: u64,
    sstable: Option<Arc<Sstable>>,
    obsolete_files: Arc<Mutex<Vec<ObsoleteFile>>>,
}

impl Drop for FileGuard {
    fn drop(&mut self) {
        self.obsolete_files.lock().push(ObsoleteFile {
            number: self.number,
            sstable: self.sstable.take(),
        });
    }
}

/// An open sorted file.
pub(crate) struct TableFile {
    pub record: Arc<FileRecord>,
    pub sstable: Arc<Sstable>,
    _guard: FileGuard,
}

impl TableFile {
    pub fn get_first_key(&self) -> &[u8] {
        &self.record.info.first_key
    }

    pub fn get_last_key(&self) -> &[u8] {
        &self.record.info.last_key
    }

    pub fn get_length(&self) -> u64 {
        self.record.info.length
    }

    /// Returns whether the file should be combined with others. One with many entries is not, even
    /// below `min_length`, because the result could not be much longer.
    pub fn is_small(&self, min_length: u64) -> bool {
        self.get_length() < min_length && self.record.info.entry_count < MAX_FILE_ENTRY_COUNT / 4
    }
}

pub(crate) struct Directory {
    pub file_system: SharedFileSystem,
    pub path: PathBuf,
    pub cache: Arc<BlockCache>,
    pub damage: Arc<DamageRegistry>,
    next_number: AtomicU64,
    spares: Mutex<SpareFiles>,
    obsolete_files: Arc<Mutex<Vec<ObsoleteFile>>>,
}

impl Directory {
    pub fn new(
        file_system: SharedFileSystem,
        path: PathBuf,
        cache: Arc<BlockCache>,
        next_number: u64,
    ) -> Self {
        Self {
            file_system,
            damage: Arc::new(DamageRegistry::new(path.clone())),
            path,
            cache,
            next_number: AtomicU64::new(next_number),
            spares: Mutex::default(),
            obsolete_files: Arc::default(),
        }
    }

    /// Returns a new file number or run id.
    pub fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number.load(Ordering::Relaxed)
    }

    pub fn get_file_path(&self, number: u64) -> PathBuf {
        self.path.join(format_file_name(number))
    }

    pub fn create_guard(&self, number: u64) -> FileGuard {
        FileGuard {
            number,
            sstable: None,
            obsolete_files: self.obsolete_files.clone(),
        }
    }

    /// Begins a file of about `expected_length`, in the space of a spare if one fits.
    pub fn create_file(
        &self,
        key_prefix: KeyPrefix,
        expected_length: u64,
    ) -> Result<(SstableBuilder, FileGuard)> {
        let guard = self.create_guard(self.allocate_number());
        let path = self.get_file_path(guard.number);
        let spare_number = self.spares.lock().take_best_fit(expected_length);
        let mut mode = OpenMode::Create;
        if let Some(number) = spare_number {
            // Removes the spare if the rename fails.
            let spare_guard = self.create_guard(number);
            self.file_system
                .rename(&self.get_file_path(spare_guard.number), &path)
                .context("recycle", &path)?;
            mode = OpenMode::Write;
        }
        Ok((
            SstableBuilder::open(&self.file_system, &path, key_prefix, mode)?,
            guard,
        ))
    }

    /// Starts reading the footers of `files`, which are about to be opened.
    pub fn read_footers_ahead(&self, files: &[&Arc<FileRecord>]) {
        let read_ahead = |files: &[&Arc<FileRecord>]| {
            for file in files {
                let path = self.get_file_path(file.number);
                Sstable::read_footer_ahead(&self.file_system, &path, &file.info);
            }
        };
        if files.len() < MIN_PARALLEL_FILE_COUNT {
            return read_ahead(files);
        }
        thread::scope(|scope| {
            for files in files.chunks(files.len().div_ceil(READ_AHEAD_THREAD_COUNT)) {
                scope.spawn(move || read_ahead(files));
            }
        });
    }

    /// Opens a file that this process has written.
    pub fn open_file(&self, record: Arc<FileRecord>, guard: FileGuard) -> Result<Arc<TableFile>> {
        let path = self.get_file_path(record.number);
        let sstable = Sstable::open(&self.file_system, &path, record.info.clone(), &self.cache)?;
        Ok(self.add_file(record, guard, sstable))
    }

    /// Opens a file of the manifest. One with a damaged footer or with `known_damage` opens in any
    /// case. Any other missing, short or swapped file is an error: the directory may be a bad copy.
    pub fn open_listed_file(
        &self,
        record: Arc<FileRecord>,
        validator: Option<Arc<dyn ValueValidator>>,
        known_damage: Option<&StorageError>,
    ) -> Result<Arc<TableFile>> {
        let (file_system, path) = (&self.file_system, self.get_file_path(record.number));
        let result = Sstable::open(file_system, &path, record.info.clone(), &self.cache);
        let (sstable, damage) = match result {
            Err(error) if error.is_corruption() => {
                let info = record.info.clone();
                let sstable = Sstable::open_unreadable(file_system, &path, info, &self.cache);
                if known_damage.is_none() && !sstable.has_damaged_footer() {
                    return Err(error);
                }
                (sstable, Some(error))
            }
            result => (result?, known_damage.cloned()),
        };
        let guard = self.create_guard(record.number);
        let file = self.add_file(record, guard, sstable.with_value_validator(validator));
        if let Some(error) = damage {
            self.damage.record_error(&error);
        }
        Ok(file)
    }

    fn add_file(
        &self,
        record: Arc<FileRecord>,
        mut guard: FileGuard,
        sstable: Sstable,
    ) -> Arc<TableFile> {
        self.damage.add_file(record.number);
        Arc::new(TableFile {
            record,
            sstable: guard.sstable.insert(Arc::new(sstable)).clone(),
            _guard: guard,
        })
    }

    pub fn get_spare_bytes(&self) -> u64 {
        self.spares.lock().get_total_bytes()
    }

    /// Removes one spare if they exceed `budget_bytes`. Returns whether it did.
    pub fn remove_excess_spare(&self, budget_bytes: u64) -> Result<bool> {
        let Some(number) = self.spares.lock().take_excess(budget_bytes) else {
            return Ok(false);
        };
        // Dropping the guard queues the removal of what is left.
        let guard = self.create_guard(number);
        let path = self.get_file_path(guard.number);
        self.file_system
            .open(&path, OpenMode::Write)
            .and_then(|file| file.shrink(0))
            .context("truncate", &path)?;
        Ok(true)
    }

    /// Removes the files whose guard was dropped, or makes them spares if they have at least
    /// `min_spare_bytes`. Returns whether there were any.
    pub fn remove_obsolete_files(&self, min_spare_bytes: u64) -> Result<bool> {
        let mut files = std::mem::take(&mut *self.obsolete_files.lock());
        let has_files = !files.is_empty();
        while let Some(file) = files.last_mut() {
            // A new file must not get the sectors of a damaged one.
            if let Some(sstable) = file.sstable.take()
                && !self.damage.remove_file(&*self.file_system, file.number)
                && sstable.get_info().length >= min_spare_bytes
            {
                sstable.evict_obsolete_pages();
                self.spares
                    .lock()
                    .add(file.number, sstable.get_info().length);
                files.pop();
                continue;
            }
            let path = self.get_file_path(file.number);
            // A file whose creation failed does not exist.
            if let Err(error) = self.file_system.remove_file(&path)
                && error.kind() != ErrorKind::NotFound
            {
                self.obsolete_files.lock().extend(files);
                return Err(error).context("remove", &path);
            }
            files.pop();
        }
        Ok(has_files)
    }
}
