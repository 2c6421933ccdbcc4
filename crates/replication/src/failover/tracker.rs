//! Turns the reports of followers into the quorum LSN of a primary.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use waybill_engine::{Database, NodeId, Peer};
use waybill_wal::Lsn;

use super::quorum::find_quorum_value;
use crate::protocol::{Report, Timestamp};

/// What the primary of one epoch knows about its followers. Shared by its senders.
pub(crate) struct QuorumTracker {
    pub term: u64,
    /// The LSN of the epoch frame.
    pub first_lsn: Lsn,
    node_id: NodeId,
    database: Arc<Database>,
    is_stalled: AtomicBool,
    /// `None` once the epoch has ended.
    progress: Mutex<Option<Progress>>,
}

#[derive(Default)]
struct Progress {
    followers: BTreeMap<NodeId, FollowerProgress>,
    confirmed_at: Option<Timestamp>,
    /// Whether a follower has connected, moved or changed its offer to vote since the last refresh.
    has_follower_changed: bool,
}

/// The last report of a follower.
#[derive(Clone)]
pub(crate) struct FollowerProgress {
    pub peer: Peer,
    pub report: Report,
    pub received_at: Duration,
}

impl QuorumTracker {
    pub fn new(database: Arc<Database>, node_id: NodeId, term: u64, first_lsn: Lsn) -> Self {
        Self {
            term,
            first_lsn,
            node_id,
            database,
            is_stalled: AtomicBool::new(false),
            progress: Mutex::new(Some(Progress::default())),
        }
    }

    /// Takes a report from a follower that this epoch has accepted. Returns whether the report may
    /// call for another membership.
    pub fn record_report(&self, now: Duration, peer: &Peer, report: Report) -> bool {
        let Some(progress) = &mut *self.progress.lock() else {
            return false;
        };
        let follower = FollowerProgress {
            peer: peer.clone(),
            report,
            received_at: now,
        };
        let previous = progress.followers.insert(peer.node_id, follower);
        let has_changed = previous.is_none_or(|previous| {
            previous.peer != *peer || previous.report.offers_vote != report.offers_vote
        });
        progress.has_follower_changed |= has_changed;
        self.advance_quorum(now, progress);
        has_changed
    }

    /// Returns whether such a report has arrived since the last refresh.
    pub fn has_follower_changed(&self) -> bool {
        (self.progress.lock().as_ref()).is_some_and(|progress| progress.has_follower_changed)
    }

    /// Forgets the followers that were silent for `timeout`, and returns the others.
    pub fn refresh_followers(&self, now: Duration, timeout: Duration) -> Vec<FollowerProgress> {
        let Some(progress) = &mut *self.progress.lock() else {
            return Vec::new();
        };
        // The membership, or the primary's own log, may have changed since the last report.
        self.advance_quorum(now, progress);
        progress.has_follower_changed = false;
        (progress.followers).retain(|_, follower| now < follower.received_at + timeout);
        progress.followers.values().cloned().collect()
    }

    /// Returns the latest time at which no later primary can have existed: a committing set of
    /// voters has answered a heartbeat sent then. An asynchronous primary takes this on trust.
    pub fn get_confirmed_time(&self, now: Duration) -> Option<Timestamp> {
        match self.database.is_synchronous() {
            true => self.progress.lock().as_ref()?.confirmed_at,
            false => Some(now.into()),
        }
    }

    /// Sets whether the primary's own syncs hang.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, Relaxed);
    }

    /// Returns whether the primary can sync, and a committing set has answered within `timeout`.
    pub fn has_quorum(&self, now: Duration, timeout: Duration) -> bool {
        !(self.is_stalled.load(Relaxed) && self.database.is_synchronous())
            && self
                .get_confirmed_time(now)
                .is_some_and(|time| time.get_age(now) < timeout)
    }

    /// Returns whether commits wait for the syncs of `node_id`.
    pub fn awaits_follower(&self, node_id: NodeId) -> bool {
        let memberships = self.database.get_memberships();
        self.database.is_synchronous()
            && (memberships.iter()).any(|logged| logged.membership.find_voter(node_id).is_some())
    }

    /// Ignores all later reports.
    pub fn close(&self) {
        *self.progress.lock() = None;
    }

    fn advance_quorum(&self, now: Duration, progress: &mut Progress) {
        // Read before the memberships, which then include all that are logged up to this LSN.
        let durable_lsn = self.database.get_log().get_durable_position().lsn;
        let memberships = self.database.get_memberships();
        let get_report = |node_id| {
            progress
                .followers
                .get(&node_id)
                .map(|follower| follower.report)
        };
        let lsn = find_quorum_value(&memberships, |node_id| match node_id == self.node_id {
            true => Some(durable_lsn),
            false => Some(get_report(node_id)?.durable_lsn.min(durable_lsn)),
        });
        // A frame of an earlier term can still be replaced, however many voters hold it, until a
        // frame of this term is committed after it.
        let lsn = lsn.filter(|&lsn| lsn >= self.first_lsn);
        // What a follower has replayed is committed. A crash can make the primary forget that, and
        // then wait for a replaced membership whose voters are gone.
        let reports = progress.followers.values().map(|follower| follower.report);
        let replayed_lsns = reports.map(|report| report.applied_lsn.min(report.durable_lsn));
        if let Some(lsn) = lsn.max(replayed_lsns.max()) {
            self.database.advance_quorum_lsn(lsn);
        }
        let time = find_quorum_value(&memberships, |node_id| match node_id == self.node_id {
            true => Some(now.into()),
            false => get_report(node_id)?.heartbeat_time,
        });
        progress.confirmed_at = progress.confirmed_at.max(time);
        // Otherwise ordinary writes would use up the reserve that a remedy needs to commit.
        let has_disk_space = find_quorum_value(&memberships, |node_id| {
            Some(node_id == self.node_id || !get_report(node_id)?.is_disk_low)
        });
        self.database
            .set_quorum_disk_low(has_disk_space == Some(false));
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use waybill_engine::{DatabaseOptions, EpochStart, Stage, SystemClock, create_database};
    use waybill_faultfs::FaultFileSystem;
    use waybill_wal::DatabaseId;

    use super::super::quorum::tests::{create_membership, create_peer};
    use super::*;

    #[test]
    fn earlier_terms_commit_only_with_a_frame_of_this_term_on_enough_voters() {
        let (file_system, directory) = (
            FaultFileSystem::with_seed(0).to_shared(),
            Path::new("/data"),
        );
        let options = DatabaseOptions::default();
        create_database(&file_system, directory, DatabaseId(1)).unwrap();
        let database = Database::open(
            &file_system,
            directory,
            DatabaseId(1),
            options,
            Arc::new(SystemClock),
        )
        .unwrap();
        for term in 1..=3 {
            database.append_epoch(&EpochStart {
                id: term,
                term,
                jump_lsn: None,
                membership: Some(create_membership(0..5, 2)),
            });
        }
        assert!(
            database.run_stage(Stage::Write).unwrap()
                && database.run_stage(Stage::Witness).unwrap()
        );
        let tracker = QuorumTracker::new(database.clone(), NodeId(0), 3, 3);
        // (reporting node, its durable and applied LSNs, expected quorum LSN). Node 9 is not a voter.
        for (index, durable_lsn, applied_lsn, expected_lsn) in [
            (1, 2, 0, 0),
            (2, 2, 0, 0),
            (1, 3, 0, 0),
            (9, 3, 0, 0),
            (9, 3, 1, 1),
            (2, 3, 0, 3),
        ] {
            let report = Report {
                sent_at: Timestamp(0),
                durable_lsn,
                applied_lsn,
                heartbeat_time: None,
                offers_vote: true,
                has_paused: false,
                is_disk_low: false,
                downstream_backlog_bytes: 0,
            };
            tracker.record_report(Duration::ZERO, &create_peer(index), report);
            assert_eq!(
                database.get_quorum_lsn(),
                expected_lsn,
                "node {index} at LSN {durable_lsn}"
            );
        }
    }
}
