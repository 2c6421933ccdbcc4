//! The frames that the change feed has recently read from the disk.
//!
//! A page usually ends inside a batch. Without that batch, the next page would have to seek to its
//! cursor, which reads and unpacks far more of the log than a page holds.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use waybill_wal::{CursorError, FrameBatch, Log, LogCursor, Lsn};

/// A read of the log's memory tail needs no seek.
const MEMORY_READ_BYTES: usize = 256 << 10;
const DISK_READ_BYTES: usize = 512 << 10;
/// A consumer uses one batch, or two inside a large transaction.
const MAX_BATCH_COUNT: usize = 16;

/// Batches of applied frames, which never change. The most recently used one is the last.
#[derive(Default)]
pub struct FeedCache(Mutex<VecDeque<FrameBatch>>);

impl FeedCache {
    /// Returns frames that follow `after_lsn`, which is below `applied_lsn`. `cursor` saves the
    /// seek of a call that continues the previous one.
    pub fn read_frames(
        &self,
        log: &Arc<Log>,
        cursor: &mut Option<LogCursor>,
        after_lsn: Lsn,
        applied_lsn: Lsn,
    ) -> Result<FrameBatch, CursorError> {
        if after_lsn >= log.get_start_position().lsn
            && let Some(batch) = self.find_batch(after_lsn)
        {
            return Ok(batch.split_after(after_lsn).1);
        }
        let cursor = match cursor {
            Some(cursor) if cursor.get_position().lsn == after_lsn => cursor,
            _ => cursor.insert(log.open_cursor(after_lsn)?.ok_or(CursorError::Truncated)?),
        };
        if let Some(batch) = cursor.read_cached(MEMORY_READ_BYTES) {
            return Ok(batch);
        }
        let batch = cursor.read_batch(DISK_READ_BYTES)?;
        if batch.get_last().lsn <= applied_lsn {
            self.insert_batch(batch.clone());
        }
        Ok(batch)
    }

    /// Returns the batch that has the frame after `lsn`.
    fn find_batch(&self, lsn: Lsn) -> Option<FrameBatch> {
        let mut batches = self.0.lock();
        let index = (batches.iter())
            .rposition(|batch| (batch.get_previous().lsn..batch.get_last().lsn).contains(&lsn))?;
        let batch = batches.remove(index)?;
        batches.push_back(batch.clone());
        Some(batch)
    }

    fn insert_batch(&self, batch: FrameBatch) {
        let mut batches = self.0.lock();
        if batches.len() == MAX_BATCH_COUNT {
            batches.pop_front();
        }
        batches.push_back(batch);
    }
}
