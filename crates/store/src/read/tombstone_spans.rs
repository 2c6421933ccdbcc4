//! Tombstone spans: key ranges in which a scan has met many deleted entries and no row.
//!
//! Each scan of a queue's head would otherwise pass all earlier deletions again. So scans report
//! their spans, and the writer covers each with a range tombstone, which changes no row and which
//! later scans pass with one seek.

use std::collections::VecDeque;
use std::mem;

use parking_lot::Mutex;

use crate::{SequenceNumber, TableId};

/// A longer span is divided, because the writer passes over its entries in one step.
pub(crate) const MAX_SPAN_LENGTH: u64 = 4096;
/// Further reports are dropped. The next scan repeats them.
const MAX_QUEUED_SPAN_COUNT: usize = 256;

/// No row had `from <= key < before`.
pub(crate) struct TombstoneSpan {
    pub from: Vec<u8>,
    pub before: Vec<u8>,
    /// The number of deleted entries that the scan passed.
    pub length: u64,
}

/// Collects the spans of one scan.
#[derive(Default)]
pub(crate) struct SpanFinder {
    /// `None` finds no spans.
    min_length: Option<u64>,
    /// The deleted entries since the last row.
    length: u64,
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    spans: Vec<TombstoneSpan>,
}

impl SpanFinder {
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
        // A span omits its first entries, so that scattered deletions cost no copy.
        let omitted_count = min_length / 4;
        if self.length == omitted_count {
            key.clone_into(&mut self.first_key);
        }
        self.length += 1;
        if self.length >= min_length {
            key.clone_into(&mut self.last_key);
        }
        if self.length == MAX_SPAN_LENGTH {
            self.end_span();
            self.length = omitted_count;
            self.add_deleted_key(key);
        }
    }

    /// Must be called at each row.
    #[inline]
    pub fn end_span(&mut self) {
        let length = mem::take(&mut self.length);
        if length > 0
            && self
                .min_length
                .is_some_and(|min_length| length >= min_length)
        {
            self.store_span(length);
        }
    }

    pub fn take_spans(&mut self) -> Vec<TombstoneSpan> {
        self.end_span();
        mem::take(&mut self.spans)
    }

    #[cold]
    fn store_span(&mut self, length: u64) {
        let mut keys = [&mut self.first_key, &mut self.last_key].map(mem::take);
        keys.sort();
        let [from, before] = keys;
        if from < before && self.spans.len() < MAX_QUEUED_SPAN_COUNT {
            self.spans.push(TombstoneSpan {
                from,
                before,
                length,
            });
        }
    }
}

/// A span of `table` in the view with `sequence`.
pub(crate) struct SpanReport {
    pub table: TableId,
    pub sequence: SequenceNumber,
    pub span: TombstoneSpan,
}

/// Carries spans from the scans to the writer.
pub(crate) struct SpanQueue {
    pub min_tombstone_span_length: u64,
    reports: Mutex<VecDeque<SpanReport>>,
}

impl SpanQueue {
    pub fn new(min_tombstone_span_length: u64) -> Self {
        assert!(
            min_tombstone_span_length < MAX_SPAN_LENGTH,
            "min_tombstone_span_length={min_tombstone_span_length} must be below {MAX_SPAN_LENGTH}"
        );
        Self {
            min_tombstone_span_length,
            reports: Mutex::default(),
        }
    }

    pub fn push(&self, report: SpanReport) {
        let mut reports = self.reports.lock();
        if reports.len() < MAX_QUEUED_SPAN_COUNT {
            reports.push_back(report);
        }
    }

    pub fn pop(&self) -> Option<SpanReport> {
        self.reports.lock().pop_front()
    }
}
