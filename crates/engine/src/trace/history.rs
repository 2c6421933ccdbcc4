//! The newest values of a series that advances by LSN.

use std::collections::VecDeque;

use parking_lot::Mutex;
use waybill_wal::Lsn;

/// Covers 0.8 s of the busiest stage, and a longer stall too, since that stops the steps.
pub(super) const MAX_ENTRY_COUNT: usize = 8192;

struct Entries<T> {
    /// By ascending LSN. Each covers the frames after its predecessor.
    recent: VecDeque<(Lsn, T)>,
    /// The LSN of the last entry that was removed.
    evicted_lsn: Lsn,
}

/// Different threads write different histories, so each has its own cache lines.
#[repr(align(128))]
pub(super) struct History<T>(Mutex<Entries<T>>);

impl<T> Default for History<T> {
    fn default() -> Self {
        Self(Mutex::new(Entries {
            recent: VecDeque::new(),
            evicted_lsn: 0,
        }))
    }
}

impl<T: Copy> History<T> {
    /// Gives `value` to the frames through `lsn` that have none yet.
    pub fn add_value(&self, lsn: Lsn, value: T) {
        let mut entries = self.0.lock();
        if entries.recent.back().is_some_and(|last| last.0 >= lsn) {
            return;
        }
        if entries.recent.len() == MAX_ENTRY_COUNT {
            entries.evicted_lsn = entries.recent.pop_front().map_or(0, |entry| entry.0);
        }
        entries.recent.push_back((lsn, value));
    }

    /// Returns `None` if `lsn` has no value yet, or no longer.
    pub fn find_value(&self, lsn: Lsn) -> Option<T> {
        let entries = self.0.lock();
        // Most lookups concern the last few entries, which a binary search would reach last.
        let newer = entries.recent.iter().rev().take(8);
        let index = match newer.take_while(|entry| entry.0 >= lsn).count() {
            8 => entries.recent.partition_point(|entry| entry.0 < lsn),
            count => entries.recent.len() - count,
        };
        let entry = entries.recent.get(index)?;
        (lsn > entries.evicted_lsn).then_some(entry.1)
    }
}
