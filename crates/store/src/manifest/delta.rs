//! The manifest of a store with many files, as its difference from an earlier one: the **base**.
//!
//! Invariant: the base is replaced only while the durable manifest is a whole one.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waybill_vfs::{FileSystem, SealedFormat, StorageError, read_whole_file, replace_file};

use super::{FileRecord, MANIFEST_NAME, Manifest, RunRecord};
use crate::Result;

pub(crate) const BASE_NAME: &str = "manifest.base";

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBMDELTA",
    version: 1,
};
/// A delta lists at most this fraction of the base's file count anew, plus a constant.
const MAX_NEW_FILE_DIVISOR: usize = 64;

#[derive(Serialize, Deserialize)]
struct Delta {
    /// The last bytes of the base, which are its checksum.
    base_checksum: [u8; 8],
    /// Its runs have no `files`.
    manifest: Manifest,
    /// The files of each run of `manifest`.
    file_lists: Vec<Vec<FileSpan>>,
}

#[derive(Serialize, Deserialize)]
enum FileSpan {
    /// A range of the base's [`Manifest::iter_files`].
    Base {
        start: usize,
        end: usize,
    },
    New(Arc<FileRecord>),
}

/// The files of the durable base.
pub(crate) struct ManifestBase {
    checksum: [u8; 8],
    files: Vec<Arc<FileRecord>>,
    index_by_number: HashMap<u64, usize>,
}

impl ManifestBase {
    /// Makes `manifest` the base. `bytes`, its whole encoding, must be the durable manifest.
    pub fn write(
        file_system: &dyn FileSystem,
        directory: &Path,
        manifest: &Manifest,
        bytes: &[u8],
    ) -> Result<Self> {
        replace_file(file_system, &directory.join(BASE_NAME), bytes)?;
        let files = Vec::from_iter(manifest.iter_files().cloned());
        Ok(Self {
            checksum: *bytes.last_chunk().expect("a sealed file has a checksum"),
            index_by_number: files.iter().map(|file| file.number).zip(0..).collect(),
            files,
        })
    }

    /// Returns the sealed delta of `manifest`, or `None` if too many of its files are not in the
    /// base. `free_file_count` of those are always accepted.
    pub fn encode_delta(&self, manifest: &Manifest, free_file_count: usize) -> Option<Vec<u8>> {
        let mut delta = Delta {
            base_checksum: self.checksum,
            manifest: manifest.clone(),
            file_lists: Vec::new(),
        };
        for run in iter_runs_mut(&mut delta.manifest) {
            let files = std::mem::take(&mut run.files);
            delta.file_lists.push(self.list_spans(files));
        }
        let spans = delta.file_lists.iter().flatten();
        let new_count = (spans.filter(|span| matches!(span, FileSpan::New(_)))).count();
        (new_count <= free_file_count + self.files.len() / MAX_NEW_FILE_DIVISOR)
            .then(|| FORMAT.seal(&postcard::to_stdvec(&delta).expect("a delta is serializable")))
    }

    fn list_spans(&self, files: Vec<Arc<FileRecord>>) -> Vec<FileSpan> {
        let mut spans = Vec::new();
        for file in files {
            let is_at =
                |index: usize| (self.files.get(index)).is_some_and(|base| Arc::ptr_eq(base, &file));
            if let Some(FileSpan::Base { end, .. }) = spans.last_mut()
                && is_at(*end)
            {
                *end += 1;
                continue;
            }
            spans.push(match self.index_by_number.get(&file.number) {
                Some(&start) if is_at(start) => FileSpan::Base {
                    start,
                    end: start + 1,
                },
                _ => FileSpan::New(file),
            });
        }
        spans
    }
}

fn iter_runs_mut(manifest: &mut Manifest) -> impl Iterator<Item = &mut RunRecord> {
    let tables = manifest.tables.values_mut();
    tables.flat_map(|table| table.runs.iter_mut().map(Arc::make_mut))
}

/// Returns the manifest in `directory`, and whether it is a delta. A missing file is corruption.
pub(crate) fn read_manifest(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<(Manifest, bool)> {
    let read_file = |path: &Path| {
        let bytes = read_whole_file(file_system, path)?;
        bytes.ok_or_else(|| StorageError::corrupt(path, 0, "the manifest is missing"))
    };
    let (path, base_path) = (directory.join(MANIFEST_NAME), directory.join(BASE_NAME));
    let bytes = read_file(&path)?;
    if !bytes.starts_with(&FORMAT.magic) {
        return Ok((Manifest::decode(&bytes, &path)?, false));
    }
    let create_error =
        |problem: &str| StorageError::corrupt(&path, 0, format!("invalid manifest: {problem}"));
    let mut delta: Delta = postcard::from_bytes(FORMAT.unseal(&bytes, &path)?)
        .map_err(|error| create_error(&error.to_string()))?;
    let base_bytes = read_file(&base_path)?;
    let base = Manifest::decode(&base_bytes, &base_path)?;
    if !base_bytes.ends_with(&delta.base_checksum) {
        let reason = "it is not the base of the manifest";
        return Err(StorageError::corrupt(&base_path, 0, reason));
    }
    // A file can be taken only once, which bounds the memory.
    let mut base_files = Vec::from_iter(base.iter_files().cloned().map(Some));
    let mut file_lists = delta.file_lists.into_iter();
    for run in iter_runs_mut(&mut delta.manifest) {
        for span in (file_lists.next()).ok_or_else(|| create_error("a run has no file list"))? {
            let files: Option<Vec<_>> = match span {
                FileSpan::Base { start, end } => (base_files.get_mut(start..end))
                    .and_then(|files| files.iter_mut().map(Option::take).collect()),
                FileSpan::New(file) => Some(vec![file]),
            };
            run.files
                .extend(files.ok_or_else(|| create_error("the base lacks a listed file"))?);
        }
    }
    Ok((delta.manifest, true))
}
