//! Writes a run from entries and whole files that arrive in key order.

use std::sync::Arc;

use waybill_entry::EntryValue;
use waybill_sstable::{Codes, KeyPrefix, SstableBuilder, SymbolTable};

use crate::Result;
use crate::key::get_suffix;
use crate::manifest::{FileRecord, RunRecord};
use crate::range_tombstones::RangeTombstones;
use crate::read::layer_iterator::IteratorEntry;
use crate::run::Run;
use crate::run::directory::{Directory, FileGuard, TableFile};

/// The approximate size of a stored entry besides its key and value.
const ENTRY_OVERHEAD_BYTES: usize = 12;
/// Bounds the key hashes that the builder of a file holds for its filter.
pub(crate) const MAX_FILE_ENTRY_COUNT: u64 = 2 << 20;

struct FileBuilder {
    sstable: SstableBuilder,
    max_version: u64,
    operand_count: u64,
    entry_count: u64,
    guard: FileGuard,
}

impl FileBuilder {
    fn create(directory: &Directory, key_prefix: KeyPrefix, expected_length: u64) -> Result<Self> {
        let (sstable, guard) = directory.create_file(key_prefix, expected_length)?;
        Ok(Self {
            sstable,
            max_version: 0,
            operand_count: 0,
            entry_count: 0,
            guard,
        })
    }

    fn finish(self, directory: &Directory) -> Result<Arc<TableFile>> {
        let record = FileRecord {
            number: self.guard.number,
            max_version: self.max_version,
            operand_count: self.operand_count,
            info: self.sstable.finish()?,
        };
        directory.open_file(Arc::new(record), self.guard)
    }
}

/// Dropping a builder discards the files that it created.
pub(crate) struct RunBuilder<'a> {
    directory: &'a Directory,
    key_prefix: KeyPrefix,
    file_bytes: u64,
    /// An estimate of what the builder will write, for choosing spare files.
    expected_bytes: u64,
    record: RunRecord,
    files: Vec<Arc<TableFile>>,
    open_file: Option<FileBuilder>,
    written_bytes: u64,
    is_cold: bool,
    /// Whether the index and the filter of each new file stay on the disk.
    pub skips_loading: bool,
    /// Suggested to each new file.
    symbols: Option<SymbolTable>,
}

impl<'a> RunBuilder<'a> {
    pub fn new(
        directory: &'a Directory,
        key_prefix: KeyPrefix,
        file_bytes: u64,
        expected_bytes: u64,
    ) -> Self {
        let id = directory.allocate_number();
        Self {
            directory,
            key_prefix,
            file_bytes,
            expected_bytes,
            record: RunRecord {
                id,
                origin: id,
                ..RunRecord::default()
            },
            files: Vec::new(),
            open_file: None,
            written_bytes: 0,
            is_cold: false,
            skips_loading: false,
            symbols: None,
        }
    }

    /// Continues after the last file of `run`, the output of an unfinished merge.
    pub fn resume(&mut self, run: &Run) {
        self.record = RunRecord::clone(&run.record);
        self.files = run.files.clone();
    }

    /// Prefers the symbols of the first of `runs` that has any, so that merges can copy its codes.
    pub fn inherit_symbols<'b>(&mut self, runs: impl IntoIterator<Item = &'b Arc<Run>>) {
        let find_symbols = |run: &'b Arc<Run>| run.files.last()?.sstable.get_symbol_table();
        self.symbols = runs.into_iter().find_map(find_symbols).cloned();
    }

    pub fn set_min_version(&mut self, min_version: u64) {
        self.record.min_version = min_version;
    }

    /// States that a write with `version` goes into the run.
    pub fn lower_min_version(&mut self, version: u64) {
        self.record.min_version = self.record.min_version.min(version);
    }

    /// Sets [`RunRecord::expiry_lsn`] and [`RunRecord::purged_lsn`].
    pub fn set_expiry_lsns(&mut self, expiry_lsn: u64, purged_lsn: u64) {
        (self.record.expiry_lsn, self.record.purged_lsn) = (expiry_lsn, purged_lsn);
    }

    pub fn set_origin(&mut self, origin: u64) {
        self.record.origin = origin;
    }

    /// Makes the data of each new file leave the page cache once the file is finished.
    pub fn set_cold(&mut self) {
        self.is_cold = true;
    }

    /// Returns the length at which a file is finished.
    pub fn get_file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// Returns a builder with the same settings, whose run [`Self::add_part`] takes.
    pub fn create_part(&self) -> Self {
        let mut part = Self::new(
            self.directory,
            self.key_prefix,
            self.file_bytes,
            self.file_bytes,
        );
        (part.is_cold, part.symbols) = (self.is_cold, self.symbols.clone());
        part.skips_loading = self.skips_loading;
        part.set_min_version(u64::MAX);
        part
    }

    /// Appends the files of `part`, for which its builder has written `written_bytes`.
    pub fn add_part(&mut self, part: &Run, written_bytes: u64) -> Result<()> {
        self.lower_min_version(part.record.min_version);
        self.written_bytes += written_bytes;
        (part.files.iter()).try_for_each(|file| self.add_file(part, file))
    }

    /// Returns the total length of the files that this builder has finished.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Adds `entry`, for whose value `codes` stand.
    pub fn add_entry(&mut self, entry: IteratorEntry<'_>, codes: Option<Codes<'_>>) -> Result<()> {
        let file = match &mut self.open_file {
            Some(file) => file,
            none => {
                let expected_length = self
                    .expected_bytes
                    .saturating_sub(self.written_bytes)
                    .min(self.file_bytes);
                let mut file =
                    FileBuilder::create(self.directory, self.key_prefix, expected_length)?;
                if let Some(symbols) = &self.symbols {
                    file.sstable.suggest_symbols(symbols);
                }
                none.insert(file)
            }
        };
        (file.sstable).add_with_codes(entry.key, entry.version, entry.value, codes)?;
        file.max_version = file.max_version.max(entry.version);
        file.operand_count += u64::from(entry.value.is_operand());
        if let Some(suffix) = get_suffix(self.key_prefix, entry.key) {
            self.record.include_suffix(suffix);
        }
        let entry_bytes = entry.key.len()
            + entry.value.into_bytes().map_or(0, <[u8]>::len)
            + ENTRY_OVERHEAD_BYTES;
        self.record.key_sample.add(entry.key, entry_bytes as u64);
        file.entry_count += 1;
        if file.sstable.get_length() >= self.file_bytes || file.entry_count == MAX_FILE_ENTRY_COUNT
        {
            self.finish_file()?;
        }
        Ok(())
    }

    /// Adds a file of `source` without rewriting it.
    pub fn add_file(&mut self, source: &Run, file: &Arc<TableFile>) -> Result<()> {
        let (first_key, last_key) = (file.get_first_key(), file.get_last_key());
        self.record
            .key_sample
            .add_range(&source.record.key_sample, first_key, last_key);
        self.record.include_suffix(&source.record.max_suffix);
        self.finish_file()?;
        self.files.push(file.clone());
        Ok(())
    }

    /// Returns the run and the number of bytes written for it. The run has the union of
    /// `range_tombstone_sets`.
    pub fn finish<'b>(
        mut self,
        range_tombstone_sets: impl IntoIterator<Item = &'b RangeTombstones>,
        merge_input_count: usize,
    ) -> Result<(Arc<Run>, u64)> {
        self.finish_file()?;
        let mut range_tombstones = RangeTombstones::default();
        let sets = range_tombstone_sets.into_iter();
        for fragment in sets.flat_map(RangeTombstones::iter) {
            range_tombstones.insert(&fragment.from, &fragment.before);
        }
        let range_tombstone_file = self.write_range_tombstones(&range_tombstones)?;
        self.record.merge_input_count = merge_input_count;
        let run = Run::new(
            self.record,
            self.files,
            range_tombstone_file,
            range_tombstones,
        );
        Ok((run, self.written_bytes))
    }

    fn finish_file(&mut self) -> Result<()> {
        if let Some(builder) = self.open_file.take() {
            let file = builder.finish(self.directory)?;
            // Otherwise the first reads after the installation would all miss the cache.
            if !self.skips_loading {
                file.sstable.load_index_and_filter()?;
            }
            if self.is_cold {
                file.sstable.evict_data_pages();
            }
            if let Some(symbols) = file.sstable.get_symbol_table() {
                self.symbols = Some(symbols.clone());
            }
            self.written_bytes += file.get_length();
            self.files.push(file);
        }
        Ok(())
    }

    fn write_range_tombstones(
        &mut self,
        range_tombstones: &RangeTombstones,
    ) -> Result<Option<Arc<TableFile>>> {
        if range_tombstones.is_empty() {
            return Ok(None);
        }
        let mut builder = FileBuilder::create(self.directory, KeyPrefix::None, 0)?;
        for fragment in range_tombstones.iter() {
            builder
                .sstable
                .add(&fragment.from, 0, EntryValue::Put(&fragment.before))?;
        }
        let file = builder.finish(self.directory)?;
        self.written_bytes += file.get_length();
        Ok(Some(file))
    }
}
