//! Gaps: key ranges in which a scan has met many deleted entries and no row.
//!
//! Each scan of a queue's head would otherwise pass all earlier deletions again. So scans report
//! their gaps, and the writer covers each with a range tombstone, which changes no row and which
//! later scans pass with one seek.

use std::collections::VecDeque;
use std::mem;

use parking_lot::Mutex;

use crate::TableId;

/// A longer gap is divided, because the writer passes over its entries in one step.
pub(crate) const MAX_GAP_LENGTH: u64 = 4096;
/// Further reports are dropped. The next scan repeats them.
const MAX_QUEUED_GAP_COUNT: usize = 256;

/// No row had `from <= key < before`.
pub(crate) struct Gap {
    pub from: Vec<u8>,
    pub before: Vec<u8>,
    /// The number of deleted entries that the scan passed.
    pub length: u64,
}

/// Collects the gaps of one scan.
#[derive(Default)]
pub(crate) struct GapFinder {
    /// `None` finds no gaps.
    min_length: Option<u64>,
    /// The deleted entries since the last row.
    length: u64,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    gaps: Vec<Gap>,
}

impl GapFinder {
    pub fn new(min_length: Option<u64>) -> Self {
        Self {
            min_length,
            ..Self::default()
        }
    }

    /// Keys must come in scan order.
    pub fn add_deleted_key(&mut self, key: &[u8]) {
        let Some(min_length) = self.min_length else {
            return;
        };
        // A gap omits its first entries, so that scattered deletions cost no copy.
        let omitted_count = min_length / 4;
        if self.length == omitted_count {
            key.clone_into(&mut self.first_key);
        }
        self.length += 1;
        if self.length >= min_length {
            key.clone_into(&mut self.last_key);
        }
        if self.length == MAX_GAP_LENGTH {
            self.end_gap();
            self.length = omitted_count;
            self.add_deleted_key(key);
        }
    }

    /// Must be called at each row.
    #[inline]
    pub fn end_gap(&mut self) {
        let length = mem::take(&mut self.length);
        if length > 0
            && self
                .min_length
                .is_some_and(|min_length| length >= min_length)
        {
            self.store_gap(length);
        }
    }

    pub fn take_gaps(&mut self) -> Vec<Gap> {
        self.end_gap();
        mem::take(&mut self.gaps)
    }

    #[cold]
    fn store_gap(&mut self, length: u64) {
        let mut keys = [&mut self.first_key, &mut self.last_key].map(mem::take);
        keys.sort();
        let [from, before] = keys;
        if from < before && self.gaps.len() < MAX_QUEUED_GAP_COUNT {
            self.gaps.push(Gap {
                from,
                before,
                length,
            });
        }
    }
}

/// A gap of `table` in the view with `sequence`.
pub(crate) struct GapReport {
    pub table: TableId,
    pub sequence: u64,
    pub gap: Gap,
}

/// Carries gaps from the scans to the writer.
pub(crate) struct GapQueue {
    pub min_gap_length: u64,
    reports: Mutex<VecDeque<GapReport>>,
}

impl GapQueue {
    pub fn new(min_gap_length: u64) -> Self {
        assert!(
            min_gap_length < MAX_GAP_LENGTH,
            "min_gap_length={min_gap_length} must be below {MAX_GAP_LENGTH}"
        );
        Self {
            min_gap_length,
            reports: Mutex::default(),
        }
    }

    pub fn push(&self, report: GapReport) {
        let mut reports = self.reports.lock();
        if reports.len() < MAX_QUEUED_GAP_COUNT {
            reports.push_back(report);
        }
    }

    pub fn pop(&self) -> Option<GapReport> {
        self.reports.lock().pop_front()
    }
}
