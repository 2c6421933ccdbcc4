//! Settings of a database, and the division of its memory limit.

use std::time::Duration;

use waybill_store::StoreOptions;
use waybill_wal::LogOptions;

/// The memory that a busy node needs whatever its limit: code, stacks, the threads' heaps, and the
/// buffers of the log, flushes and merges.
const FIXED_OVERHEAD_BYTES: u64 = 128 << 20;

/// Below this limit, the page cache needs the memory more than larger memtables or a free heap do.
const MIN_LARGE_MEMORY_LIMIT_BYTES: u64 = 2 << 30;

/// Settings of a [`crate::Database`].
#[derive(Clone, Debug)]
pub struct DatabaseOptions {
    /// The memory of the whole process, without the page cache.
    pub memory_limit_bytes: u64,
    /// The number of table files that stay open.
    pub descriptor_limit: u64,
    /// Log kept for followers and feed consumers, beyond what recovery needs.
    pub log_retention_bytes: u64,
    /// Newer log is also kept, while it is smaller than the free disk space.
    pub log_retention_time: Duration,
    /// A checkpoint starts after at most this much log.
    pub checkpoint_interval_bytes: u64,
    /// The most by which an asynchronous follower multiplies that interval and its memtables. No
    /// commit waits for its restart, and larger checkpoints write less. It needs a large memory limit.
    pub follower_checkpoint_scale: f64,
    /// Writes are refused while the disk has less free space than this.
    pub disk_reserve_bytes: u64,
    /// The time of service for which a commit id is remembered.
    pub commit_id_retention: Duration,
    /// An import is aborted after this long without a part.
    pub import_timeout: Duration,
    /// An import is aborted once the log has grown by this much since it began.
    pub import_log_limit_bytes: u64,
    /// The pause between two passes of the scrub.
    pub scrub_interval: Duration,
    /// Settings of the log. Its tail cache is reduced to fit the memory limit.
    pub log: LogOptions,
}

impl Default for DatabaseOptions {
    fn default() -> Self {
        Self {
            memory_limit_bytes: 4 << 30,
            descriptor_limit: StoreOptions::default().descriptor_limit,
            log_retention_bytes: 4 << 30,
            log_retention_time: Duration::from_secs(120),
            checkpoint_interval_bytes: 256 << 20,
            follower_checkpoint_scale: 2.5,
            disk_reserve_bytes: 512 << 20,
            commit_id_retention: Duration::from_secs(600),
            import_timeout: Duration::from_secs(60),
            import_log_limit_bytes: 32 << 30,
            scrub_interval: Duration::from_secs(600),
            log: LogOptions::default(),
        }
    }
}

/// The shares add up to about 80% of the limit. The rest is slack for the allocator and stacks, and
/// for the larger memtables of a follower.
impl DatabaseOptions {
    /// Returns the share of the memory limit for the buffers of client connections.
    pub fn get_connection_budget_bytes(&self) -> u64 {
        self.memory_limit_bytes / 8
    }

    /// Returns whether the limit is large enough to trade memory for speed.
    pub fn has_large_memory_limit(&self) -> bool {
        self.memory_limit_bytes >= MIN_LARGE_MEMORY_LIMIT_BYTES
    }

    pub(crate) fn get_store_options(&self) -> StoreOptions {
        let overhead_bytes = FIXED_OVERHEAD_BYTES.min(self.memory_limit_bytes / 2);
        StoreOptions {
            descriptor_limit: self.descriptor_limit,
            ..StoreOptions::with_memory_limit((self.memory_limit_bytes - overhead_bytes) / 2)
        }
    }

    pub(crate) fn get_log_options(&self) -> LogOptions {
        let mut log = self.log.clone();
        log.tail_cache_bytes = log
            .tail_cache_bytes
            .min((self.memory_limit_bytes / 16) as _);
        log
    }

    /// Returns the memory that is faulted in ahead of the memtables. The upper bound covers a
    /// second of the difference between an import's demand and the speed of slow page faults.
    pub fn get_page_reserve_bytes(&self) -> usize {
        (self.memory_limit_bytes / 64).min(64 << 20) as usize
    }

    /// Returns the limit on frames that are appended but not yet applied.
    pub(crate) fn get_pipeline_budget_bytes(&self) -> u64 {
        (self.memory_limit_bytes / 32).min(32 << 20)
    }

    /// Returns the limit on the rows that prefetched commits hold.
    pub(crate) fn get_read_set_budget_bytes(&self) -> usize {
        (self.memory_limit_bytes / 32) as usize
    }

    /// Returns the limit on the writes that the sequencer retains for slow prefetches.
    pub(crate) fn get_recent_writes_budget_bytes(&self) -> usize {
        (self.memory_limit_bytes / 32) as usize
    }
}
