//! Inputs and fixtures that several fuzz targets share.

mod commands;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arbitrary::Arbitrary;
use waybill_engine::{Clock, Database, DatabaseOptions, EpochStart, Stage, create_database};
use waybill_faultfs::FaultFileSystem;
use waybill_vfs::{StorageError, replace_file};
use waybill_wal::{BatchBuilder, DatabaseId, FrameKind, LogOptions, MAX_PAYLOAD_BYTES};

pub use commands::{run_command, split_phrase};

pub const DATABASE_ID: DatabaseId = DatabaseId(1);
pub const DATA_DIRECTORY: &str = "/data";

/// A change of stored or transmitted bytes. Offsets wrap around at the length.
#[derive(Arbitrary, Debug, Hash)]
pub enum Damage {
    Xor {
        offset: u16,
        mask: u8,
    },
    Overwrite {
        offset: u16,
        bytes: Vec<u8>,
    },
    Truncate {
        length: u16,
    },
    /// A misdirected write, whose checksums are valid where it belongs.
    CopySectors {
        from_index: u8,
        to_index: u8,
        count: u8,
    },
}

impl Damage {
    pub fn apply(&self, target: &mut Vec<u8>) {
        let length = target.len().max(1);
        let (offset, bytes) = match *self {
            Self::Xor { offset, mask } => {
                return target
                    .iter_mut()
                    .skip(usize::from(offset) % length)
                    .take(1)
                    .for_each(|byte| *byte ^= mask);
            }
            Self::Truncate { length: new_length } => {
                return target.truncate(usize::from(new_length) % length);
            }
            Self::Overwrite { offset, ref bytes } => (usize::from(offset), bytes.clone()),
            Self::CopySectors {
                from_index,
                to_index,
                count,
            } => {
                let [from, to, count] =
                    [from_index, to_index, count].map(|index| usize::from(index) * 512);
                (
                    to,
                    target
                        .iter()
                        .skip(from % length)
                        .take(count)
                        .copied()
                        .collect(),
                )
            }
        };
        target
            .iter_mut()
            .skip(offset % length)
            .zip(bytes)
            .for_each(|(old, new)| *old = new);
    }
}

/// A frame before its checksums are computed.
#[derive(Arbitrary, Debug, Hash)]
pub struct FrameInput<'a> {
    kind_index: u8,
    payload: &'a [u8],
}

impl FrameInput<'_> {
    pub fn append_to(&self, builder: &mut BatchBuilder) {
        use FrameKind::*;
        let kinds = [
            Commit,
            Epoch,
            CommitChunk,
            ImportBegin,
            ImportChunk,
            ImportAbort,
            Membership,
            Barrier,
        ];
        let payload = &self.payload[..self.payload.len().min(MAX_PAYLOAD_BYTES)];
        builder.append(
            kinds[usize::from(self.kind_index) % kinds.len()],
            &[payload],
        );
    }
}

/// Returns another id for each `input`. The fuzzer copies compared bytes into later inputs, and under
/// one id it could thereby use the valid frames of another run as damage.
pub fn derive_database_id(input: &impl Hash) -> DatabaseId {
    DatabaseId(
        BuildHasherDefault::<DefaultHasher>::new()
            .hash_one(input)
            .into(),
    )
}

/// A clock that stays at 0.
pub struct StoppedClock;

impl Clock for StoppedClock {
    fn get_monotonic_time(&self) -> Duration {
        Duration::ZERO
    }

    fn get_unix_time(&self) -> Duration {
        Duration::ZERO
    }
}

pub fn get_database_options() -> DatabaseOptions {
    DatabaseOptions {
        memory_limit_bytes: 1 << 20,
        log: LogOptions {
            segment_size_bytes: 16 << 10,
            max_plain_group_bytes: 0,
            ..LogOptions::default()
        },
        ..DatabaseOptions::default()
    }
}

/// Returns a disk with an empty database in [`DATA_DIRECTORY`].
pub fn create_disk() -> FaultFileSystem {
    let disk = FaultFileSystem::with_seed(0);
    create_database(&disk.to_shared(), Path::new(DATA_DIRECTORY), DATABASE_ID).unwrap();
    disk.sync_all();
    disk
}

pub fn open_database(disk: &FaultFileSystem) -> Result<Arc<Database>, StorageError> {
    let (directory, options) = (Path::new(DATA_DIRECTORY), get_database_options());
    Database::open(
        &disk.to_shared(),
        directory,
        DATABASE_ID,
        options,
        Arc::new(StoppedClock),
    )
}

/// Runs all stages until none has work.
pub fn run_stages(database: &Database) -> Result<(), StorageError> {
    let run_stage =
        |has_worked, stage| Ok::<_, StorageError>(database.run_stage(stage)? | has_worked);
    while Stage::ALL.into_iter().try_fold(false, run_stage)? {}
    Ok(())
}

pub fn damage_file(disk: &FaultFileSystem, path: &Path, damage: &Damage) {
    let mut bytes = disk.read_file(path).unwrap();
    damage.apply(&mut bytes);
    replace_file(disk, path, &bytes).unwrap();
}

pub fn append_first_epoch(database: &Database) {
    database.append_epoch(&EpochStart {
        id: 1,
        term: 1,
        ..EpochStart::default()
    });
}
