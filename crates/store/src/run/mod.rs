//! A run: sorted files with disjoint key ranges, and range tombstones that hide older layers.

pub(crate) mod builder;
pub(crate) mod cursor;
pub(crate) mod directory;
pub(crate) mod key_sample;
mod spare_files;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use waybill_sstable::{ReadError, StoredValue, ValueValidator};
use waybill_vfs::StorageError;

use crate::key::{AbbreviatedKey, LookupKey, abbreviate_key};
use crate::manifest::{FileRecord, RunRecord};
use crate::range_tombstones::RangeTombstones;
use crate::run::directory::{Directory, TableFile};
use crate::{IoMode, Result};

/// Sums over the files of a run.
#[derive(Default)]
pub(crate) struct RunTotals {
    /// Includes the file of the range tombstones.
    pub length: u64,
    /// The part of `length` that indexes and filters take.
    pub index_bytes: u64,
    pub entry_count: u64,
    pub tombstone_count: u64,
    pub operand_count: u64,
    pub max_version: u64,
}

pub(crate) struct Run {
    pub record: Arc<RunRecord>,
    /// Parallel to `record.files`.
    pub files: Vec<Arc<TableFile>>,
    /// The abbreviations of the first and the last key of each file.
    file_abbreviations: Box<[(u128, u128)]>,
    max_suffix_abbreviation: u128,
    has_start_key: bool,
    pub range_tombstone_file: Option<Arc<TableFile>>,
    pub range_tombstones: RangeTombstones,
    pub totals: RunTotals,
    /// For the id of a newer run, the keys of `record.key_sample` that it overwrites or deletes.
    pub shadow_masks: Mutex<BTreeMap<u64, u64>>,
    /// The version and the weight of each key of `record.key_sample`, if the table has had an expiry.
    pub version_sample: OnceLock<Vec<(u64, u64)>>,
    /// The cold scans that have read both this run and a newer one.
    pub surplus_read_count: AtomicU64,
    /// Whether a [`Boundary`](crate::Boundary) holds this run.
    pub is_boundary: AtomicBool,
}

impl Run {
    /// Replaces the file lists of `record` with the given files, and bounds its key sample.
    pub fn new(
        mut record: RunRecord,
        files: Vec<Arc<TableFile>>,
        range_tombstone_file: Option<Arc<TableFile>>,
        range_tombstones: RangeTombstones,
    ) -> Arc<Self> {
        record.key_sample.limit_key_bytes();
        record.files = files.iter().map(|file| file.record.clone()).collect();
        record.range_tombstone_file = range_tombstone_file
            .as_ref()
            .map(|file| file.record.clone());
        let mut totals = RunTotals {
            length: range_tombstone_file
                .as_ref()
                .map_or(0, |file| file.get_length()),
            index_bytes: (files.iter().map(|file| file.sstable.get_index_bytes())).sum(),
            ..RunTotals::default()
        };
        for file in &record.files {
            totals.length += file.info.length;
            totals.entry_count += file.info.entry_count;
            totals.tombstone_count += file.info.tombstone_count;
            totals.operand_count += file.operand_count;
            totals.max_version = totals.max_version.max(file.max_version);
        }
        let abbreviate_range = |file: &Arc<TableFile>| {
            (
                abbreviate_key(file.get_first_key()),
                abbreviate_key(file.get_last_key()),
            )
        };
        Arc::new(Self {
            file_abbreviations: files.iter().map(abbreviate_range).collect(),
            max_suffix_abbreviation: abbreviate_key(&record.max_suffix),
            has_start_key: record.start_key.is_some(),
            record: Arc::new(record),
            files,
            range_tombstone_file,
            range_tombstones,
            totals,
            shadow_masks: Mutex::default(),
            version_sample: OnceLock::new(),
            surplus_read_count: AtomicU64::new(0),
            is_boundary: AtomicBool::new(false),
        })
    }

    pub fn open(
        directory: &Directory,
        record: &RunRecord,
        validator: Option<&Arc<dyn ValueValidator>>,
        known_damage: &BTreeMap<u64, StorageError>,
    ) -> Result<Arc<Self>> {
        let open_file = |file: &Arc<FileRecord>, validator| {
            directory.open_listed_file(file.clone(), validator, known_damage.get(&file.number))
        };
        let files = record
            .files
            .iter()
            .map(|file| open_file(file, validator.cloned()));
        let files = files.collect::<Result<_>>()?;
        let tombstone_file = record
            .range_tombstone_file
            .as_ref()
            .map(|file| open_file(file, None));
        let tombstone_file = tombstone_file.transpose()?;
        let tombstones = match &tombstone_file {
            Some(file) => {
                read_range_tombstones(directory, file).map_err(ReadError::into_storage_error)?
            }
            None => RangeTombstones::default(),
        };
        Ok(Self::new(record.clone(), files, tombstone_file, tombstones))
    }

    /// Returns whether this is the output or an input of an unfinished merge.
    pub fn is_merging(&self) -> bool {
        self.record.merge_input_count > 0 || self.record.start_key.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
            && self.range_tombstones.is_empty()
            && self.record.expiry_lsn == 0
            && !self.is_boundary.load(SeqCst)
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<TableFile>> {
        self.files.iter().chain(&self.range_tombstone_file)
    }

    /// Returns whether an unfinished merge has taken over `key`.
    #[inline]
    pub fn is_trimmed(&self, key: &[u8]) -> bool {
        self.has_start_key
            && (self.record.start_key.as_deref()).is_some_and(|start_key| key < start_key)
    }

    /// Returns [`RunRecord::expiry_lsn`], or 0 if the output of an unfinished merge has it for `key`.
    #[inline]
    pub fn get_expiry_lsn(&self, key: &[u8]) -> u64 {
        match self.is_trimmed(key) {
            true => 0,
            false => self.record.expiry_lsn,
        }
    }

    /// Returns `record.max_suffix`.
    #[inline]
    pub fn get_max_suffix(&self) -> AbbreviatedKey<'_> {
        AbbreviatedKey {
            abbreviation: self.max_suffix_abbreviation,
            bytes: &self.record.max_suffix,
        }
    }

    /// Returns the index of the first file that ends at or after `key`.
    #[inline]
    pub fn find_file_index(&self, key: AbbreviatedKey<'_>) -> usize {
        let abbreviations = &self.file_abbreviations[..];
        let index = abbreviations
            .partition_point(|&(_, last_abbreviation)| last_abbreviation < key.abbreviation);
        match abbreviations.get(index) {
            Some(&(_, last_abbreviation)) if last_abbreviation == key.abbreviation => {
                index + self.files[index..].partition_point(|file| file.get_last_key() < key.bytes)
            }
            _ => index,
        }
    }

    /// Returns the first file whose key range intersects `first_key..=last_key`.
    pub fn find_file(&self, first_key: &[u8], last_key: &[u8]) -> Option<&Arc<TableFile>> {
        let file = self
            .files
            .get(self.find_file_index(AbbreviatedKey::new(first_key)))?;
        (file.get_first_key() <= last_key).then_some(file)
    }

    /// Returns the row or point tombstone of `key`.
    pub fn get(&self, key: &LookupKey, mode: IoMode) -> Result<Option<StoredValue>, ReadError> {
        match self.find_candidate_file(key) {
            Some(file) => file.sstable.get(&key.hashed, mode),
            None => Ok(None),
        }
    }

    /// Returns the only file that can have `key`.
    #[inline]
    pub fn find_candidate_file(&self, key: &LookupKey) -> Option<&Arc<TableFile>> {
        let exceeds_max_suffix = |suffix: AbbreviatedKey<'_>| {
            (suffix.compare(self.max_suffix_abbreviation, || &self.record.max_suffix)).is_gt()
        };
        if key.suffix.is_some_and(exceeds_max_suffix) || self.is_trimmed(key.abbreviated.bytes) {
            return None;
        }
        let index = self.find_file_index(key.abbreviated);
        let file = self.files.get(index)?;
        let ordering =
            (key.abbreviated).compare(self.file_abbreviations[index].0, || file.get_first_key());
        ordering.is_ge().then_some(file)
    }

    /// Returns a file such that no other one has a key with `prefix`, if there is such a file.
    #[inline]
    pub fn find_only_file(&self, prefix: AbbreviatedKey<'_>) -> Option<&Arc<TableFile>> {
        let last_index = self.files.len().checked_sub(1)?;
        if last_index == 0 {
            return self.files.first();
        }
        let index = self.find_file_index(prefix).min(last_index);
        let file = &self.files[index];
        (index == last_index || !file.get_last_key().starts_with(prefix.bytes)).then_some(file)
    }

    /// Returns this run without its rows below `start_key`, releasing the files that only have such
    /// rows.
    pub fn trim_start(&self, start_key: &[u8]) -> Arc<Self> {
        let record = RunRecord {
            start_key: Some(start_key.to_vec()),
            ..RunRecord::clone(&self.record)
        };
        let files = self.files[self.find_file_index(AbbreviatedKey::new(start_key))..].to_vec();
        let tombstone_file = self.range_tombstone_file.clone();
        let run = Self::new(record, files, tombstone_file, self.range_tombstones.clone());
        // The key sample is unchanged, and so are the estimates that rest on it.
        (run.shadow_masks.lock()).clone_from(&self.shadow_masks.lock());
        if let Some(versions) = self.version_sample.get() {
            run.version_sample.get_or_init(|| versions.clone());
        }
        run
    }
}

fn read_range_tombstones(
    directory: &Directory,
    file: &TableFile,
) -> Result<RangeTombstones, ReadError> {
    let mut range_tombstones = RangeTombstones::default();
    let mut cursor = file.sstable.scan_sequentially(Bound::Unbounded)?;
    while let Some((from, _, before)) = cursor.get_entry() {
        let before = before.into_bytes().ok_or_else(|| {
            let path = directory.get_file_path(file.record.number);
            ReadError::Storage(StorageError::corrupt(&path, 0, "range without an end"))
        })?;
        range_tombstones.insert(from, before);
        cursor.advance()?;
    }
    Ok(range_tombstones)
}
