//! Reduces a decoded checkpoint to the rows of some tables that have some key prefixes. Those are
//! ascending, and none starts with another.

use std::collections::HashMap;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;

use waybill_sstable::{BlockCache, IoMode, ReadError, Sstable, SstableBuilder};
use waybill_vfs::SharedFileSystem;

use crate::manifest::{FileRecord, Manifest};
use crate::run::directory::parse_file_name;
use crate::state::DurableTables;
use crate::{Checkpoint, EntryValue, Result, TableId};

/// The result of [`Checkpoint::copy_file_rows`].
pub struct CopiedFile(FileRecord);

pub(crate) fn may_have_prefix(file: &FileRecord, prefix: &[u8]) -> bool {
    let (first_key, last_key) = (&file.info.first_key[..], &file.info.last_key[..]);
    first_key.starts_with(prefix) || (first_key..=last_key).contains(&prefix)
}

impl Checkpoint {
    /// Returns this checkpoint without the files that hold no key of `table_ids` with `prefixes`.
    pub fn select_rows(&self, table_ids: &[TableId], prefixes: &[Vec<u8>]) -> Self {
        let mut manifest = self.manifest.clone();
        for (id, table) in &mut manifest.tables {
            table.runs.retain(|_| table_ids.contains(id));
            for run in &mut table.runs {
                let files = &mut Arc::make_mut(run).files;
                files.retain(|file| prefixes.iter().any(|it| may_have_prefix(file, it)));
            }
        }
        self.replace_manifest(manifest)
    }

    /// Copies the entries with `prefixes`, or all range tombstones, of the file `name` from `source` into
    /// a new file in `directory`. It reads only their blocks, and those of the index that lead there.
    pub fn copy_file_rows(
        &self,
        name: &str,
        prefixes: &[Vec<u8>],
        source: &SharedFileSystem,
        file_system: &SharedFileSystem,
        directory: &Path,
    ) -> Result<CopiedFile> {
        let number = parse_file_name(name);
        let (tables, all_keys) = (self.manifest.tables.values(), &[Vec::new()][..]);
        let mut files = tables.flat_map(|table| {
            let runs = table.runs.iter();
            let files = runs.flat_map(|run| {
                let tombstones = (run.range_tombstone_file.iter()).map(|file| (file, all_keys));
                (run.files.iter().map(|file| (file, prefixes))).chain(tombstones)
            });
            files.map(|(file, prefixes)| (file, prefixes, table.options.key_prefix))
        });
        let (file, prefixes, key_prefix) = (files.find(|(file, ..)| Some(file.number) == number))
            .expect("the caller takes the name from this checkpoint");
        let path = directory.join(name);
        let sstable = Sstable::open(source, &path, file.info.clone(), &BlockCache::new(0))?;
        let (mut builder, mut operand_count) =
            (SstableBuilder::create(file_system, &path, key_prefix)?, 0);
        for prefix in prefixes.iter().filter(|it| may_have_prefix(file, it)) {
            let cursor = sstable.scan(Bound::Included(prefix), false, IoMode::Blocking);
            let mut cursor = cursor.map_err(ReadError::into_storage_error)?;
            while let Some((key, version, value)) =
                cursor.get_entry().filter(|it| it.0.starts_with(prefix))
            {
                operand_count += u64::from(matches!(value, EntryValue::Merge(_)));
                builder.add(key, version, value)?;
                cursor.advance().map_err(ReadError::into_storage_error)?;
            }
        }
        Ok(CopiedFile(FileRecord {
            info: builder.finish()?,
            operand_count,
            ..**file
        }))
    }

    /// Returns this checkpoint with `copies`, one of each of its files, in their place.
    pub fn replace_files(&self, copies: Vec<CopiedFile>) -> Self {
        let copies = copies.into_iter().map(|it| (it.0.number, Arc::new(it.0)));
        let copies: HashMap<_, _> = copies.collect();
        let mut manifest = self.manifest.clone();
        for run in (manifest.tables.values_mut()).flat_map(|table| &mut table.runs) {
            let run = Arc::make_mut(run);
            for file in run.files.iter_mut().chain(&mut run.range_tombstone_file) {
                *file = copies[&file.number].clone();
            }
            run.files.retain(|file| file.info.entry_count > 0);
        }
        self.replace_manifest(manifest)
    }

    fn replace_manifest(&self, manifest: Manifest) -> Self {
        Self {
            manifest,
            tables: DurableTables::new(),
            ..self.clone()
        }
    }
}
