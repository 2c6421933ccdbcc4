//! The stored form of a checkpoint: a sealed file with a postcard-encoded [`Manifest`].
//!
//! It has the LSN, the engine's metadata, and each table's options and runs, with the length, checksum
//! and key range of every file. Seeds and backups always get a whole manifest, never a delta.

pub(crate) mod delta;
mod version_1;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waybill_sstable::SstableInfo;
use waybill_vfs::{SealedFormat, StorageError};

use crate::run::key_sample::KeySample;
use crate::{Result, TableId, TableOptions};

pub(crate) const MANIFEST_NAME: &str = "manifest";

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBMANFST",
    version: 3,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    pub lsn: u64,
    pub metadata: Vec<u8>,
    /// Exceeds every file number and run id in `tables`.
    pub next_number: u64,
    pub tables: BTreeMap<TableId, TableRecord>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TableRecord {
    pub options: TableOptions,
    /// The rows with a lower version have expired.
    pub expiry_lsn: u64,
    /// Newest first.
    pub runs: Vec<Arc<RunRecord>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RunRecord {
    pub id: u64,
    /// Shared by the runs that one staging spilled, and otherwise unique.
    pub origin: u64,
    /// Rows below this key are ignored: an unfinished merge has moved them to its output. The range
    /// tombstones stay in force until that merge ends.
    pub start_key: Option<Vec<u8>>,
    /// If not 0, this run is the output of an unfinished merge of that many following runs.
    pub merge_input_count: usize,
    /// In key order, with disjoint key ranges.
    pub files: Vec<Arc<FileRecord>>,
    /// A file that maps the start of each range tombstone to its end.
    pub range_tombstone_file: Option<Arc<FileRecord>>,
    pub key_sample: KeySample,
    /// No key has greater bytes after its complete prefix. If these bytes increase with time, as
    /// event ids do, lookups of new keys and scans of the newest keys skip the older runs.
    pub max_suffix: Vec<u8>,
    /// No write that went into the run, even an overwritten one, had a lower version.
    pub min_version: u64,
    /// The newer layers were written after the rows with a lower version had expired.
    pub expiry_lsn: u64,
    /// Few rows have a lower version, as after a purge of expired rows. It serves only for estimates.
    pub purged_lsn: u64,
}

impl RunRecord {
    /// Returns the version at which nearly all rows start.
    pub fn estimate_first_version(&self) -> u64 {
        self.min_version.max(self.purged_lsn)
    }

    pub fn include_suffix(&mut self, suffix: &[u8]) {
        if *suffix > *self.max_suffix {
            suffix.clone_into(&mut self.max_suffix);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct FileRecord {
    pub number: u64,
    pub max_version: u64,
    pub operand_count: u64,
    pub info: SstableInfo,
}

impl Manifest {
    /// Returns the bytes of the sealed file, in the current format version.
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.seal(&postcard::to_stdvec(self).expect("a manifest is serializable"))
    }

    /// Verifies and decodes a sealed file of any supported format version. `path` names it in errors.
    pub fn decode(bytes: &[u8], path: &Path) -> Result<Self> {
        let result = match FORMAT.unseal_any_version(bytes, path)? {
            (1, contents) => postcard::from_bytes::<version_1::Manifest>(contents).map(Self::from),
            (_, contents) => postcard::from_bytes(contents),
        };
        result.map_err(|error| StorageError::corrupt(path, 0, format!("invalid manifest: {error}")))
    }

    /// Returns the number of files beyond the first of each run. A delta lists every run, so only
    /// these make it shorter.
    pub fn count_further_files(&self) -> usize {
        let runs = self.tables.values().flat_map(|table| &table.runs);
        runs.map(|run| run.files.len().saturating_sub(1)).sum()
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        let runs = self.tables.values().flat_map(|table| &table.runs);
        runs.flat_map(|run| run.files.iter().chain(&run.range_tombstone_file))
    }
}
