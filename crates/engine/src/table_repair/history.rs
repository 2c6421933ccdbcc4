//! Keeps the damaged bytes that repairs have replaced. Their file names are the record of a failing disk.
//!
//! ```text
//! damaged-blocks/<Unix time in seconds>-<name of the table file>-<offset>
//! ```

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use waybill_store::Salvage;
use waybill_vfs::{IoContext, StorageError, replace_file};

use crate::Database;

const DIRECTORY_NAME: &str = "damaged-blocks";
const RECENT_DURATION: Duration = Duration::from_secs(24 * 3600);

/// The state of a node's table files.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairStatistics {
    /// The files that need a repair.
    pub damaged_file_count: u64,
    /// The files that were repaired since the database was opened.
    pub repaired_file_count: u64,
    /// The replies of peers since then, including those of failed attempts.
    pub received_bytes: u64,
    /// The files that were repaired in the last 24 hours, also before a restart.
    pub recent_file_count: u64,
}

#[derive(Default)]
pub(crate) struct RepairHistory {
    pub(super) repaired_file_count: AtomicU64,
    pub(super) received_bytes: AtomicU64,
    recent_file_count: AtomicU64,
}

impl Database {
    /// Returns the counters of the repairs of table files.
    pub fn get_repair_statistics(&self) -> RepairStatistics {
        let history = &self.repair_history;
        RepairStatistics {
            damaged_file_count: self.store.list_damage().len() as u64,
            repaired_file_count: history.repaired_file_count.load(Relaxed),
            received_bytes: history.received_bytes.load(Relaxed),
            recent_file_count: history.recent_file_count.load(Relaxed),
        }
    }

    pub(super) fn keep_damaged_bytes(&self, salvage: &Salvage) -> Result<(), StorageError> {
        let (file_system, directory) = (&*self.file_system, self.directory.join(DIRECTORY_NAME));
        (file_system.create_directory(&directory)).context("create", &directory)?;
        (file_system.sync_directory(&self.directory)).context("sync", &self.directory)?;
        let time_s = self.clock.get_unix_time().as_secs();
        for (name, parts) in salvage.iter_files() {
            // The page cache can have had the intact bytes.
            let empty_part = parts.is_empty().then(<(u64, Vec<u8>)>::default);
            for (offset, bytes) in parts.iter().chain(&empty_part) {
                let path = directory.join(format!("{time_s}-{name}-{offset}"));
                replace_file(file_system, &path, bytes)?;
            }
        }
        self.count_recent_repairs()
    }

    /// Notices that repairs have aged, or that an operator has deleted their record.
    pub(crate) fn recount_recent_repairs(&self) -> Result<(), StorageError> {
        match self.repair_history.recent_file_count.load(Relaxed) {
            0 => Ok(()),
            _ => self.count_recent_repairs(),
        }
    }

    pub(crate) fn count_recent_repairs(&self) -> Result<(), StorageError> {
        let (file_system, directory) = (&self.file_system, self.directory.join(DIRECTORY_NAME));
        let names = match file_system
            .exists(&directory)
            .context("access", &directory)?
        {
            true => (file_system.list_directory(&directory)).context("list", &directory)?,
            false => Vec::new(),
        };
        let now_s = self.clock.get_unix_time().as_secs();
        let recent_files = names.iter().filter_map(|name| {
            let mut fields = name.split('-');
            let time_s: u64 = fields.next()?.parse().ok()?;
            (fields.next()).filter(|_| now_s.abs_diff(time_s) < RECENT_DURATION.as_secs())
        });
        let file_count = BTreeSet::from_iter(recent_files).len() as u64;
        (self.repair_history.recent_file_count).store(file_count, Relaxed);
        Ok(())
    }
}
