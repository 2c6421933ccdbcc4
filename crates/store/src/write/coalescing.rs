//! Replaces the [tombstone spans](crate::read::tombstone_spans) that scans report with range tombstones.

use super::{StoreWriter, WriterTable};
use crate::key::KeyRange;
use crate::read::tombstone_spans::{MAX_SPAN_LENGTH, SpanReport};

impl<S> StoreWriter<S> {
    /// Covers some of the ranges in which scans have passed many deleted rows with range
    /// tombstones. No row changes. Returns whether there was any work.
    pub fn coalesce_tombstones(&mut self) -> bool {
        let mut total_length = 0;
        while total_length < MAX_SPAN_LENGTH
            && let Some(report) = self.store.span_queue.pop()
        {
            if total_length == 0 {
                self.finish_inserts();
                self.sequence_lsn = None;
                self.sequence = self.sequence.next();
            }
            total_length += report.span.length;
            let table = self.tables.get(&report.table);
            if table.is_some_and(|table| table.confirm_span(&report)) {
                self.add_range_tombstone(
                    report.table,
                    &report.span.from,
                    &report.span.before,
                    self.sequence,
                );
            }
        }
        total_length > 0
    }
}

impl WriterTable {
    /// Returns whether the range of `report` is certain to have no row now.
    fn confirm_span(&self, report: &SpanReport) -> bool {
        let range = KeyRange {
            lower: &report.span.from,
            upper: Some(&report.span.before),
        };
        report.sequence >= self.sealed_sequence
            && !self
                .active_layer
                .as_ref()
                .is_some_and(|layer| layer.has_row_in(range))
    }
}
