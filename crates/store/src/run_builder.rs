//! Writes a run from entries and whole files that arrive in key order.

use std::sync::Arc;

use waybill_sstable::{KeyPrefix, SstableBuilder};

use crate::Result;
use crate::directory::{Directory, FileGuard, TableFile};
use crate::manifest::{FileRecord, RunRecord};
use crate::merge::MergeEntry;
use crate::range_tombstones::RangeTombstones;
use crate::run::Run;

struct FileBuilder {
    sstable: SstableBuilder,
    max_version: u64,
    guard: FileGuard,
}

impl FileBuilder {
    fn create(directory: &Directory, key_prefix: KeyPrefix) -> Result<Self> {
        let guard = directory.create_guard(directory.allocate_number());
        let path = directory.get_file_path(guard.number);
        Ok(Self {
            sstable: SstableBuilder::create(&directory.file_system, &path, key_prefix)?,
            max_version: 0,
            guard,
        })
    }

    fn finish(self, directory: &Directory) -> Result<Arc<TableFile>> {
        let record = FileRecord {
            number: self.guard.number,
            max_version: self.max_version,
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
    record: RunRecord,
    files: Vec<Arc<TableFile>>,
    open_file: Option<FileBuilder>,
    written_bytes: u64,
}

impl<'a> RunBuilder<'a> {
    pub fn new(directory: &'a Directory, key_prefix: KeyPrefix, file_bytes: u64) -> Self {
        let id = directory.allocate_number();
        Self {
            directory,
            key_prefix,
            file_bytes,
            record: RunRecord {
                id,
                origin: id,
                ..RunRecord::default()
            },
            files: Vec::new(),
            open_file: None,
            written_bytes: 0,
        }
    }

    /// Continues after the last file of `run`, the output of an unfinished merge.
    pub fn resume(&mut self, run: &Run) {
        self.record = RunRecord::clone(&run.record);
        self.files = run.files.clone();
    }

    pub fn set_origin(&mut self, origin: u64) {
        self.record.origin = origin;
    }

    /// Returns the total length of the files that this builder has finished.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn add_entry(&mut self, entry: MergeEntry<'_>) -> Result<()> {
        let file = match &mut self.open_file {
            Some(file) => file,
            none => none.insert(FileBuilder::create(self.directory, self.key_prefix)?),
        };
        file.sstable.add(entry.key, entry.version, entry.value)?;
        file.max_version = file.max_version.max(entry.version);
        if file.sstable.get_length() >= self.file_bytes {
            self.finish_file()?;
        }
        Ok(())
    }

    /// Adds a file of another run without rewriting it.
    pub fn add_file(&mut self, file: &Arc<TableFile>) -> Result<()> {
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
            range_tombstones.insert(&fragment.from, &fragment.before, 0);
        }
        let range_tombstone_file = self.write_range_tombstones(&range_tombstones)?;
        let get_record = |file: &Arc<TableFile>| file.record.clone();
        let record = RunRecord {
            merge_input_count,
            files: self.files.iter().map(get_record).collect(),
            range_tombstone_file: range_tombstone_file.as_ref().map(get_record),
            ..self.record
        };
        let run = Run {
            record: Arc::new(record),
            files: self.files,
            range_tombstone_file,
            range_tombstones,
        };
        Ok((Arc::new(run), self.written_bytes))
    }

    fn finish_file(&mut self) -> Result<()> {
        if let Some(builder) = self.open_file.take() {
            let file = builder.finish(self.directory)?;
            // Otherwise the first reads after the installation would all miss the cache.
            file.sstable.warm()?;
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
        let mut builder = FileBuilder::create(self.directory, KeyPrefix::None)?;
        for fragment in range_tombstones.iter() {
            builder
                .sstable
                .add(&fragment.from, 0, Some(&fragment.before))?;
        }
        let file = builder.finish(self.directory)?;
        self.written_bytes += file.get_length();
        Ok(Some(file))
    }
}
