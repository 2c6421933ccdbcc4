//! Bounds the LSN of the conflict with a given key, so that most commits search none.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use waybill_wal::Lsn;

use super::IdKey;

/// The buckets take 1/1,024 of the budget of the ids.
const BUDGET_BYTES_PER_BUCKET: u64 = 1024 * size_of::<Lsn>() as u64;
const MAX_BUCKET_COUNT: u64 = 1 << 17;

pub struct ConflictLsns {
    /// The highest of `bucket_end_lsns`.
    end_lsn: AtomicU64,
    /// Each is above the LSN of every conflict in the index whose key selects that bucket.
    bucket_end_lsns: Box<[AtomicU64]>,
}

impl ConflictLsns {
    /// Any record below `end_lsn` may be a conflict.
    pub fn new(end_lsn: Lsn, budget_bytes: u64) -> Self {
        let bucket_count = (budget_bytes / BUDGET_BYTES_PER_BUCKET).clamp(1, MAX_BUCKET_COUNT);
        Self {
            end_lsn: end_lsn.into(),
            bucket_end_lsns: (0..bucket_count).map(|_| end_lsn.into()).collect(),
        }
    }

    /// The calls must be in LSN order.
    pub fn record_conflict(&self, key: &IdKey, lsn: Lsn) {
        self.get_bucket(key).store(lsn + 1, SeqCst);
        self.end_lsn.store(lsn + 1, SeqCst);
    }

    /// Returns the key from `get_key` and an LSN above its conflict, unless it has none from `min_lsn` on.
    #[inline]
    pub fn find_end_lsn(
        &self,
        get_key: impl FnOnce() -> IdKey,
        min_lsn: Lsn,
    ) -> Option<(IdKey, Lsn)> {
        let key = (self.end_lsn.load(SeqCst) > min_lsn).then(get_key)?;
        let end_lsn = self.get_bucket(&key).load(SeqCst);
        (end_lsn > min_lsn).then_some((key, end_lsn))
    }

    #[inline]
    fn get_bucket(&self, key: &IdKey) -> &AtomicU64 {
        let hash = u128::from_le_bytes(*key) as u32;
        &self.bucket_end_lsns[(hash as usize * self.bucket_end_lsns.len()) >> u32::BITS]
    }
}
