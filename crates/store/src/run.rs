//! A run: sorted files with disjoint key ranges, and range tombstones that hide older layers.

use std::ops::Bound;
use std::sync::Arc;

use waybill_sstable::{HashedKey, ReadError, StoredValue};
use waybill_vfs::StorageError;

use crate::directory::{Directory, TableFile};
use crate::manifest::{FileRecord, RunRecord};
use crate::range_tombstones::RangeTombstones;
use crate::{IoMode, Result};

pub(crate) struct Run {
    pub record: Arc<RunRecord>,
    /// Parallel to `record.files`.
    pub files: Vec<Arc<TableFile>>,
    pub range_tombstone_file: Option<Arc<TableFile>>,
    pub range_tombstones: RangeTombstones,
}

impl Run {
    pub fn open(directory: &Directory, record: Arc<RunRecord>) -> Result<Self> {
        let open_file = |file: &Arc<FileRecord>| {
            directory.open_file(file.clone(), directory.create_guard(file.number))
        };
        let files = record.files.iter().map(open_file).collect::<Result<_>>()?;
        let range_tombstone_file = record.range_tombstone_file.as_ref().map(open_file);
        let range_tombstone_file = range_tombstone_file.transpose()?;
        let range_tombstones = match &range_tombstone_file {
            Some(file) => {
                read_range_tombstones(directory, file).map_err(ReadError::into_storage_error)?
            }
            None => RangeTombstones::default(),
        };
        Ok(Self {
            record,
            files,
            range_tombstone_file,
            range_tombstones,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.range_tombstones.is_empty()
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<TableFile>> {
        self.files.iter().chain(&self.range_tombstone_file)
    }

    pub fn get_length(&self) -> u64 {
        self.iter_files().map(|file| file.get_length()).sum()
    }

    /// Returns the index of the first file that ends at or after `key`.
    pub fn find_file_index(&self, key: &[u8]) -> usize {
        self.files.partition_point(|file| file.get_last_key() < key)
    }

    /// Returns the first file whose key range intersects `first_key..=last_key`.
    pub fn find_file(&self, first_key: &[u8], last_key: &[u8]) -> Option<&Arc<TableFile>> {
        let file = self.files.get(self.find_file_index(first_key))?;
        (file.get_first_key() <= last_key).then_some(file)
    }

    /// Returns the row or point tombstone of `key`, whose hash is `hashed_key`.
    pub fn get(
        &self,
        key: &[u8],
        hashed_key: &HashedKey,
        mode: IoMode,
    ) -> Result<Option<StoredValue>, ReadError> {
        match self.find_file(key, key) {
            Some(file) if *key >= *self.record.start_key => file.sstable.get(hashed_key, mode),
            _ => Ok(None),
        }
    }

    /// Returns this run without its rows below `start_key`, releasing the files that only have such
    /// rows.
    pub fn trim_start(&self, start_key: &[u8]) -> Self {
        let file_index = self.find_file_index(start_key);
        let mut record = RunRecord::clone(&self.record);
        record.start_key = start_key.to_vec();
        record.files.drain(..file_index);
        Self {
            record: Arc::new(record),
            files: self.files[file_index..].to_vec(),
            range_tombstone_file: self.range_tombstone_file.clone(),
            range_tombstones: self.range_tombstones.clone(),
        }
    }
}

fn read_range_tombstones(
    directory: &Directory,
    file: &TableFile,
) -> Result<RangeTombstones, ReadError> {
    let mut range_tombstones = RangeTombstones::default();
    let mut cursor = file.sstable.scan_sequentially(Bound::Unbounded)?;
    while let Some((from, _, before)) = cursor.get_entry() {
        let before = before.ok_or_else(|| {
            let path = directory.get_file_path(file.record.number);
            ReadError::Storage(StorageError::corrupt(&path, 0, "range without an end"))
        })?;
        range_tombstones.insert(from, before, 0);
        cursor.advance()?;
    }
    Ok(range_tombstones)
}
