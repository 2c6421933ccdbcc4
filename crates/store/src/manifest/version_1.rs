//! Reads manifests of format version 1.
//!
//! Postcard stores no field names, so these types must keep their fields and the order of those.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use waybill_sstable::{KeyPrefix, SstableInfo};

use crate::run::key_sample::KeySample;
use crate::{TableId, TableOptions};

#[derive(Deserialize)]
pub(super) struct Manifest {
    lsn: u64,
    metadata: Vec<u8>,
    next_number: u64,
    tables: BTreeMap<TableId, TableRecord>,
}

#[derive(Deserialize)]
struct TableRecord {
    key_prefix: KeyPrefix,
    expires: bool,
    runs: Vec<RunRecord>,
}

#[derive(Deserialize)]
struct RunRecord {
    id: u64,
    origin: u64,
    start_key: Option<Vec<u8>>,
    merge_input_count: usize,
    files: Vec<FileRecord>,
    range_tombstone_file: Option<FileRecord>,
    key_sample: KeySample,
    max_suffix: Vec<u8>,
}

#[derive(Deserialize)]
struct FileRecord {
    number: u64,
    max_version: u64,
    length: u64,
    checksum: u64,
    entry_count: u64,
    tombstone_count: u64,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
}

impl From<Manifest> for super::Manifest {
    fn from(manifest: Manifest) -> Self {
        let tables = manifest.tables.into_iter();
        Self {
            lsn: manifest.lsn,
            metadata: manifest.metadata,
            next_number: manifest.next_number,
            tables: tables.map(|(id, table)| (id, table.into())).collect(),
        }
    }
}

impl From<TableRecord> for super::TableRecord {
    fn from(table: TableRecord) -> Self {
        let runs = table.runs.into_iter();
        Self {
            options: TableOptions {
                key_prefix: table.key_prefix,
                expires: table.expires,
            },
            expiry_lsn: 0,
            runs: runs.map(|run| Arc::new(run.into())).collect(),
        }
    }
}

impl From<RunRecord> for super::RunRecord {
    fn from(run: RunRecord) -> Self {
        let convert_file = |file: FileRecord| Arc::new(file.into());
        Self {
            min_version: 0,
            expiry_lsn: 0,
            purged_lsn: 0,
            id: run.id,
            origin: run.origin,
            start_key: run.start_key,
            merge_input_count: run.merge_input_count,
            files: run.files.into_iter().map(convert_file).collect(),
            range_tombstone_file: run.range_tombstone_file.map(convert_file),
            key_sample: run.key_sample,
            max_suffix: run.max_suffix,
        }
    }
}

impl From<FileRecord> for super::FileRecord {
    fn from(file: FileRecord) -> Self {
        Self {
            number: file.number,
            max_version: file.max_version,
            operand_count: 0,
            info: SstableInfo {
                length: file.length,
                checksum: file.checksum,
                entry_count: file.entry_count,
                tombstone_count: file.tombstone_count,
                first_key: file.first_key,
                last_key: file.last_key,
            },
        }
    }
}
