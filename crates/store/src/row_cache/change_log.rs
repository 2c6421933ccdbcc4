//! The changes of a table that are too large to apply to its entries: imports, range deletes and
//! expiries. An entry is checked against the newer ones when it is next used.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use parking_lot::RwLock;

use super::entry::{CacheEntry, EntryKey, EntryKind};
use super::key_filter::KeyFilter;
use crate::SequenceNumber;

/// An entry that is not used during this many changes becomes invalid. All expiries count as one.
const MAX_CHANGE_COUNT: usize = 64;
/// Set in [`ChangeLog::state`] once a reader has tried to add an entry.
const IS_TRACKED: u64 = 1 << 63;

pub enum BulkChange {
    Import(KeyFilter),
    RangeDelete { from: Box<[u8]>, before: Box<[u8]> },
    Expiry { expiry_lsn: u64 },
}

impl BulkChange {
    fn may_affect(&self, key: &EntryKey<'_>, entry: &CacheEntry) -> bool {
        match self {
            Self::Import(filter) => filter.may_contain(key.hash),
            Self::RangeDelete { from, before } => {
                let starts_inside = key.kind != EntryKind::Row && from.starts_with(key.name);
                (**from <= *key.name || starts_inside) && *key.name < **before
            }
            Self::Expiry { expiry_lsn } => entry.iter_rows().any(|row| row.version < *expiry_lsn),
        }
    }

    /// Returns whether this change affects every entry that `older` does.
    fn includes_change(&self, older: &Self) -> bool {
        matches!((self, older), (Self::Expiry { expiry_lsn }, Self::Expiry { expiry_lsn: older_lsn })
            if expiry_lsn >= older_lsn)
    }

    fn get_memory_bytes(&self) -> u64 {
        match self {
            Self::Import(filter) => filter.get_memory_bytes(),
            Self::RangeDelete { from, before } => (from.len() + before.len()) as u64,
            Self::Expiry { .. } => 0,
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
    changes: RwLock<Changes>,
}

#[derive(Default)]
struct Changes {
    /// Each with its number, which counts from 1. Oldest first.
    retained: VecDeque<(u64, Arc<RetainedChange>)>,
    /// The number of the last change that was discarded although no retained one includes it.
    discarded_number: u64,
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

    /// Appends `change`, and discards the oldest ones while all retained changes exceed `budget_bytes`.
    pub fn add_change(
        &self,
        change: &Arc<RetainedChange>,
        sequence: SequenceNumber,
        budget_bytes: u64,
    ) {
        if self.try_skip_writes(sequence) {
            return;
        }
        self.state.fetch_max(sequence.0 | IS_TRACKED, AcqRel);
        let changes = &mut *self.changes.write();
        let retained = &mut changes.retained;
        retained.retain(|(_, older)| !change.change.includes_change(&older.change));
        retained.push_back((self.change_count.fetch_add(1, Release) + 1, change.clone()));
        while (retained.len() > MAX_CHANGE_COUNT || change.total_bytes.load(Relaxed) > budget_bytes)
            && let Some((number, _)) = retained.pop_front()
        {
            changes.discarded_number = number;
        }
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
        let checked_count = entry.get_checked_change_count();
        let mut unchecked =
            (changes.retained.iter().rev()).take_while(|(number, _)| *number > checked_count);
        let is_valid = checked_count >= changes.discarded_number
            && !unchecked.any(|(_, retained)| retained.change.may_affect(key, entry));
        if is_valid {
            (entry.get_header().checked_change_count).store(change_count, Relaxed);
        }
        is_valid
    }
}
