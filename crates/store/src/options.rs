//! Configuration of a store and of its tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waybill_sstable::{DEFAULT_DESCRIPTOR_LIMIT, KeyPrefix, ValueValidator};

use crate::TableId;

const MIB: u64 = 1 << 20;
/// Bounds the time of a step with very small items, each of which syncs a file.
const MAX_BATCH_LENGTH: usize = 256;

/// The properties of a table. They never change after its creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableOptions {
    /// The part of a key that prefix filters index.
    pub key_prefix: KeyPrefix,
    /// Whether rows with a version below [`Store::set_expiry_lsn`](crate::Store::set_expiry_lsn)
    /// may disappear at any time.
    pub expires: bool,
}

/// The budgets of a store. [`StoreOptions::with_memory_limit`] derives all of them.
#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The memory of the memtables, the staged rows and the caches while flushes keep up. A flush
    /// backlog and range tombstones come on top.
    pub memory_limit_bytes: u64,
    /// The memtable size, over all tables, at which a checkpoint is due. It bounds the replay time.
    /// See also [`Store::set_checkpoint_bytes`](crate::Store::set_checkpoint_bytes).
    pub checkpoint_bytes: u64,
    /// The memtable size, over all open stagings, at which the largest one is spilled.
    pub staging_bytes: u64,
    /// The staged size up to which a commit copies the rows instead of adding layers.
    pub staging_copy_bytes: u64,
    /// The most threads that insert rows, including the writer's. With more than one, the memory that
    /// the memtables take, and so the LSN of each checkpoint, depends on timing.
    pub insert_thread_count: usize,
    /// From this many rows on, the writer queues their inserts instead of waiting for them.
    pub min_queued_row_count: usize,
    /// The rows must also take this much memory.
    pub min_queued_bytes: u64,
    /// The most threads of one step of a long merge. With more than one, file numbers depend on timing.
    pub merge_thread_count: usize,
    /// The length at which a file is finished. One compaction step writes about one file.
    pub file_bytes: u64,
    /// The number of files that stay open. A read of another one must reopen it, which blocks.
    pub descriptor_limit: u64,
    /// The total length of the obsolete files that are kept for reuse while the store is busy.
    pub spare_bytes: u64,
    /// From this many files beyond the first of each run on, most manifests are stored as their
    /// difference from an earlier one.
    pub min_base_file_count: usize,
    /// The free disk space that compaction leaves to the work that frees space. With 0, it ignores
    /// the free space.
    pub disk_reserve_bytes: u64,
    /// Runs are merged once the result is this many times larger than the largest of them. Longer
    /// runs need a multiple of it.
    pub merge_ratio: f64,
    /// The number of runs in a table at which compaction merges regardless of `merge_ratio`.
    pub max_run_count: usize,
    /// The number of consecutive deleted entries that a scan reports to
    /// [`StoreWriter::coalesce_tombstones`](crate::StoreWriter::coalesce_tombstones).
    pub min_tombstone_span_length: u64,
    /// Check the values in the files that the store is opened with. It trusts those that it writes.
    pub value_validators: BTreeMap<TableId, Arc<dyn ValueValidator>>,
}

impl StoreOptions {
    /// Returns the options for a store that may use `memory_limit_bytes` of memory.
    pub fn with_memory_limit(memory_limit_bytes: u64) -> Self {
        let staging_bytes = (memory_limit_bytes / 10).min(384 * MIB);
        Self {
            memory_limit_bytes,
            checkpoint_bytes: (memory_limit_bytes / 10).min(192 * MIB),
            staging_bytes,
            staging_copy_bytes: (staging_bytes / 8).min(MIB),
            insert_thread_count: 1,
            min_queued_row_count: usize::MAX,
            min_queued_bytes: 0,
            merge_thread_count: 1,
            file_bytes: (memory_limit_bytes / 4).min(128 * MIB),
            descriptor_limit: DEFAULT_DESCRIPTOR_LIMIT,
            spare_bytes: memory_limit_bytes.min(4096 * MIB),
            min_base_file_count: 2048,
            disk_reserve_bytes: 0,
            merge_ratio: 7.5,
            max_run_count: 64,
            min_tombstone_span_length: 48,
            value_validators: BTreeMap::new(),
        }
    }

    /// Returns the sizes of all unflushed memtables at which the pressure leaves 0 and reaches 1, if
    /// memtables are sealed at `memtable_bytes`. The part of `staged_bytes` that one spill can have
    /// is free, so that an import slows no commit.
    pub(crate) fn get_unflushed_limits(
        &self,
        memtable_bytes: u64,
        staged_bytes: u64,
    ) -> (u64, u64) {
        let regular_bytes = 2 * memtable_bytes + staged_bytes.min(self.staging_bytes);
        (
            regular_bytes,
            regular_bytes + 2 * self.checkpoint_bytes.max(1),
        )
    }

    /// Returns the memory of all range tombstones above which each table that has more than an equal
    /// share of it merges all of its runs.
    pub(crate) fn get_range_tombstone_bytes(&self) -> u64 {
        self.memory_limit_bytes / 16
    }

    /// Returns the memory of its current rows above which a merge does not run beside another such merge.
    pub(crate) fn get_merge_buffer_bytes(&self) -> u64 {
        (self.memory_limit_bytes / 16).max(MIB)
    }

    /// Returns the length below which a merge combines files. Those of a table that `expires` do not
    /// accumulate, so they may stay small.
    pub(crate) fn get_min_movable_bytes(&self, expires: bool) -> u64 {
        self.file_bytes / if expires { 128 } else { 4 }
    }

    /// Returns the total input of the small flushes or merges that share one step. Each step
    /// replaces the view or the manifest, which takes time for every table.
    pub(crate) fn get_batch_bytes(&self) -> u64 {
        self.file_bytes / 4
    }

    /// Returns the length below which removing a file is too cheap to avoid.
    pub(crate) fn get_min_spare_bytes(&self) -> u64 {
        match self.spare_bytes {
            0 => u64::MAX,
            _ => (self.file_bytes / 64).max(1),
        }
    }

    /// Returns the memory in which indexes and filters are pinned.
    pub fn get_max_pinned_bytes(&self) -> u64 {
        self.get_cache_bytes() / 2
    }

    /// Returns the initial size of the caches. One generation of memtables fills while the previous
    /// one is flushed.
    pub fn get_cache_bytes(&self) -> u64 {
        (self.memory_limit_bytes).saturating_sub(2 * self.checkpoint_bytes + self.staging_bytes)
    }
}

/// Returns how many items with these `sizes` one step takes: the first, and more within `batch_bytes`.
pub(crate) fn get_batch_length(sizes: impl Iterator<Item = u64>, batch_bytes: u64) -> usize {
    let mut total_bytes = 0;
    let is_within_batch = |&(index, size): &(usize, u64)| {
        total_bytes += size;
        index == 0 || total_bytes <= batch_bytes
    };
    sizes
        .enumerate()
        .take(MAX_BATCH_LENGTH)
        .take_while(is_within_batch)
        .count()
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self::with_memory_limit(4096 * MIB)
    }
}
