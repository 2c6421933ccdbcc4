//! The memory and descriptor budget that all open files share.
//!
//! Memory is either reserved by a file, which then pins its index or filter, or belongs to an
//! evicting cache of extents. The evicting cache shrinks by whatever is reserved. Descriptors are
//! divided likewise: half may be pinned, and the others are evicted.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use waybill_vfs::File;

use crate::extent_cache::ExtentCache;

/// The number of files that stay open, unless the owner of the cache can spare more descriptors.
pub const DEFAULT_DESCRIPTOR_LIMIT: u64 = 4096;
const MIN_SHARD_DESCRIPTORS: u64 = 256;
/// The share of the capacity that may be reserved. A pin lasts as long as its file, so old and rarely
/// read files end up with most of it. The evicting cache must have room for the filters that are
/// refused then, such as those of the commit ids, all of which every commit probes.
const PINNED_EIGHTHS: u64 = 3;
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
    capacity_bytes: u64,
    /// Written only while `limit_bytes` is locked.
    reserved_bytes: AtomicU64,
    /// The part of the capacity that reservations and `extents` may use together.
    limit_bytes: Mutex<u64>,
    next_file_id: AtomicU64,
}

impl BlockCache {
    /// Creates a cache that holds `capacity_bytes` and keeps at most [`DEFAULT_DESCRIPTOR_LIMIT`] files open.
    pub fn new(capacity_bytes: u64) -> Arc<Self> {
        Self::with_descriptor_limit(capacity_bytes, DEFAULT_DESCRIPTOR_LIMIT)
    }

    /// Creates a cache that holds `capacity_bytes` and keeps at most `descriptor_limit` files open.
    pub fn with_descriptor_limit(capacity_bytes: u64, descriptor_limit: u64) -> Arc<Self> {
        let pinned_descriptor_limit = descriptor_limit / 2;
        Arc::new(Self {
            extents: ExtentCache::new(capacity_bytes),
            descriptors: create_descriptor_cache(descriptor_limit - pinned_descriptor_limit),
            page_cache_miss_count: CachePadded::default(),
            pinned_descriptor_count: AtomicU64::new(0),
            pinned_descriptor_limit,
            capacity_bytes,
            reserved_bytes: AtomicU64::new(0),
            limit_bytes: Mutex::new(capacity_bytes),
            next_file_id: AtomicU64::new(0),
        })
    }

    /// Returns the memory of cached extents, plus what is reserved for pinned ones.
    pub fn get_used_bytes(&self) -> u64 {
        self.extents.get_used_bytes() + self.get_pinned_bytes()
    }

    /// Returns the memory that is reserved for pinned indexes and filters.
    pub fn get_pinned_bytes(&self) -> u64 {
        self.reserved_bytes.load(Relaxed)
    }

    /// Limits the evicting cache to what the reservations leave of `bytes`, or of the capacity if that
    /// is lower.
    pub fn set_limit(&self, bytes: u64) {
        let mut limit_bytes = self.limit_bytes.lock();
        *limit_bytes = bytes.min(self.capacity_bytes);
        self.resize(self.get_pinned_bytes(), *limit_bytes);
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

    /// Takes `length` bytes from the evicting cache. A refusal takes no lock, so callers ask again
    /// on each access.
    pub(crate) fn try_reserve(self: &Arc<Self>, length: u64) -> Option<Reservation> {
        let budget_bytes = self.capacity_bytes / 8 * PINNED_EIGHTHS;
        let is_available =
            || length <= (budget_bytes - self.get_pinned_bytes()) / RESERVATION_DIVISOR;
        if !is_available() {
            return None;
        }
        let limit_bytes = self.limit_bytes.lock();
        is_available().then(|| {
            self.resize(self.get_pinned_bytes() + length, *limit_bytes);
            Reservation {
                cache: self.clone(),
                length,
            }
        })
    }

    fn resize(&self, reserved_bytes: u64, limit_bytes: u64) {
        self.reserved_bytes.store(reserved_bytes, Relaxed);
        (self.extents).set_capacity(limit_bytes.saturating_sub(reserved_bytes));
    }
}

impl fmt::Debug for BlockCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("BlockCache")
            .field("capacity_bytes", &self.capacity_bytes)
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

/// Memory that returns to the evicting cache on drop.
#[derive(Debug)]
pub(crate) struct Reservation {
    cache: Arc<BlockCache>,
    length: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let limit_bytes = self.cache.limit_bytes.lock();
        self.cache
            .resize(self.cache.get_pinned_bytes() - self.length, *limit_bytes);
    }
}
