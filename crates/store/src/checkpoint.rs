//! Checkpoints, and the operations on a store directory that need no open store.
//!
//! | Failure | Result |
//! |---|---|
//! | A crash | The last durable checkpoint opens. Unlisted files are removed once the log is verified |
//! | A missing or damaged manifest or base; a missing, short or swapped file without a damage marker | Opening fails as corruption, and changes no file |
//! | A block with a valid checksum but invalid contents, or four reads that fail with `EIO` | The block counts as damaged. Until its repair, only newer runs are merged |
//! | A full disk or an I/O error | The step's files are removed, and it can be repeated. Files that an uncertain manifest lists stay until a later one is durable |

use std::fmt;
use std::path::Path;

use waybill_sstable::{BlockCache, Sstable};
use waybill_vfs::{IoContext, SharedFileSystem, StagedFile, StorageError};

use crate::Result;
use crate::manifest::delta::read_manifest;
use crate::manifest::{FileRecord, MANIFEST_NAME, Manifest, TableRecord};
use crate::run::directory::format_file_name;
use crate::state::DurableTables;

/// The exact contents of all tables at one LSN, as a list of immutable files.
///
/// One that comes from [`Store::get_checkpoint`](crate::Store::get_checkpoint) keeps its files on
/// disk for as long as it exists.
#[derive(Clone)]
pub struct Checkpoint {
    /// The LSN that was published when the checkpoint began.
    pub lsn: u64,
    /// The bytes that were passed to [`begin_checkpoint`](crate::StoreWriter::begin_checkpoint).
    pub metadata: Vec<u8>,
    pub(crate) manifest: Manifest,
    /// The open runs of `manifest`. Empty if the checkpoint was decoded.
    pub(crate) tables: DurableTables,
    /// Whether it was read from a delta.
    pub(crate) is_from_delta: bool,
}

/// A file that a checkpoint needs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointFile {
    /// The name in the store directory.
    pub name: String,
    /// The length in bytes.
    pub length: u64,
    /// Identifies the contents.
    pub checksum: u64,
}

impl CheckpointFile {
    pub(crate) fn new(record: &FileRecord) -> Self {
        Self {
            name: format_file_name(record.number),
            length: record.info.length,
            checksum: record.info.checksum,
        }
    }
}

impl Checkpoint {
    pub(crate) fn new(
        lsn: u64,
        metadata: Vec<u8>,
        next_number: u64,
        tables: DurableTables,
    ) -> Self {
        let records = tables.iter().map(|(&id, table)| {
            let runs = table.runs.iter().map(|run| run.record.clone()).collect();
            let record = TableRecord {
                options: table.options,
                expiry_lsn: table.expiry_lsn,
                runs,
            };
            (id, record)
        });
        let manifest = Manifest {
            lsn,
            metadata: metadata.clone(),
            next_number,
            tables: records.collect(),
        };
        Self {
            lsn,
            metadata,
            manifest,
            tables,
            is_from_delta: false,
        }
    }

    /// Returns the files of the checkpoint, without the manifest.
    pub fn get_files(&self) -> Vec<CheckpointFile> {
        let files = self
            .manifest
            .iter_files()
            .map(|file| CheckpointFile::new(file));
        files.collect()
    }

    /// Returns the checksummed bytes of the manifest file.
    pub fn encode(&self) -> Vec<u8> {
        self.manifest.encode()
    }

    /// Verifies and decodes the result of [`Checkpoint::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let manifest = Manifest::decode(bytes, Path::new(MANIFEST_NAME))?;
        Ok(Self::from_manifest(manifest, false))
    }

    fn from_manifest(manifest: Manifest, is_from_delta: bool) -> Self {
        Self {
            lsn: manifest.lsn,
            metadata: manifest.metadata.clone(),
            manifest,
            tables: DurableTables::new(),
            is_from_delta,
        }
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Checkpoint")
            .field("lsn", &self.lsn)
            .field("file_count", &self.manifest.iter_files().count())
            .finish_non_exhaustive()
    }
}

/// Creates `directory` with a checkpoint at LSN 0 that has no tables.
pub fn create_store(
    file_system: &SharedFileSystem,
    directory: &Path,
    metadata: &[u8],
) -> Result<()> {
    file_system
        .create_directory(directory)
        .context("create", directory)?;
    if let Some(parent) = directory.parent().filter(|parent| *parent != Path::new("")) {
        file_system.sync_directory(parent).context("sync", parent)?;
    }
    let checkpoint = Checkpoint::new(0, metadata.to_vec(), 1, DurableTables::new());
    install_checkpoint(file_system, directory, &checkpoint)
}

/// Reads the checkpoint in `directory`. Changes no file. A missing manifest is corruption.
pub fn read_checkpoint(file_system: &SharedFileSystem, directory: &Path) -> Result<Checkpoint> {
    let (manifest, is_delta) = read_manifest(&**file_system, directory)?;
    Ok(Checkpoint::from_manifest(manifest, is_delta))
}

/// Atomically makes `checkpoint` the one that [`read_checkpoint`] returns. Its files must be in
/// `directory`, with their contents synced.
pub fn install_checkpoint(
    file_system: &SharedFileSystem,
    directory: &Path,
    checkpoint: &Checkpoint,
) -> Result<()> {
    stage_manifest(file_system, directory, &checkpoint.encode())?.install(&**file_system)
}

/// Performs the part of [`install_checkpoint`] that leaves the current manifest in force.
pub(crate) fn stage_manifest(
    file_system: &SharedFileSystem,
    directory: &Path,
    bytes: &[u8],
) -> Result<StagedFile> {
    // The entries of the files must be durable before the entry of a manifest that lists them.
    file_system
        .sync_directory(directory)
        .context("sync", directory)?;
    let path = directory.join(MANIFEST_NAME);
    StagedFile::write(&**file_system, &path, bytes)
}

/// Verifies every byte of the file `name` in `directory` against `checkpoint`.
pub fn verify_checkpoint_file(
    file_system: &SharedFileSystem,
    directory: &Path,
    checkpoint: &Checkpoint,
    name: &str,
) -> Result<()> {
    let path = directory.join(name);
    let number = crate::run::directory::parse_file_name(name);
    let mut files = checkpoint.manifest.iter_files();
    let Some(file) = files.find(|file| Some(file.number) == number) else {
        let reason = format!("not part of the checkpoint at LSN {}", checkpoint.lsn);
        return Err(StorageError::corrupt(&path, 0, reason));
    };
    Sstable::open(file_system, &path, file.info.clone(), &BlockCache::new(0))?.verify()
}
