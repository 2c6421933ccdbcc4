//! Turns the reports of followers into the quorum LSN of a primary, and into its lag.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_engine::{Database, LoggedMembership, Membership, NodeId, Peer};
use waybill_wal::Lsn;

use super::lease::Lease;
use super::quorum::{Standing, find_quorum_value, find_replicated_lsn, find_standing};
use crate::protocol::{Process, Report, Timestamp};

/// What the primary of one epoch knows about its followers. Shared by its senders.
pub(crate) struct QuorumTracker {
    pub term: u64,
    /// The LSN of the epoch frame.
    pub first_lsn: Lsn,
    peer: Peer,
    process: Process,
    database: Arc<Database>,
    stalled_at: Mutex<Duration>,
    /// `None` once the epoch has ended.
    progress: Mutex<Option<Progress>>,
}

struct Progress {
    /// By the id of their [`Sender`](crate::Sender).
    followers: BTreeMap<u64, FollowerProgress>,
    /// When the last heartbeat was sent that a committing set of voters has answered.
    confirmed_at: Option<Timestamp>,
    lease: Lease,
    /// The frame that ended asynchronous replication, until no voters that lack it can be promoted.
    /// They would not know that this primary must be left unable to commit.
    first_synchronous_lsn: Option<Lsn>,
    /// The voters of earlier memberships that the operator has declared lost.
    lost_ids: Vec<NodeId>,
    /// The absent followers that a lost majority of the voters may have promoted.
    possible_successors: Vec<Peer>,
    /// Whether a follower has connected, left, changed its offer to vote or stored another
    /// follower set since the last refresh.
    has_follower_changed: bool,
}

/// The last report on one connection.
#[derive(Clone)]
pub(crate) struct FollowerProgress {
    pub peer: Peer,
    pub process: Process,
    pub report: Report,
    pub received_at: Duration,
    /// When the first report arrived.
    connected_at: Duration,
}

/// What a report calls for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ReportEffect {
    None,
    /// The membership may have to change.
    FollowerChanged,
    /// The follower must give up its node id, which another running process has too.
    DuplicateNodeId,
}

impl QuorumTracker {
    /// Creates the tracker of `process`, which has logged its epoch frame at `first_lsn`. See
    /// [`Lease::new`] for `voter_sets`.
    pub fn new(
        database: Arc<Database>,
        (peer, process): (Peer, Process),
        term: u64,
        first_lsn: Lsn,
        voter_sets: &[Vec<Peer>],
    ) -> Self {
        let memberships = database.get_memberships();
        let newest = (memberships.last()).expect("the epoch frame holds a membership");
        let progress = Progress {
            followers: BTreeMap::new(),
            confirmed_at: None,
            lease: Lease::new(&newest.membership, first_lsn, voter_sets),
            first_synchronous_lsn: None,
            lost_ids: Vec::new(),
            possible_successors: Vec::new(),
            has_follower_changed: false,
        };
        Self {
            term,
            first_lsn,
            peer,
            process,
            database,
            stalled_at: Mutex::new(Duration::MAX),
            progress: Mutex::new(Some(progress)),
        }
    }

    /// Takes a report from a follower that this epoch has accepted on the connection `sender_id`.
    pub fn record_report(
        &self,
        now: Duration,
        sender_id: u64,
        (peer, process): (&Peer, Process),
        report: Report,
    ) -> ReportEffect {
        let Some(progress) = &mut *self.progress.lock() else {
            return ReportEffect::None;
        };
        let mut has_changed = false;
        let follower = progress.followers.entry(sender_id).or_insert_with(|| {
            has_changed = true;
            // A primary that is declared current holds each commit, so no old disk can hide one
            // from the followers with which it starts.
            let is_trusted = process.is_trusted
                || (self.process.is_trusted && self.database.get_quorum_lsn() < self.first_lsn);
            FollowerProgress {
                peer: peer.clone(),
                process: Process {
                    is_trusted,
                    ..process
                },
                report,
                received_at: now,
                connected_at: now,
            }
        });
        has_changed |= follower.report.offers_vote != report.offers_vote
            || follower.report.followers_version != report.followers_version;
        follower.report = report;
        follower.received_at = now;
        if let Some(time) = report.heartbeat_time {
            (progress.lease).record_answer(peer.node_id, time, report.durable_lsn);
        }
        progress.has_follower_changed |= has_changed;
        self.advance_quorum(now, progress);
        if self.is_duplicate(sender_id, progress) {
            ReportEffect::DuplicateNodeId
        } else if has_changed {
            ReportEffect::FollowerChanged
        } else {
            ReportEffect::None
        }
    }

    /// Records that `node_id` was in no later term when it answered a request sent at `sent_at`.
    /// Its log ended at `lsn`.
    pub fn record_answer(&self, node_id: NodeId, sent_at: Duration, lsn: Lsn) {
        if let Some(progress) = &mut *self.progress.lock() {
            progress.lease.record_answer(node_id, sent_at.into(), lsn);
            (progress.possible_successors).retain(|peer| peer.node_id != node_id);
        }
    }

    /// Forgets the follower whose connection `sender_id` has ended.
    pub fn remove_follower(&self, sender_id: u64) {
        if let Some(progress) = &mut *self.progress.lock() {
            progress.has_follower_changed |= progress.followers.remove(&sender_id).is_some();
        }
    }

    /// Lets commits do without `node_ids`, which the newest membership has removed as lost. If a majority
    /// is then lost, the lease waits for `absent_followers` instead.
    pub fn record_lost_voters(&self, node_ids: &[NodeId], absent_followers: Vec<Peer>) {
        if let Some(progress) = &mut *self.progress.lock() {
            progress.lost_ids.extend(node_ids);
            if self.needs_lease(progress) && progress.lease.has_lost_majority(&progress.lost_ids) {
                progress.possible_successors = absent_followers;
            }
            (progress.possible_successors)
                .retain(|peer| !progress.lost_ids.contains(&peer.node_id));
            progress.lease.remove_lost_voters(&progress.lost_ids);
        }
    }

    /// Stops waiting for the possible successors among `node_ids`, which follow this primary.
    pub fn remove_possible_successors(&self, node_ids: &[NodeId]) {
        if let Some(progress) = &mut *self.progress.lock() {
            (progress.possible_successors).retain(|peer| !node_ids.contains(&peer.node_id));
        }
    }

    /// Returns the followers for which the lease waits in place of lost voters.
    pub fn list_possible_successors(&self) -> Vec<Peer> {
        (self.progress.lock().as_ref())
            .map_or_else(Vec::new, |progress| progress.possible_successors.clone())
    }

    /// Records that the epoch frame ends asynchronous replication.
    pub fn record_first_synchronous_epoch(&self) {
        if let Some(progress) = &mut *self.progress.lock() {
            progress.first_synchronous_lsn = Some(self.first_lsn);
        }
    }

    /// Logs `membership`, and returns its LSN.
    pub fn log_membership(&self, membership: &Membership) -> Lsn {
        // Held meanwhile, so that no lag is computed from fewer voters than the log names.
        let mut progress = self.progress.lock();
        let was_synchronous = self.database.is_synchronous();
        let needs_lease = (progress.as_ref()).is_some_and(|progress| self.needs_lease(progress));
        let lsn = self.database.append_membership(membership);
        if let Some(progress) = &mut *progress {
            if !was_synchronous {
                progress.first_synchronous_lsn = membership.is_synchronous().then_some(lsn);
            }
            progress.lease.change_voters(membership, lsn);
            (progress.lost_ids).retain(|&node_id| membership.find_voter(node_id).is_none());
            match needs_lease {
                true => progress.lease.remove_lost_voters(&progress.lost_ids),
                false => progress.lease.clear_changes(),
            }
            // Otherwise the lag would be unknown until the next report of a new voter.
            for FollowerProgress { peer, report, .. } in progress.followers.values() {
                if let Some(time) = report.heartbeat_time {
                    (progress.lease).record_answer(peer.node_id, time, report.durable_lsn);
                }
            }
        }
        lsn
    }

    /// Returns whether no set of voters that lacks the last membership can promote a node.
    pub fn is_membership_committed(&self) -> bool {
        if self.database.is_synchronous() {
            let memberships = self.database.get_memberships();
            (memberships.last()).is_some_and(|last| last.lsn <= self.database.get_quorum_lsn())
                && !self.has_unsettled_rise()
        } else {
            (self.progress.lock().as_ref()).is_some_and(|progress| progress.lease.is_settled())
        }
    }

    /// Returns whether voters that know only an earlier, asynchronous membership can promote a node.
    pub fn has_unsettled_asynchronous_change(&self) -> bool {
        if !self.database.is_synchronous() {
            return !self.is_membership_committed();
        }
        self.has_unsettled_rise()
    }

    /// See [`Lease::allows_disjoint_majorities`].
    pub fn allows_disjoint_majorities(&self, membership: &Membership) -> bool {
        (self.progress.lock().as_ref()).is_some_and(|progress| {
            self.needs_lease(progress) && progress.lease.allows_disjoint_majorities(membership)
        })
    }

    /// Returns whether commits wait until half of the voting followers hold a rise of k from 0.
    pub fn has_pending_rise(&self) -> bool {
        (self.progress.lock().as_ref())
            .is_some_and(|progress| progress.first_synchronous_lsn.is_some())
    }

    /// Returns whether a rise of k from 0 and a change of voters are both pending.
    fn has_unsettled_rise(&self) -> bool {
        (self.progress.lock().as_ref()).is_some_and(|progress| {
            progress.first_synchronous_lsn.is_some() && !progress.lease.is_settled()
        })
    }

    /// Returns whether some voters may know only an asynchronous membership.
    fn needs_lease(&self, progress: &Progress) -> bool {
        progress.first_synchronous_lsn.is_some() || !self.database.is_synchronous()
    }

    /// Returns the sets of voters that the lease of the next epoch in this term must cover.
    pub fn list_voter_sets(&self) -> Vec<Vec<Peer>> {
        let progress = self.progress.lock();
        (progress
            .iter()
            .filter(|progress| self.needs_lease(progress)))
        .flat_map(|progress| progress.lease.list_voter_sets().cloned())
        .collect()
    }

    /// Returns the earlier voters that have been silent for `timeout`, and keep a change unsettled.
    pub fn list_blocking_voters(&self, now: Duration, timeout: Duration) -> Vec<Peer> {
        let (progress, min_time) = (self.progress.lock(), now.saturating_sub(timeout));
        let Some(progress) = &*progress else {
            return Vec::new();
        };
        let mut voters = progress.lease.list_blocking_voters(min_time.into());
        voters.retain(|voter| !progress.lost_ids.contains(&voter.node_id));
        voters
    }

    /// Returns whether a follower has changed since the last refresh.
    pub fn has_follower_changed(&self) -> bool {
        (self.progress.lock().as_ref()).is_some_and(|progress| progress.has_follower_changed)
    }

    /// Recomputes the quorum LSN, and returns [`Self::list_live_followers`].
    pub fn refresh_followers(&self, now: Duration, timeout: Duration) -> Vec<FollowerProgress> {
        if let Some(progress) = &mut *self.progress.lock() {
            // The membership, or the primary's own log, may have changed since the last report.
            self.advance_quorum(now, progress);
            progress.has_follower_changed = false;
            if !self.needs_lease(progress) {
                progress.lease.clear_changes();
            }
        }
        self.list_live_followers(now, timeout)
    }

    /// Returns the connected followers that have reported within `timeout`.
    pub fn list_live_followers(&self, now: Duration, timeout: Duration) -> Vec<FollowerProgress> {
        let progress = self.progress.lock();
        let followers = (progress.iter()).flat_map(|progress| progress.followers.values());
        let live = followers.filter(|follower| now < follower.received_at + timeout);
        live.cloned().collect()
    }

    /// Returns the latest time at which no later primary can have acknowledged a commit. The
    /// monotonic clock may have stood still before `clock_running_since`.
    pub fn get_confirmed_time(
        &self,
        now: Duration,
        clock_running_since: Option<Duration>,
    ) -> Option<Timestamp> {
        let progress = self.progress.lock();
        let progress = progress.as_ref()?;
        if self.database.is_synchronous() || !progress.possible_successors.is_empty() {
            progress.confirmed_at
        } else {
            (progress.lease.get_confirmed_time(now, clock_running_since)).max(progress.confirmed_at)
        }
    }

    /// Sets the time from which the primary's disk counts as stalled. The supervisor keeps moving
    /// it, unless the log hangs or the disk blocks the supervisor itself.
    pub fn set_stall_time(&self, time: Duration) {
        *self.stalled_at.lock() = time;
    }

    /// Returns whether the primary can sync, and a committing set has answered within `timeout`.
    pub fn has_quorum(&self, now: Duration, timeout: Duration) -> bool {
        let is_recent = |time: Timestamp| time.get_age(now) < timeout;
        !self.database.is_synchronous()
            || (now < *self.stalled_at.lock()
                && self.get_confirmed_time(now, None).is_some_and(is_recent))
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

    /// Returns whether another process with the node id of `sender_id` has the better claim to it,
    /// and has run since this one connected. The connection of an ended process can stay open.
    fn is_duplicate(&self, sender_id: u64, progress: &Progress) -> bool {
        let follower = &progress.followers[&sender_id];
        let mut others = progress.followers.values().filter(|other| {
            other.peer.node_id == follower.peer.node_id
                && other.process.id != follower.process.id
                && other.report.heartbeat_time > Some(follower.connected_at.into())
        });
        others.any(|other| {
            // Until a change is committed, it may need either process.
            let [LoggedMembership { membership, .. }] = &self.database.get_memberships()[..] else {
                return false;
            };
            let get_claim = |claimant: &FollowerProgress| {
                let standing = find_standing(membership, &claimant.peer, claimant.process);
                (
                    standing.is_some_and(|(_, standing)| standing == Standing::Confirmed),
                    membership.voters.contains(&claimant.peer),
                    std::cmp::Reverse((claimant.connected_at, claimant.process.id)),
                )
            };
            get_claim(other) > get_claim(follower)
        })
    }

    fn advance_quorum(&self, now: Duration, progress: &mut Progress) {
        let is_synchronous = self.database.is_synchronous();
        (progress.first_synchronous_lsn)
            .take_if(|lsn| !is_synchronous || progress.lease.has_reached(*lsn));
        if !is_synchronous {
            return;
        }
        // Read before the memberships, which then include all that are logged up to this LSN.
        let durable_lsn = self.database.get_log().get_durable_position().lsn;
        let memberships = self.database.get_memberships();
        // A pending rise of k lets only its reversal commit, and that bounds no lag.
        let has_pending_rise = progress.first_synchronous_lsn.is_some();
        if has_pending_rise
            && (memberships.last()).is_some_and(|last| last.membership.is_synchronous())
        {
            return;
        }
        let mut lsn = self.find_reported_value(&memberships, progress, durable_lsn, |report| {
            Some((report.withheld_lsn.unwrap_or(report.durable_lsn)).min(durable_lsn))
        });
        let followers = progress.followers.values();
        if (followers.clone()).any(|follower| follower.report.withheld_lsn.is_some()) {
            let copies = followers.map(|other| (other.peer.node_id, other.report.durable_lsn));
            let copies = copies.chain([(self.peer.node_id, durable_lsn)]);
            lsn = lsn.min(find_replicated_lsn(&memberships, copies));
        }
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
        if has_pending_rise {
            return;
        }
        let time = self.find_reported_value(&memberships, progress, now.into(), |report| {
            report.heartbeat_time
        });
        progress.confirmed_at = progress.confirmed_at.max(time);
        // Otherwise ordinary writes would use up the reserve that a remedy needs to commit.
        let has_disk_space = self.find_reported_value(&memberships, progress, true, |report| {
            Some(!report.is_disk_low)
        });
        self.database
            .set_quorum_disk_low(has_disk_space == Some(false));
    }

    /// Returns the highest value that a committing set of voters has reached.
    fn find_reported_value<T: Ord + Copy>(
        &self,
        memberships: &[LoggedMembership],
        progress: &Progress,
        own_value: T,
        get_value: impl Fn(&Report) -> Option<T>,
    ) -> Option<T> {
        let values = progress.followers.values().filter_map(|follower| {
            Some((
                &follower.peer,
                follower.process,
                get_value(&follower.report)?,
            ))
        });
        let own = (&self.peer, self.process, own_value);
        find_quorum_value(
            memberships,
            values.chain([own]).collect(),
            &progress.lost_ids,
        )
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use waybill_engine::{DatabaseOptions, EpochStart, Stage, SystemClock, create_database};
    use waybill_faultfs::FaultFileSystem;
    use waybill_wal::DatabaseId;

    use super::super::quorum::tests::{create_membership, create_peer, create_process};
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
        let tracker = QuorumTracker::new(
            database.clone(),
            (create_peer(0), create_process(0)),
            3,
            3,
            &[],
        );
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
                is_clone: false,
                has_paused: false,
                needs_frames: false,
                is_disk_low: false,
                downstream_backlog_bytes: 0,
                withheld_lsn: None,
                followers_version: None,
            };
            let follower = (&create_peer(index), create_process(index));
            tracker.record_report(Duration::ZERO, index, follower, report);
            assert_eq!(
                database.get_quorum_lsn(),
                expected_lsn,
                "node {index} at LSN {durable_lsn}"
            );
        }
    }
}
