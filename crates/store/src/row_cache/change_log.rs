//! The changes of a table that are too large to apply to its entries: imports and range deletes.
//! An entry is checked against the newer ones when it is next used.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use parking_lot::RwLock;

use super::entry::{CacheEntry, EntryKey, EntryKind};
use super::key_filter::KeyFilter;
use crate::SequenceNumber;

/// An entry that is not used during this many changes becomes invalid.
const MAX_CHANGE_COUNT: usize = 64;
/// Set in [`ChangeLog::state`] once a reader has tried to add an entry.
const IS_TRACKED: u64 = 1 << 63;

pub enum BulkChange {
    Import(KeyFilter),
    RangeDelete { from: Box<[u8]>, before: Box<[u8]> },
}

impl BulkChange {
    fn may_affect(&self, key: &EntryKey<'_>) -> bool {
        match self {
            Self::Import(filter) => filter.may_contain(key.hash),
            Self::RangeDelete { from, before } => {
                let starts_inside = key.kind != EntryKind::Row && from.starts_with(key.name);
                (**from <= *key.name || starts_inside) && *key.name < **before
            }
        }
    }

    fn get_memory_bytes(&self) -> u64 {
        match self {
            Self::Import(filter) => filter.get_memory_bytes(),
            Self::RangeDelete { from, before } => (from.len() + before.len()) as u64,
        }
    }
}

/// A change whose memory is counted in a total for as long as a log has it.
pub struct RetainedChange {
    change: BulkChange,
    total_bytes: Arc<AtomicU64>,
}

impl RetainedChange {
    pub fn new(change: BulkChange, total_bytes: Arc<AtomicU64>) -> Arc<Self> {
        total_bytes.fetch_add(change.get_memory_bytes(), Relaxed);
        Arc::new(Self {
            change,
            total_bytes,
        })
    }
}

impl Drop for RetainedChange {
    fn drop(&mut self) {
        (self.total_bytes).fetch_sub(self.change.get_memory_bytes(), Relaxed);
    }
}

/// What the writer has not applied to the row entries, or to the prefix entries, of one table.
#[derive(Default)]
pub struct ChangeLog {
    /// The sequence number of the last such write, and [`IS_TRACKED`]. Without that flag there is no
    /// entry, and the writer skips the cache.
    state: AtomicU64,
    /// Includes the discarded changes. Grows after `state`, and while `changes` is locked.
    change_count: AtomicU64,
    /// The last ones, oldest first.
    changes: RwLock<VecDeque<Arc<RetainedChange>>>,
}

impl ChangeLog {
    #[inline]
    pub fn is_tracked(&self) -> bool {
        self.state.load(Relaxed) & IS_TRACKED != 0
    }

    /// Makes the writer maintain the entries. Returns a number of changes, and a sequence number from
    /// which on all views include those and all writes that were skipped.
    pub fn start_tracking(&self) -> (u64, SequenceNumber) {
        if !self.is_tracked() {
            self.state.fetch_or(IS_TRACKED, AcqRel);
        }
        let change_count = self.change_count.load(Acquire);
        (
            change_count,
            SequenceNumber(self.state.load(Acquire) & !IS_TRACKED),
        )
    }

    /// Returns whether the writer may ignore the entries for the writes up to `sequence`.
    pub fn try_skip_writes(&self, sequence: SequenceNumber) -> bool {
        let record_skip = |state| (state & IS_TRACKED == 0).then(|| sequence.0.max(state));
        self.state
            .fetch_update(AcqRel, Acquire, record_skip)
            .is_ok()
    }

    /// Keeps later fills from serving the views before `sequence`. Returns whether there can be entries.
    pub fn record_sequence(&self, sequence: SequenceNumber) -> bool {
        let is_tracked = !self.try_skip_writes(sequence);
        if is_tracked {
            self.state.fetch_max(sequence.0 | IS_TRACKED, AcqRel);
        }
        is_tracked
    }

    /// Appends `change`, and discards the oldest ones while all retained changes exceed `budget_bytes`.
    pub fn add_change(
        &self,
        change: &Arc<RetainedChange>,
        sequence: SequenceNumber,
        budget_bytes: u64,
    ) {
        if !self.record_sequence(sequence) {
            return;
        }
        let mut changes = self.changes.write();
        changes.push_back(change.clone());
        self.change_count.fetch_add(1, Release);
        while (changes.len() > MAX_CHANGE_COUNT || change.total_bytes.load(Relaxed) > budget_bytes)
            && changes.pop_front().is_some()
        {}
    }

    /// Returns whether no change has affected `entry`, which has `key`.
    #[inline]
    pub fn validate_entry(&self, key: &EntryKey<'_>, entry: &CacheEntry) -> bool {
        entry.get_checked_change_count() == self.change_count.load(Acquire)
            || self.check_new_changes(key, entry)
    }

    fn check_new_changes(&self, key: &EntryKey<'_>, entry: &CacheEntry) -> bool {
        let changes = self.changes.read();
        let change_count = self.change_count.load(Relaxed);
        let unchecked_count = (change_count - entry.get_checked_change_count()) as usize;
        let mut unchecked = changes.iter().rev().take(unchecked_count);
        let is_valid = unchecked_count <= changes.len()
            && !unchecked.any(|retained| retained.change.may_affect(key));
        if is_valid {
            (entry.get_header().checked_change_count).store(change_count, Relaxed);
        }
        is_valid
    }
}
