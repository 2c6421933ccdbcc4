//! Bounds the work of one `FIND`.

use waybill_protocol::limits::{MAX_EXAMINED_BYTES, MAX_EXAMINED_ROW_COUNT, MAX_FOUND_BYTES};

/// What a `FIND` may still do. It returns a cursor once any part is used up, but never before its
/// first row, so every page makes progress.
#[derive(Clone, Copy, Debug)]
pub struct WorkBudget {
    /// The rows or index entries that it may examine.
    pub examined_row_count: usize,
    /// Their total length.
    pub examined_bytes: usize,
    /// The total length that the returned rows may have in the sink.
    pub found_bytes: usize,
}

impl Default for WorkBudget {
    fn default() -> Self {
        Self {
            examined_row_count: MAX_EXAMINED_ROW_COUNT,
            examined_bytes: MAX_EXAMINED_BYTES,
            found_bytes: MAX_FOUND_BYTES,
        }
    }
}

impl WorkBudget {
    #[inline]
    pub(crate) fn charge_examined_rows(&mut self, row_count: usize, row_length: usize) {
        self.examined_row_count = self.examined_row_count.saturating_sub(row_count);
        self.examined_bytes = self.examined_bytes.saturating_sub(row_count * row_length);
    }

    #[inline]
    pub(crate) fn charge_found_row(&mut self, length: usize) {
        self.found_bytes = self.found_bytes.saturating_sub(length);
    }

    #[inline]
    pub(crate) fn is_exhausted(&self) -> bool {
        self.examined_row_count == 0 || self.examined_bytes == 0 || self.found_bytes == 0
    }
}
