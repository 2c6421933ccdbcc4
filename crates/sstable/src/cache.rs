//! The memory and descriptor budget that all open files share.
//!
//! Files reserve memory from one budget to pin their indexes and filters, and an evicting cache of
//! extents has another. Descriptors are divided likewise: at least half may be pinned, and the others are evicted.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use foldhash::fast::FixedState;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use waybill_vfs::File;

use crate::extent_cache::ExtentCache;

/// The number of files that stay open, unless the owner of the cache can spare more descriptors.
pub const DEFAULT_DESCRIPTOR_LIMIT: u64 = 4096;
/// A cold read through one of these needs a blocking thread, so all further descriptors are pinned.
const MAX_EVICTED_DESCRIPTOR_COUNT: u64 = 2048;
const MIN_SHARD_DESCRIPTORS: u64 = 256;
/// A reservation may take this fraction of what is left. Large old files thus always leave room
/// for the small new ones, which every lookup probes first.
const RESERVATION_DIVISOR: u64 = 8;

/// Identifies an open file. Never reused.
pub(crate) type FileId = u64;

type DescriptorCache = Cache<FileId, Arc<dyn File>, UnitWeighter, FixedState>;

/// Bounds the memory and the descriptors of the files that are opened with it.
pub struct BlockCache {
    pub(crate) extents: ExtentCache,
    pub(crate) descriptors: DescriptorCache,
    /// The reads of all files that the page cache could not serve.
    pub(crate) page_cache_miss_count: CachePadded<AtomicU64>,
    /// The number of files that hold their own descriptor, outside `descriptors`.
    pinned_descriptor_count: AtomicU64,
    pinned_descriptor_limit: u64,
    max_pinned_bytes: u64,
    reserved_bytes: AtomicU64,
    next_file_id: AtomicU64,
}

impl BlockCache {
    /// Creates a cache that gives half of `capacity_bytes` to each budget, and keeps at most
    /// [`DEFAULT_DESCRIPTOR_LIMIT`] files open.
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        let budget_bytes = capacity_bytes / 2;
        Self::with_limits(budget_bytes, budget_bytes, DEFAULT_DESCRIPTOR_LIMIT)
    }

    /// Creates a cache that pins up to `max_pinned_bytes`, holds `extent_bytes` of other extents, and
    /// keeps at most `descriptor_limit` files open.
    pub fn with_limits(
        max_pinned_bytes: u64,
        extent_bytes: u64,
        descriptor_limit: u64,
    ) -> Arc<Self> {
        let pinned_descriptor_limit = descriptor_limit
            - descriptor_limit
                .div_ceil(2)
                .min(MAX_EVICTED_DESCRIPTOR_COUNT);
        Arc::new(Self {
            extents: ExtentCache::new(extent_bytes),
            descriptors: create_descriptor_cache(descriptor_limit - pinned_descriptor_limit),
            page_cache_miss_count: CachePadded::default(),
            pinned_descriptor_count: AtomicU64::new(0),
            pinned_descriptor_limit,
            max_pinned_bytes,
            reserved_bytes: AtomicU64::new(0),
            next_file_id: AtomicU64::new(0),
        })
    }

    /// Returns the memory of the evicting cache.
    pub fn get_extent_bytes(&self) -> u64 {
        self.extents.get_used_bytes()
    }

    /// Returns the memory that is reserved for pinned indexes and filters.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }

    /// Returns the limit on [`Self::get_pinned_bytes`].
    pub fn get_max_pinned_bytes(&self) -> u64 {
        self.max_pinned_bytes
    }

    /// Limits the evicting cache to `bytes`. Its table has room for twice its initial size.
    pub fn set_extent_capacity(&self, bytes: u64) {
        self.extents.set_capacity(bytes);
    }

    /// Returns the number of files that the cache keeps open.
    pub fn get_descriptor_count(&self) -> usize {
        self.descriptors.len() + self.pinned_descriptor_count.load(Relaxed) as usize
    }

    pub(crate) fn allocate_file_id(&self) -> FileId {
        self.next_file_id.fetch_add(1, Relaxed)
    }

    /// Returns whether a file may hold its own descriptor until it calls `unpin_descriptor`.
    pub(crate) fn try_pin_descriptor(&self) -> bool {
        let increment = |count| (count < self.pinned_descriptor_limit).then_some(count + 1);
        self.pinned_descriptor_count
            .fetch_update(Relaxed, Relaxed, increment)
            .is_ok()
    }

    pub(crate) fn unpin_descriptor(&self) {
        self.pinned_descriptor_count.fetch_sub(1, Relaxed);
    }

    /// Takes `length` bytes from the budget for pins. A refusal is cheap, so callers ask again on each
    /// access.
    pub(crate) fn try_reserve(self: &Arc<Self>, length: u64) -> Option<Reservation> {
        let add_length = |reserved_bytes| {
            let max_length = (self.max_pinned_bytes - reserved_bytes) / RESERVATION_DIVISOR;
            (length <= max_length).then_some(reserved_bytes + length)
        };
        let result = (self.reserved_bytes).fetch_update(Relaxed, Relaxed, add_length);
        result.is_ok().then(|| Reservation {
            cache: self.clone(),
            length,
        })
    }
}

impl fmt::Debug for BlockCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("BlockCache")
            .field("max_pinned_bytes", &self.max_pinned_bytes)
            .field("reserved_bytes", &self.reserved_bytes)
            .finish_non_exhaustive()
    }
}

/// The hasher and the shard count are fixed so that evictions, and hence reads, are reproducible.
fn create_descriptor_cache(descriptor_count: u64) -> DescriptorCache {
    let options = OptionsBuilder::new()
        .weight_capacity(descriptor_count)
        .estimated_items_capacity(descriptor_count as usize)
        .shards((descriptor_count / MIN_SHARD_DESCRIPTORS).max(1) as usize)
        .build()
        .expect("all required cache options are set");
    Cache::with_options(
        options,
        UnitWeighter,
        FixedState::default(),
        DefaultLifecycle::default(),
    )
}

/// Memory that returns to the budget for pins on drop.
#[derive(Debug)]
pub(crate) struct Reservation {
    cache: Arc<BlockCache>,
    length: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.cache.reserved_bytes.fetch_sub(self.length, Relaxed);
    }
}
