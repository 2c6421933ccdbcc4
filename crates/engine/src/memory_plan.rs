//! The division of the memory limit.
//!
//! The limit holds a headroom, the buffers and a pool, from which the limits of memtables, commit ids
//! and filters follow. The caches start with the rest of the pool. The server then measures the process,
//! and gives them whatever is unused. Bursts take the headroom until it has shrunk the caches.

use waybill_store::StoreOptions;

const MIB: u64 = 1 << 20;

/// The memory that a busy node needs whatever its limit: code, stacks, the threads' heaps, and the
/// buffers of the log, flushes and merges.
const FIXED_OVERHEAD_BYTES: u64 = 128 * MIB;
/// What a node can allocate before the caches have shrunk.
const MIN_HEADROOM_BYTES: u64 = 100 * MIB;
/// Below this limit, the caches need the memory more than larger memtables or a free heap do.
const MIN_LARGE_LIMIT_BYTES: u64 = 2048 * MIB;
/// Under such a limit, each import evicts cached rows of twice this size: a staging and its spill.
const MAX_SMALL_STAGING_BYTES: u64 = 32 * MIB;
/// A restart replays up to two memtables, at about 400 MB/s.
const MAX_MEMTABLE_BYTES: u64 = 512 * MIB;

/// The budgets that follow from one memory limit.
#[derive(Clone, Copy, Debug)]
pub struct MemoryPlan {
    limit_bytes: u64,
}

/// The process as a whole.
impl MemoryPlan {
    /// Divides `limit_bytes`, the memory of the process without the page cache.
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes }
    }

    /// Returns whether the limit is large enough to trade memory for speed.
    pub fn is_large(self) -> bool {
        self.limit_bytes >= MIN_LARGE_LIMIT_BYTES
    }

    /// Returns the sum of the regular buffers and the pool.
    pub fn get_planned_bytes(self) -> u64 {
        self.get_high_watermark_bytes() - self.get_headroom_bytes() / 2
    }

    /// Returns the memory in use above which the caches shrink. Spare pages come on top.
    pub fn get_target_bytes(self) -> u64 {
        self.get_high_watermark_bytes() - 2 * self.get_page_reserve_bytes() as u64
    }

    /// Returns the size below which the caches do not shrink.
    pub fn get_min_cache_bytes(self) -> u64 {
        self.limit_bytes / 64
    }

    /// Returns the resident memory above which unused memory returns to the kernel.
    pub fn get_high_watermark_bytes(self) -> u64 {
        self.limit_bytes - self.get_headroom_bytes()
    }

    /// Returns the resident memory up to which large reads and requests may allocate. The rest of the
    /// headroom is for the allocations that nothing charges.
    pub fn get_admission_bytes(self) -> u64 {
        self.limit_bytes - self.get_headroom_bytes() / 3
    }

    /// Returns the limit on the memtables of a recovery that cannot flush. It has no caches or
    /// connections yet.
    pub(crate) fn get_recovery_memtable_bytes(self) -> u64 {
        self.limit_bytes - self.limit_bytes / 6
    }

    fn get_headroom_bytes(self) -> u64 {
        (self.limit_bytes / 10).max(MIN_HEADROOM_BYTES.min(self.limit_bytes / 5))
    }
}

/// The buffers.
impl MemoryPlan {
    /// Returns the limit on the buffers of client connections.
    pub fn get_connection_bytes(self) -> u64 {
        self.limit_bytes / 8
    }

    /// Returns the memory that is faulted in ahead of the memtables. The upper bound covers a
    /// second of the difference between an import's demand and the speed of slow page faults.
    pub fn get_page_reserve_bytes(self) -> usize {
        (self.limit_bytes / 64).min(64 * MIB) as usize
    }

    /// Returns the limit on the newest frames, which are kept for followers.
    pub(crate) fn get_tail_cache_bytes(self) -> u64 {
        (self.limit_bytes / 64).min(64 * MIB)
    }

    /// Returns the limit on frames that are appended but not yet applied.
    pub(crate) fn get_pipeline_bytes(self) -> u64 {
        const MAX_BYTES: u64 = 32 * MIB;
        // The uncommitted frames of a term must leave room for a sequencer step in half of its gap.
        const _: () =
            assert!(MAX_BYTES / (waybill_wal::FRAME_HEADER_BYTES as u64) < crate::TERM_LSN_GAP / 8);
        (self.limit_bytes / 32).min(MAX_BYTES)
    }

    /// Returns the memtable memory at which a replay step ends.
    pub(crate) fn get_replay_step_bytes(self) -> u64 {
        self.get_unpublished_bytes() / 4
    }

    /// Returns the limit on the memtable memory of the replay steps that are not yet published. The
    /// store's pressure does not reflect it.
    pub(crate) fn get_unpublished_bytes(self) -> u64 {
        (self.limit_bytes / 32).min(64 * MIB)
    }

    /// Returns the limit on the rows that prefetched commits hold.
    pub(crate) fn get_read_set_bytes(self) -> usize {
        (self.limit_bytes / 32) as usize
    }

    /// Returns the limit on the writes that the sequencer retains for slow prefetches.
    pub(crate) fn get_recent_writes_bytes(self) -> usize {
        (self.limit_bytes / 32) as usize
    }

    /// Connections, read sets and recent writes reach their limits only in a burst.
    fn get_regular_buffer_bytes(self) -> u64 {
        FIXED_OVERHEAD_BYTES.min(self.limit_bytes / 4)
            + self.get_connection_bytes() / 4
            + self.get_page_reserve_bytes() as u64
            + self.get_tail_cache_bytes()
            + self.get_pipeline_bytes()
    }
}

/// The pool.
impl MemoryPlan {
    /// Returns the budgets of the store, while nothing else takes from the pool.
    pub(crate) fn get_store_options(self) -> StoreOptions {
        let mut options = StoreOptions::with_memory_limit(self.get_pool_bytes());
        if !self.is_large() {
            options.staging_bytes = options.staging_bytes.min(MAX_SMALL_STAGING_BYTES);
            // Its merges are narrower, and so release less at once.
            options.spare_bytes /= 2;
        }
        options
    }

    /// Returns the size at which memtables are sealed. Larger ones are merged less often, so under a
    /// large limit they grow to `size_factor` of a share of what the indexes of commit ids and files,
    /// which have `index_bytes`, leave.
    pub(crate) fn get_memtable_bytes(self, index_bytes: u64, size_factor: f64) -> u64 {
        let options = self.get_store_options();
        if !self.is_large() {
            return options.checkpoint_bytes;
        }
        let free_bytes =
            (self.get_pool_bytes()).saturating_sub(options.staging_bytes + index_bytes);
        let max_bytes = (free_bytes / 5).min(MAX_MEMTABLE_BYTES);
        ((max_bytes as f64 * size_factor) as u64).max(options.checkpoint_bytes)
    }

    /// Returns the limit on the index of the commit ids. Every commit probes all of it, so it has
    /// precedence over the caches.
    pub(crate) fn get_commit_id_bytes(self) -> u64 {
        self.get_pool_bytes() * 2 / 5
    }

    /// Returns a memory limit under which indexes and filters of `index_bytes` are pinned, with
    /// room for their growth by a quarter.
    pub fn choose_limit_for_index(index_bytes: u64) -> u64 {
        let has_room = |limit_bytes: &u64| {
            let options = Self::new(*limit_bytes).get_store_options();
            options.get_max_pinned_bytes() >= index_bytes + index_bytes / 4
        };
        let limits = std::iter::successors(Some(512 * MIB), |bytes| bytes.checked_add(bytes / 8));
        { limits }.find(has_room).unwrap_or(u64::MAX)
    }

    fn get_pool_bytes(self) -> u64 {
        self.get_planned_bytes() - self.get_regular_buffer_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caches_get_most_of_a_large_limit_and_a_share_of_the_smallest() {
        for (limit_mib, min_percent) in [(512, 20), (1024, 40), (4096, 55), (256 << 10, 75)] {
            let plan = MemoryPlan::new(limit_mib * MIB);
            let cache_mib = plan.get_store_options().get_cache_bytes() / MIB;
            assert!(
                cache_mib * 100 >= limit_mib * min_percent,
                "limit_mib={limit_mib}, cache_mib={cache_mib}"
            );
        }
    }

    #[test]
    fn memtables_grow_only_into_the_memory_that_indexes_leave() {
        for (limit_mib, index_mib, size_factor, expected_mib) in [
            (1024, 0, 1.0, 64),
            (4096, 0, 1.0, 512),
            (4096, 0, 0.75, 384),
            (4096, 1000, 1.0, 351),
            (4096, 2400, 1.0, 192),
        ] {
            let plan = MemoryPlan::new(limit_mib * MIB);
            let bytes = plan.get_memtable_bytes(index_mib * MIB, size_factor);
            assert_eq!(bytes / MIB, expected_mib, "{limit_mib}, {index_mib}");
        }
    }
}
