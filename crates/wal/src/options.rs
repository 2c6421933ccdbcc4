//! Sizes of the log's files and memory.

use crate::segment::{BLOCK_BYTES, align_up};

/// The size of the first segments of a log.
const MIN_SEGMENT_BYTES: u64 = 256 << 10;

/// A new segment holds at most this fraction of the retained log, which bounds both the space
/// allocated ahead and the amount by which truncation exceeds the requested retention.
const MIN_SEGMENT_COUNT: u64 = 8;

/// Settings of a log. They may differ between nodes and between starts.
#[derive(Clone, Debug)]
pub struct LogOptions {
    /// The size that segments reach as the retained log grows. A short log uses smaller segments.
    /// Any value works: a segment always accepts at least one frame.
    pub segment_size_bytes: u64,
    /// The memory for the newest frames, from which cursors read without I/O.
    pub tail_cache_bytes: usize,
    /// Only longer groups are packed. The default is the block to which a group is padded anyway.
    pub max_plain_group_bytes: usize,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            segment_size_bytes: 64 << 20,
            tail_cache_bytes: 64 << 20,
            max_plain_group_bytes: BLOCK_BYTES as usize,
        }
    }
}

impl LogOptions {
    /// Returns the file length of a new segment for a log that retains `retained_bytes`.
    pub(crate) fn choose_segment_bytes(&self, retained_bytes: u64) -> u64 {
        let proportional_bytes = (retained_bytes / MIN_SEGMENT_COUNT).max(MIN_SEGMENT_BYTES);
        let power_of_two = 1 << proportional_bytes.ilog2();
        align_up(self.segment_size_bytes.min(power_of_two)).max(2 * BLOCK_BYTES)
    }
}
