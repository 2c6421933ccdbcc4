//! The newest durable batches, shared with the cursors without copying.

use std::collections::VecDeque;

use crate::batch::SMALL_BATCH_BYTES;
use crate::{FrameBatch, Lsn};

/// The memory that a batch needs besides its frames: its queue entry, the queue's spare capacity,
/// and its reference count.
const BATCH_OVERHEAD_BYTES: usize = 2 * size_of::<FrameBatch>() + 32;

/// Consecutive non-empty batches that end at the durable position, bounded in bytes.
#[derive(Debug)]
pub(crate) struct TailCache {
    batches: VecDeque<FrameBatch>,
    used_bytes: usize,
    capacity_bytes: usize,
}

impl TailCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            batches: VecDeque::new(),
            used_bytes: 0,
            capacity_bytes,
        }
    }

    pub fn push(&mut self, batch: FrameBatch) {
        self.used_bytes += batch.get_memory_bytes() + BATCH_OVERHEAD_BYTES;
        self.batches.push_back(batch);
        while self.used_bytes > self.capacity_bytes {
            self.evict_oldest();
        }
    }

    /// Evicts the batches that have no frame after `lsn`.
    pub fn evict_through(&mut self, lsn: Lsn) {
        while (self.batches.front()).is_some_and(|batch| batch.get_last().lsn <= lsn) {
            self.evict_oldest();
        }
    }

    /// Returns the batch that holds the first frame after `lsn`, if it is cached.
    pub fn find_batch(&self, lsn: Lsn) -> Option<&FrameBatch> {
        self.iterate_after(lsn)?.next()
    }

    /// As `find_batch`. If the batch is small, also returns the small batches that follow it, up
    /// to a total of `max_bytes`.
    pub fn find_batches(&self, lsn: Lsn, max_bytes: usize) -> Option<Vec<FrameBatch>> {
        let is_small = |batch: &FrameBatch| batch.get_length() < SMALL_BATCH_BYTES;
        let mut candidates = self.iterate_after(lsn)?;
        let first = candidates.next()?;
        let mut batches = vec![first.clone()];
        if is_small(first) {
            let mut total_bytes = first.get_length();
            let fitting = candidates.take_while(|batch| {
                total_bytes += batch.get_length();
                is_small(batch) && total_bytes <= max_bytes
            });
            batches.extend(fitting.cloned());
        }
        Some(batches)
    }

    /// Returns the batches that hold the next `max_bytes` after `lsn`, or none unless those are cached.
    pub fn list_batches(&self, lsn: Lsn, max_bytes: usize) -> Vec<FrameBatch> {
        let mut total_bytes = 0;
        let batches = self.iterate_after(lsn).into_iter().flatten();
        let needed = batches.take_while(|batch| {
            total_bytes += batch.get_length();
            total_bytes - batch.get_length() < max_bytes
        });
        needed.cloned().collect()
    }

    /// Replaces the batch that has the same frames, if it is still cached. The next push evicts
    /// what this adds.
    pub fn replace_batch(&mut self, batch: FrameBatch) {
        let get_range = |batch: &FrameBatch| (batch.get_previous(), batch.get_last());
        let index = (self.batches).partition_point(|old| old.get_last().lsn < batch.get_last().lsn);
        if let Some(old) = self.batches.get_mut(index)
            && get_range(old) == get_range(&batch)
        {
            self.used_bytes = self.used_bytes - old.get_memory_bytes() + batch.get_memory_bytes();
            *old = batch;
        }
    }

    fn iterate_after(&self, lsn: Lsn) -> Option<impl Iterator<Item = &FrameBatch>> {
        let index = self
            .batches
            .partition_point(|batch| batch.get_last().lsn <= lsn);
        let is_cached = self.batches.get(index)?.get_previous().lsn <= lsn;
        is_cached.then(|| self.batches.range(index..))
    }

    fn evict_oldest(&mut self) {
        let batch = self.batches.pop_front().expect("the cache is not empty");
        self.used_bytes -= batch.get_memory_bytes() + BATCH_OVERHEAD_BYTES;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BatchBuilder, DatabaseId, FrameKind, LogPosition};

    #[test]
    fn evicts_oldest_batches_to_stay_within_capacity() {
        let batch_bytes = crate::FRAME_HEADER_BYTES + 100 + BATCH_OVERHEAD_BYTES;
        let mut cache = TailCache::new(3 * batch_bytes);
        let mut builder = BatchBuilder::new(LogPosition::origin(DatabaseId(1)));
        for _ in 0..10 {
            builder.append(FrameKind::Commit, &[&[0; 100]]);
            cache.push(builder.take_batch());
        }
        let cached_lsns: Vec<_> = (0..=10)
            .filter_map(|lsn| Some(cache.find_batch(lsn)?.get_last().lsn))
            .collect();
        assert_eq!(cached_lsns, [8, 9, 10]);

        builder.append(FrameKind::Commit, &[&vec![0; 3 * batch_bytes]]);
        cache.push(builder.take_batch());
        assert_eq!((cache.batches.len(), cache.used_bytes), (0, 0));
    }
}
