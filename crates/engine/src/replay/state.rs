//! What replay knows besides the rows. A checkpoint stores it as its metadata.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use waybill_store::Checkpoint;
use waybill_vfs::StorageError;
use waybill_wal::{LogPosition, Lsn};

use super::{CommitTimes, PendingPurges};
use crate::LoggedMembership;
use crate::catalog::Catalog;
use crate::format::payload::EpochHeader;

/// The frames that one start of a primary logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// The random id in the epoch frame.
    pub id: u64,
    /// The term of the primary.
    pub term: u64,
    /// The LSN of the epoch frame.
    pub first_lsn: Lsn,
    /// The LSN of the frame before it. It is below `first_lsn - 1` after an LSN jump.
    pub previous_lsn: Lsn,
}

impl Epoch {
    pub(crate) fn new(header: &EpochHeader, first_lsn: Lsn, previous_lsn: Lsn) -> Self {
        Self {
            id: header.id,
            term: header.term,
            first_lsn,
            previous_lsn,
        }
    }
}

/// The result of replaying the log through `position`, without the rows.
#[derive(Clone, Debug)]
pub struct ReplayState {
    /// The last replayed frame.
    pub position: LogPosition,
    /// The last commit frame at or before `position`.
    pub commit_lsn: Lsn,
    pub catalog: Arc<Catalog>,
    pub epochs: Vec<Epoch>,
    pub membership: Option<LoggedMembership>,
    pub commit_ids: CommitIdExpiry,
    pub commit_times: CommitTimes,
    /// Unlike the other fields, it differs between nodes.
    pub purges: PendingPurges,
}

/// The metadata of a checkpoint.
#[derive(Clone, Debug)]
pub struct CheckpointMetadata {
    pub state: ReplayState,
    /// The ids of the imports that are open at `state.position`.
    pub open_imports: Vec<Lsn>,
    /// The frame before the oldest open import, or `state.position`. Recovery reads from here.
    pub replay_after: LogPosition,
}

impl CheckpointMetadata {
    /// Returns the metadata of an empty database.
    pub fn new(origin: LogPosition) -> Self {
        let state = ReplayState {
            position: origin,
            commit_lsn: origin.lsn,
            catalog: Arc::default(),
            epochs: Vec::new(),
            membership: None,
            commit_ids: CommitIdExpiry::default(),
            commit_times: CommitTimes::default(),
            purges: PendingPurges::default(),
        };
        Self {
            state,
            open_imports: Vec::new(),
            replay_after: origin,
        }
    }

    /// `directory` names the store in errors.
    pub fn decode(checkpoint: &Checkpoint, directory: &Path) -> Result<Self, StorageError> {
        Self::decode_bytes(&checkpoint.metadata).map_err(|error| {
            StorageError::corrupt(
                directory,
                0,
                format!("invalid checkpoint metadata: {error}"),
            )
        })
    }
}

/// Translates the retention of commit ids from primary uptime into an LSN.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommitIdExpiry {
    pub retention_ms: u64,
    /// The uptime of the last commit.
    pub uptime_ms: u64,
    /// The ids of all commits below this LSN have expired.
    pub expiry_lsn: Lsn,
    /// The uptime, plus the discounted gaps since, and the LSN of sampled commits that have not
    /// expired, oldest first.
    samples: VecDeque<(u64, Lsn)>,
}

impl CommitIdExpiry {
    /// Samples per retention period. Ids outlive their retention by up to one sample interval.
    pub const SAMPLE_COUNT: u64 = 64;

    #[inline]
    pub fn record_commit(&mut self, uptime_ms: u64, lsn: Lsn) {
        let interval_ms = self.retention_ms / Self::SAMPLE_COUNT;
        // No client may have been able to reach the primary during a gap between two commits, so it
        // counts as at most one interval.
        let gap_ms = uptime_ms.saturating_sub(std::mem::replace(&mut self.uptime_ms, uptime_ms));
        if let discount_ms @ 1.. = gap_ms.saturating_sub(interval_ms.max(1)) {
            for sample in &mut self.samples {
                sample.0 += discount_ms;
            }
        }
        if self
            .samples
            .back()
            .is_some_and(|sample| uptime_ms <= sample.0 + interval_ms)
        {
            return;
        }
        self.samples.push_back((uptime_ms, lsn));
        while let Some((_, lsn)) = self
            .samples
            .pop_front_if(|sample| sample.0.saturating_add(self.retention_ms) < uptime_ms)
        {
            self.expiry_lsn = lsn;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_ids_expire_soon_after_retention_and_never_before() {
        let mut expiry = CommitIdExpiry {
            retention_ms: 6400,
            ..CommitIdExpiry::default()
        };
        for time_ms in 1..20_000u64 {
            expiry.record_commit(time_ms, time_ms);
            let oldest_required_lsn = time_ms.saturating_sub(6400);
            assert!(expiry.expiry_lsn <= oldest_required_lsn);
            assert!(expiry.expiry_lsn + 202 >= oldest_required_lsn);
        }
    }
}
