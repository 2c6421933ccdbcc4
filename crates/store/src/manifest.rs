//! The stored form of a checkpoint: a sealed file with a postcard-encoded [`Manifest`].

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waybill_sstable::SstableInfo;
use waybill_vfs::SealedFormat;

use crate::run::key_sample::KeySample;
use crate::{TableId, TableOptions};

pub(crate) const MANIFEST_NAME: &str = "manifest";

pub(crate) const MANIFEST_FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBMANFST",
    version: 1,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub lsn: u64,
    pub metadata: Vec<u8>,
    /// Exceeds every file number and run id in `tables`.
    pub next_number: u64,
    pub tables: BTreeMap<TableId, TableRecord>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TableRecord {
    pub options: TableOptions,
    /// Newest first.
    pub runs: Vec<Arc<RunRecord>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RunRecord {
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
}

impl RunRecord {
    pub fn include_suffix(&mut self, suffix: &[u8]) {
        if *suffix > *self.max_suffix {
            suffix.clone_into(&mut self.max_suffix);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FileRecord {
    pub number: u64,
    pub max_version: u64,
    pub info: SstableInfo,
}

impl Manifest {
    pub fn iter_files(&self) -> impl Iterator<Item = &Arc<FileRecord>> {
        let runs = self.tables.values().flat_map(|table| &table.runs);
        runs.flat_map(|run| run.files.iter().chain(&run.range_tombstone_file))
    }
}
