//! Backup, point-in-time restore and repair. `docs/backup.md` and `docs/history.md` describe their use.
//!
//! All three move the two things that a seed moves, unchanged: a checkpoint's files, and log frames.
//!
//! ```text
//! node ─ CopyStream ─┬─ back up ─ Repository ─ restore ─ new data directory ─ recovery
//!                    └─ repair ─ replacement of a damaged log or store ─ recovery
//! ```
//!
//! None of them interprets a record. The running checksum proves that frames from different
//! sources form one history, and ordinary recovery replays them.

mod archive;
mod audit;
mod aws_credentials;
mod backup;
mod catch_up;
mod checkpoint_download;
mod checkpoint_schedule;
mod checkpoint_upload;
mod clock_check;
mod continuity;
mod encryption;
mod file_receiver;
mod freshness;
mod history;
mod inventory;
mod lease;
mod location;
mod log_archive;
mod log_copy;
mod log_merge;
mod log_reader;
mod log_upload;
mod object_contents;
mod objects;
mod pins;
mod planner;
mod probe;
mod progress;
mod repair;
mod reporting;
mod repository;
mod reservations;
mod restore;
mod retention;
mod row_download;
mod session;
mod time_target;
mod writer;

pub use backup::{BackupOptions, BackupReport, run_backup};
pub use catch_up::StartingFollower;
pub use history::{History, HistoryStart};
pub use inventory::RestorableRange;
pub use log_archive::RepositoryArchive;
pub use repair::{RepairOptions, RepairReport, repair_node};
pub use repository::{Gap, Repository};
pub use restore::{RestoreReport, RestoreTarget, RowSelection, restore_database, restore_rows};
pub use retention::Retention;

use std::time::{Duration, SystemTime};

use anyhow::Result;
use waybill_net::Connector;
use waybill_vfs::StorageError;

/// The nodes from which frames and checkpoints may be copied.
#[derive(Clone, Debug)]
pub struct Sources {
    /// In order of preference. A backup needs at least one.
    pub addresses: Vec<String>,
    /// The number of addresses, from the first, that the operator has listed.
    pub listed_count: usize,
    /// The only database that an empty repository may adopt, or why that is not known.
    pub database_id: Result<String, String>,
    /// The trusted certificates and the admin password.
    pub connector: Connector,
}

impl Sources {
    /// Appends `address` unless it is present.
    pub fn append_address(&mut self, address: &str) {
        if !self.addresses.iter().any(|other| other == address) {
            self.addresses.push(address.to_owned());
        }
    }
}

fn is_corruption(error: &anyhow::Error) -> bool {
    (error.downcast_ref()).is_some_and(StorageError::is_corruption)
}

/// Logs corruption and returns `None` for it. Any other error says nothing about the data.
fn ignore_corruption<T>(result: Result<T, impl Into<anyhow::Error>>) -> Result<Option<T>> {
    match result.map_err(Into::into) {
        Err(error) if is_corruption(&error) => {
            tracing::warn!("{error}");
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Returns `time` in microseconds since the Unix epoch, as commit frames hold it.
fn convert_to_unix_us(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH);
    elapsed.unwrap_or_default().as_micros() as u64
}

fn format_unix_us(unix_time_us: u64) -> humantime::Rfc3339Timestamp {
    /// RFC 3339 ends with the year 9999.
    const MAX_TIME_US: u64 = 253_402_300_799_999_999;
    let unix_time_us = unix_time_us.min(MAX_TIME_US);
    humantime::format_rfc3339_micros(SystemTime::UNIX_EPOCH + Duration::from_micros(unix_time_us))
}
