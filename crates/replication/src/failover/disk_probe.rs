//! Checks that a successor's disk could carry a primary's log, before a slow primary resigns.
//!
//! A follower syncs fewer and larger groups than its primary. So under a limit on throughput that
//! all disks share, the primary alone is slow, and its successor would be too. Only further load
//! on the followers' disks tells that from a bad disk.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngCore;
use waybill_engine::NodeId;
use waybill_vfs::{IoContext, OpenMode, StorageError};

use crate::NodeState;

const FILE_NAME: &str = "probe";
/// Together more than the bursts that throttled disks allow, in both bytes and operations.
const SYNC_COUNT: u64 = 32;
const WRITE_BYTES: usize = 256 << 10;
/// The longest time between two probes, in election timeouts.
const MAX_INTERVAL_FACTOR: u32 = 64;

/// The primary's record of its last request for a probe.
pub(super) struct DiskProbe {
    election_timeout: Duration,
    requested_at: Option<Duration>,
    /// Doubles while probes fail, because they slow down disks that are already too slow.
    interval: Duration,
    /// The nodes that have answered in time.
    passed_ids: BTreeSet<NodeId>,
}

impl DiskProbe {
    pub fn new(election_timeout: Duration) -> Self {
        Self {
            election_timeout,
            requested_at: None,
            interval: election_timeout,
            passed_ids: BTreeSet::new(),
        }
    }

    /// Returns whether the caller must now ask the followers for a probe.
    pub fn start_if_due(&mut self, now: Duration) -> bool {
        let max_interval = MAX_INTERVAL_FACTOR * self.election_timeout;
        self.interval = match self.requested_at {
            Some(time) if now < time + self.interval => return false,
            Some(time) if now < time + 2 * max_interval => (2 * self.interval).min(max_interval),
            _ => self.election_timeout,
        };
        self.requested_at = Some(now);
        self.passed_ids.clear();
        true
    }

    /// Takes the answer of `node_id` to any request that was sent at `sent_at`.
    pub fn record_answer(&mut self, now: Duration, sent_at: Duration, node_id: NodeId) {
        if self.requested_at == Some(sent_at) && now < sent_at + self.election_timeout / 3 {
            self.passed_ids.insert(node_id);
        }
    }

    pub fn has_passed(&self, now: Duration, node_id: NodeId) -> bool {
        self.passed_ids.contains(&node_id)
            && (self.requested_at).is_some_and(|time| now < time + self.election_timeout)
    }
}

impl NodeState {
    /// Writes and syncs a temporary file as a busy primary does its log. Blocks meanwhile.
    pub(crate) fn probe_disk(&self) -> Result<(), StorageError> {
        let path = self.options.data_directory.join(FILE_NAME);
        let file = (self.file_system.open(&path, OpenMode::Create)).context("create", &path)?;
        (self.file_system.remove_file(&path)).context("remove", &path)?;
        // Storage may compress zeros.
        let mut bytes = vec![0; WRITE_BYTES];
        self.random.lock().fill_bytes(&mut bytes);
        for index in 0..SYNC_COUNT {
            (file.write_all_at(&bytes, index * WRITE_BYTES as u64)).context("write", &path)?;
            file.sync_data().context("sync", &path)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(1);

    #[test]
    fn only_a_prompt_and_recent_answer_to_the_probe_passes() {
        let at = Duration::from_millis;
        let mut probe = DiskProbe::new(TIMEOUT);
        assert!(probe.start_if_due(at(100)));
        probe.record_answer(at(200), at(100), NodeId(1));
        probe.record_answer(at(200), at(150), NodeId(2));
        probe.record_answer(at(500), at(100), NodeId(3));
        let results = [1, 2, 3].map(|id| probe.has_passed(at(500), NodeId(id)));
        assert_eq!(results, [true, false, false]);
        assert!(!probe.has_passed(at(1100), NodeId(1)));
    }

    #[test]
    fn probes_back_off_until_none_was_needed_for_long() {
        let mut probe = DiskProbe::new(TIMEOUT);
        let start_times: Vec<u64> = ((0..200).chain(400..403))
            .filter(|&seconds| probe.start_if_due(Duration::from_secs(seconds)))
            .collect();
        assert_eq!(start_times, [0, 1, 3, 7, 15, 31, 63, 127, 191, 400, 401]);
    }
}
