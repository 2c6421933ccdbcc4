//! Settings of a database.

use std::time::Duration;

use waybill_store::StoreOptions;
use waybill_wal::LogOptions;

use crate::MemoryPlan;

/// With more, the serial decoding of the frames would dominate a step.
const MAX_INSERT_THREAD_COUNT: usize = 4;

/// Enough for two threads.
const MIN_QUEUED_ROW_COUNT: usize = 512;
/// A full step has more. Replay keeps up with smaller ones alone, which takes a tenth less CPU time.
const MIN_QUEUED_BYTES: u64 = 256 << 10;

/// Settings of a [`crate::Database`].
#[derive(Clone, Debug)]
pub struct DatabaseOptions {
    /// The memory of the whole process, without the page cache.
    pub memory_limit_bytes: u64,
    /// The number of table files that stay open.
    pub descriptor_limit: u64,
    /// The most threads that insert replayed rows, and that run one step of a long merge.
    pub insert_thread_count: usize,
    /// From this many rows in a step on, replay continues while they are inserted.
    pub min_queued_row_count: usize,
    /// The rows must also take this much memory.
    pub min_queued_bytes: u64,
    /// Log kept for followers and feed consumers, beyond what recovery needs.
    pub log_retention_bytes: u64,
    /// Newer log is also kept, while it is smaller than the free disk space.
    pub log_retention_time: Duration,
    /// So is log of this fraction of the length of the table files, because a re-seed copies those.
    pub log_retention_store_fraction: f64,
    /// No older frame stays on the disk, unless an open import needs it.
    pub log_max_age: Option<Duration>,
    /// A checkpoint starts after at most this much log.
    pub checkpoint_interval_bytes: u64,
    /// Writes are refused while the disk has less free space than this.
    pub disk_reserve_bytes: u64,
    /// The time of service for which a commit id is remembered.
    pub commit_id_retention: Duration,
    /// An import is aborted after this long without a part.
    pub import_timeout: Duration,
    /// An import is aborted once the log has grown by this much since it began.
    pub import_log_limit_bytes: u64,
    /// The rows or entries of one step of the build or the sweep of an index.
    pub index_step_row_count: usize,
    /// The pause between two passes of the scrub.
    pub scrub_interval: Duration,
    /// The scrub reads fast enough for a pass to take at most this long.
    pub scrub_period: Duration,
    /// Settings of the log. Its tail cache is reduced to fit the memory limit.
    pub log: LogOptions,
}

impl Default for DatabaseOptions {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            memory_limit_bytes: 4 << 30,
            descriptor_limit: StoreOptions::default().descriptor_limit,
            insert_thread_count: (core_count / 2).clamp(1, MAX_INSERT_THREAD_COUNT),
            min_queued_row_count: MIN_QUEUED_ROW_COUNT,
            min_queued_bytes: MIN_QUEUED_BYTES,
            log_retention_bytes: 4 << 30,
            log_retention_time: Duration::from_secs(120),
            log_retention_store_fraction: 0.0,
            log_max_age: None,
            checkpoint_interval_bytes: 640 << 20,
            disk_reserve_bytes: 512 << 20,
            commit_id_retention: Duration::from_secs(600),
            import_timeout: Duration::from_secs(60),
            import_log_limit_bytes: 32 << 30,
            index_step_row_count: 1024,
            scrub_interval: Duration::from_secs(600),
            scrub_period: Duration::from_secs(48 * 3600),
            log: LogOptions::default(),
        }
    }
}

impl DatabaseOptions {
    /// Returns the division of the memory limit.
    pub fn get_memory_plan(&self) -> MemoryPlan {
        MemoryPlan::new(self.memory_limit_bytes)
    }

    pub(crate) fn get_store_options(&self) -> StoreOptions {
        StoreOptions {
            descriptor_limit: self.descriptor_limit,
            disk_reserve_bytes: self.disk_reserve_bytes,
            insert_thread_count: self.insert_thread_count,
            min_queued_row_count: self.min_queued_row_count,
            min_queued_bytes: self.min_queued_bytes,
            // Each holds the key hashes of its file, and a buffer for each input.
            merge_thread_count: match self.get_memory_plan().is_large() {
                true => self.insert_thread_count,
                false => 1,
            },
            ..self.get_memory_plan().get_store_options()
        }
    }

    pub(crate) fn get_log_options(&self) -> LogOptions {
        let mut log = self.log.clone();
        let max_bytes = self.get_memory_plan().get_tail_cache_bytes();
        log.tail_cache_bytes = log.tail_cache_bytes.min(max_bytes as usize);
        log
    }
}
