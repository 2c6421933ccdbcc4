//! The cache of rows and key prefixes, shared by all views of a store.
//!
//! Readers fill it, and the writer applies each write to the entries before it publishes that write.
//! Flushes and merges change no row, so they leave it alone.
//!
//! Invariant: a [valid](change_log::ChangeLog::validate_entry) entry has the rows of every published
//! view from its `min_sequence` on. A reader therefore fills an entry only if its view includes all
//! that the writer has applied to the entry's set, or has skipped.

mod change_log;
mod entry;
mod heap;
mod key_filter;
mod listing;
mod old_versions;
mod reads;
mod rows;
mod set;
mod set_table;
mod shared_slot;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use crossbeam_utils::CachePadded;
use waybill_entry::MergeOperator;
use waybill_memtable::Entry;

use self::change_log::ChangeLog;
pub(crate) use self::entry::CacheEntry;
use self::entry::{EntryKey, EntryKind};
pub(crate) use self::key_filter::{KeyFilter, StagedFilters};
pub use self::listing::CachedQuery;
pub use self::reads::CachedRows;
pub(crate) use self::reads::{Fill, Probe, ReadPosition};
use self::set_table::{SetGuard, SetTable};
use crate::warm_up::TableUse;
use crate::{KeyPrefix, SequenceNumber, TableId, TableOptions};

/// The bulk changes of all tables, and the filter of one staged table, may each take this fraction of
/// the capacity on top of it. All staged filters together may take twice as much.
const CHANGE_BUDGET_DIVISOR: u64 = 16;
/// Further threads share counters, which is slower but still exact.
const COUNTER_SHARD_COUNT: usize = 32;

/// The size of the row cache, and its counters since the store was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowCacheStatistics {
    /// The memory of the entries and their index.
    pub used_bytes: u64,
    /// The limit on `used_bytes`.
    pub capacity_bytes: u64,
    /// The lookups and scans that the cache has answered.
    pub hit_count: u64,
    /// The completed lookups and scans that it would have answered with an entry.
    pub miss_count: u64,
}

#[derive(Default)]
struct Counters {
    hit_count: AtomicU64,
    miss_count: AtomicU64,
}

pub(crate) struct RowCache {
    sets: SetTable,
    operator: &'static dyn MergeOperator,
    /// The sequence number of the current view.
    published_sequence: AtomicU64,
    /// The memory of the changes in all logs.
    change_bytes: Arc<AtomicU64>,
    /// The memory of all [`StagedFilters`].
    staged_filter_bytes: Arc<AtomicU64>,
    counters: [CachePadded<Counters>; COUNTER_SHARD_COUNT],
}

impl RowCache {
    pub fn new(capacity_bytes: u64, operator: &'static dyn MergeOperator) -> Arc<Self> {
        Arc::new(Self {
            sets: SetTable::new(capacity_bytes),
            operator,
            published_sequence: AtomicU64::new(0),
            change_bytes: Arc::default(),
            staged_filter_bytes: Arc::default(),
            counters: Default::default(),
        })
    }

    /// The entries of a dropped table stay until they are evicted, because its id is never reused.
    pub fn add_table(self: &Arc<Self>, id: TableId, options: TableOptions) -> Arc<TableCache> {
        Arc::new(TableCache {
            shared: self.clone(),
            id,
            key_prefix: options.key_prefix,
            is_enabled: !options.expires,
            expiry_lsn: AtomicU64::new(0),
            table_use: TableUse::default(),
            row_changes: ChangeLog::default(),
            prefix_changes: ChangeLog::default(),
        })
    }

    /// See [`SetTable::set_capacity`].
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.sets.set_capacity(capacity_bytes);
    }

    /// Returns whether the entries take most of the capacity, which changes with each import and flush.
    pub fn is_mostly_full(&self) -> bool {
        self.sets.get_used_bytes() > self.sets.get_capacity_bytes() / 4 * 3
    }

    /// Lets the writer drop the [old versions](old_versions) that precede the view with `sequence`.
    pub fn record_publication(&self, sequence: SequenceNumber) {
        self.published_sequence.store(sequence.0, Relaxed);
    }

    pub fn get_statistics(&self) -> RowCacheStatistics {
        let sum_counters = |select: fn(&Counters) -> &AtomicU64| {
            let counts = self
                .counters
                .iter()
                .map(|shard| select(shard).load(Relaxed));
            counts.sum()
        };
        RowCacheStatistics {
            used_bytes: self.sets.get_used_bytes(),
            capacity_bytes: self.sets.get_capacity_bytes(),
            hit_count: sum_counters(|counters| &counters.hit_count),
            miss_count: sum_counters(|counters| &counters.miss_count),
        }
    }

    pub fn create_staged_filters(&self) -> StagedFilters {
        StagedFilters::new(self.staged_filter_bytes.clone())
    }

    /// Adds staged `entries` to `filters`, for [`TableCache::commit_import`].
    pub fn record_staged_entries(
        &self,
        filters: &mut StagedFilters,
        table: TableId,
        key_prefix: KeyPrefix,
        entries: &[Entry<'_>],
    ) {
        filters.add_entries(table, key_prefix, entries, self.get_change_budget_bytes());
    }

    fn get_change_budget_bytes(&self) -> u64 {
        self.sets.get_capacity_bytes() / CHANGE_BUDGET_DIVISOR
    }

    #[inline]
    fn get_counters(&self) -> &Counters {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local! {
            static SHARD_INDEX: usize = THREAD_COUNT.fetch_add(1, Relaxed) % COUNTER_SHARD_COUNT;
        }
        &self.counters[SHARD_INDEX.with(|index| *index)]
    }
}

/// The access of one table to the cache, which its views and the writer share.
pub(crate) struct TableCache {
    shared: Arc<RowCache>,
    id: TableId,
    key_prefix: KeyPrefix,
    /// `false` if the rows can disappear without a write.
    is_enabled: bool,
    /// The last one that the writer has set since the store was opened, or 0. Only the writer uses it.
    expiry_lsn: AtomicU64,
    pub table_use: TableUse,
    row_changes: ChangeLog,
    prefix_changes: ChangeLog,
}

impl TableCache {
    pub fn get_shared(&self) -> &RowCache {
        &self.shared
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    #[inline]
    fn get_change_log(&self, kind: EntryKind) -> &ChangeLog {
        match kind {
            EntryKind::Row => &self.row_changes,
            _ => &self.prefix_changes,
        }
    }

    /// Returns the way of the entry of `key`. Removes that entry instead if a bulk change has affected it.
    #[inline]
    fn find_valid_way(&self, guard: &mut SetGuard<'_>, key: &EntryKey<'_>) -> Option<usize> {
        let (way, entry) = guard.set.find_entry(key)?;
        if self.get_change_log(key.kind).validate_entry(key, entry) {
            return Some(way);
        }
        guard.remove_entry(way);
        None
    }
}
