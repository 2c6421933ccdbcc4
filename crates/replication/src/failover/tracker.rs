//! Turns the reports of followers into the commit LSN of a primary, and into its lag.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use waybill_engine::{Database, LoggedMembership, Membership, NodeId, Peer, Voter};
use waybill_wal::Lsn;

use super::quorum::{Participant, count_voters, find_reached_value, is_quorum, names_followers};
use crate::protocol::{Report, Timestamp};

/// Bounds what peers can make the primary remember.
const MAX_APPLICANT_COUNT: usize = 128;

/// What the primary of one epoch knows about its followers. Shared by its senders.
pub(crate) struct QuorumTracker {
    pub term: u64,
    /// The LSN of the epoch frame.
    pub first_lsn: Lsn,
    primary: Participant,
    database: Arc<Database>,
    stalled_at: Mutex<Duration>,
    /// `None` once the epoch has ended.
    progress: Mutex<Option<Progress>>,
}

struct Progress {
    logged: Arc<LoggedMembership>,
    /// By the id of their [`Sender`](crate::Sender).
    followers: BTreeMap<u64, FollowerProgress>,
    /// When the last heartbeat was sent that a quorum has answered.
    confirmed_at: Option<Timestamp>,
    /// When the last request was sent that each voter has answered in no later term.
    answers: BTreeMap<NodeId, (Participant, Timestamp)>,
    /// The epoch frame or the last frame that has changed the quorums, until it has a quorum.
    pending_lsn: Option<Lsn>,
    /// The last LSN that the reports have committed.
    commit_lsn: Lsn,
    /// The followers that had not reported `commit_lsn` when it was reached.
    outpaced_ids: Vec<NodeId>,
    /// Whether a quorum knows of this term, so that further frames may follow the epoch frame.
    may_append: bool,
    /// The voters that have stored the members of this term, until `may_append` is set.
    informed_voters: BTreeMap<NodeId, Participant>,
    /// The members that no earlier member has stored yet, and the LSN of the frame that names each.
    /// An old disk of the primary would not learn of them, so they get no frames.
    unannounced: BTreeMap<NodeId, Lsn>,
    /// The followers that wait to be named, since the last refresh.
    applicants: BTreeMap<NodeId, Peer>,
    /// Whether something has happened since the last refresh that may call for another membership.
    needs_review: bool,
}

/// The last report on one connection.
#[derive(Clone)]
pub(crate) struct FollowerProgress {
    /// The follower, as it would be a voter.
    pub voter: Voter,
    pub report: Report,
    received_at: Duration,
    /// When the first report arrived.
    connected_at: Duration,
}

/// What a report calls for.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ReportEffect {
    None,
    /// The membership may have to change.
    Review,
    /// The follower must give up its node id, which another running process has too.
    DuplicateNodeId,
}

pub(super) fn get_participant(voter: &Voter) -> Participant {
    let process_id = voter.process_id.expect("a running node has a process id");
    (voter.peer.node_id, process_id)
}

impl QuorumTracker {
    /// Creates the tracker of `primary`, which has logged its epoch frame at `first_lsn`.
    pub fn new(database: Arc<Database>, primary: Voter, term: u64, first_lsn: Lsn) -> Self {
        let progress = Progress {
            logged: (database.get_membership()).expect("the epoch frame holds a membership"),
            followers: BTreeMap::new(),
            confirmed_at: None,
            answers: BTreeMap::new(),
            pending_lsn: Some(first_lsn),
            commit_lsn: 0,
            outpaced_ids: Vec::new(),
            may_append: false,
            informed_voters: BTreeMap::new(),
            unannounced: BTreeMap::new(),
            applicants: BTreeMap::new(),
            needs_review: false,
        };
        Self {
            term,
            first_lsn,
            primary: get_participant(&primary),
            database,
            stalled_at: Mutex::new(Duration::MAX),
            progress: Mutex::new(Some(progress)),
        }
    }

    fn with_progress<T>(&self, action: impl FnOnce(&mut Progress) -> T) -> Option<T> {
        self.progress.lock().as_mut().map(action)
    }

    /// Takes a report from a follower that this epoch has accepted on the connection `sender_id`.
    pub fn record_report(
        &self,
        now: Duration,
        sender_id: u64,
        voter: &Voter,
        report: Report,
    ) -> ReportEffect {
        let effect = self.with_progress(|progress| {
            let mut has_changed = false;
            let follower = progress.followers.entry(sender_id).or_insert_with(|| {
                has_changed = true;
                FollowerProgress {
                    voter: voter.clone(),
                    report,
                    received_at: now,
                    connected_at: now,
                }
            });
            has_changed |= follower.report.offers_vote != report.offers_vote;
            (follower.report, follower.received_at) = (report, now);
            if let Some(lsn) = report.members_lsn {
                progress.record_stored_members(voter.peer.node_id, lsn);
                if lsn >= self.first_lsn {
                    progress.record_informed_voter(get_participant(voter));
                }
            }
            let state = (progress.pending_lsn, progress.may_append);
            self.advance_quorum(now, progress);
            has_changed |= state != (progress.pending_lsn, progress.may_append);
            progress.needs_review |= has_changed;
            match progress.is_duplicate(sender_id) {
                true => ReportEffect::DuplicateNodeId,
                false if has_changed => ReportEffect::Review,
                false => ReportEffect::None,
            }
        });
        effect.unwrap_or(ReportEffect::None)
    }

    /// Records that `node_id` has stored the members in the frame at `lsn` of this epoch.
    pub fn record_stored_members(&self, node_id: NodeId, lsn: Lsn) {
        self.with_progress(|progress| progress.record_stored_members(node_id, lsn));
    }

    /// Records that `participant` has stored this term as that of a primary, and is in no later one.
    pub fn record_informed_voter(&self, participant: Participant) {
        self.with_progress(|progress| {
            progress.needs_review |= progress.record_informed_voter(participant);
        });
    }

    /// Records that `participant` was in no later term when it answered a request sent at `sent_at`.
    pub fn record_answer(&self, now: Duration, participant: Participant, sent_at: Duration) {
        self.with_progress(|progress| {
            if progress.logged.membership.has_vote(participant.0) {
                (progress.answers).insert(participant.0, (participant, sent_at.into()));
                self.advance_quorum(now, progress);
            }
        });
    }

    /// Forgets the follower whose connection `sender_id` has ended.
    pub fn remove_follower(&self, sender_id: u64) {
        self.with_progress(|progress| {
            progress.needs_review |= progress.followers.remove(&sender_id).is_some();
        });
    }

    /// Decides whether `follower`, which holds the log through `lsn`, may get further frames. If not,
    /// it is named in the next membership, and this returns the members of which one must store that.
    pub fn admit_follower(&self, follower: &Peer, lsn: Lsn) -> Result<(), Vec<Peer>> {
        let result = self.with_progress(|progress| {
            // It has got the frame that names it from an earlier member.
            (progress.unannounced)
                .retain(|&id, named_lsn| id != follower.node_id || *named_lsn > lsn);
            if progress.may_receive(follower.node_id) {
                return Ok(());
            }
            if progress.applicants.len() < MAX_APPLICANT_COUNT {
                (progress.applicants).insert(follower.node_id, follower.clone());
                progress.needs_review |= !progress.unannounced.contains_key(&follower.node_id);
            }
            Err(progress.list_announced().cloned().collect())
        });
        result.unwrap_or(Ok(()))
    }

    /// Returns whether the follower `node_id` may get the frames that were read before this call.
    pub fn may_receive(&self, node_id: NodeId) -> bool {
        (self.with_progress(|progress| progress.may_receive(node_id))).unwrap_or(true)
    }

    /// Returns whether an old disk of the primary would learn of the member `node_id`.
    pub fn is_announced(&self, node_id: NodeId) -> bool {
        (self.with_progress(|progress| progress.is_announced(node_id))).unwrap_or(false)
    }

    /// Logs `membership`, and returns its frame. Only one change of the quorums may be pending.
    pub fn log_membership(
        &self,
        membership: &Membership,
        changes_quorums: bool,
    ) -> Arc<LoggedMembership> {
        let logged = self.with_progress(|progress| {
            assert!(
                progress.may_append && !(changes_quorums && progress.pending_lsn.is_some()),
                "the frame at LSN {:?} has no quorum",
                progress.pending_lsn
            );
            assert!(
                membership.current.contains(self.primary.0),
                "the primary must stay a voter"
            );
            let lsn = self.database.append_membership(membership);
            let logged = self
                .database
                .get_membership()
                .expect("a membership is appended");
            let earlier = std::mem::replace(&mut progress.logged, logged.clone());
            let is_member = |membership: &Membership, node_id| {
                membership
                    .list_members()
                    .any(|peer| peer.node_id == node_id)
            };
            let member_ids = membership.list_members().map(|peer| peer.node_id);
            let new_ids = member_ids.filter(|&node_id| !is_member(&earlier.membership, node_id));
            progress
                .unannounced
                .extend(new_ids.map(|node_id| (node_id, lsn)));
            (progress.unannounced).retain(|&node_id, _| is_member(membership, node_id));
            if !names_followers(membership) || progress.list_announced().next().is_none() {
                progress.unannounced.clear();
            }
            if changes_quorums {
                progress.pending_lsn = Some(lsn);
            }
            logged
        });
        logged.expect("the epoch has not ended")
    }

    /// Returns whether a frame may follow the epoch frame.
    pub fn may_append(&self) -> bool {
        (self.with_progress(|progress| progress.may_append)).unwrap_or(false)
    }

    /// Returns the epoch frame or the last change of the quorums, while it has no quorum.
    pub fn get_pending_lsn(&self) -> Option<Lsn> {
        self.with_progress(|progress| progress.pending_lsn)?
    }

    /// Returns whether something has happened that [`Self::refresh_followers`] has not returned yet.
    pub fn needs_review(&self) -> bool {
        (self.with_progress(|progress| progress.needs_review)).unwrap_or(false)
    }

    /// Recomputes the commit LSN, because the membership or the primary's own log may have changed.
    /// Returns the followers that wait to be named.
    pub fn refresh_followers(&self, now: Duration) -> Vec<Peer> {
        let applicants = self.with_progress(|progress| {
            self.advance_quorum(now, progress);
            progress.needs_review = false;
            std::mem::take(&mut progress.applicants)
        });
        applicants.unwrap_or_default().into_values().collect()
    }

    /// Returns the connected followers that have reported within `timeout`.
    pub fn list_live_followers(&self, now: Duration, timeout: Duration) -> Vec<FollowerProgress> {
        let progress = self.progress.lock();
        let followers = (progress.iter()).flat_map(|progress| progress.followers.values());
        let live = followers.filter(|follower| now < follower.received_at + timeout);
        live.cloned().collect()
    }

    /// Returns the latest time at which no later primary can have acknowledged a commit.
    pub fn get_confirmed_time(&self, now: Duration) -> Option<Timestamp> {
        self.with_progress(|progress| {
            if is_quorum(&progress.logged.membership, &[self.primary]) {
                progress.confirmed_at = progress.confirmed_at.max(Some(now.into()));
            }
            progress.confirmed_at
        })?
    }

    /// Sets the time from which the primary's disk counts as stalled. The supervisor keeps moving
    /// it, unless the log hangs or the disk blocks the supervisor itself.
    pub fn set_stall_time(&self, time: Duration) {
        *self.stalled_at.lock() = time;
    }

    /// Returns whether the primary commits alone, or can sync and has heard from a quorum within
    /// `timeout`.
    pub fn has_quorum(&self, now: Duration, timeout: Duration) -> bool {
        let is_recent = |time: Timestamp| time.get_age(now) < timeout;
        !self.database.is_synchronous()
            || (now < *self.stalled_at.lock()
                && self.get_confirmed_time(now).is_some_and(is_recent))
    }

    /// Returns whether a frame waits for the syncs of `node_id`.
    pub fn awaits_follower(&self, node_id: NodeId) -> bool {
        let is_awaited = self.with_progress(|progress| {
            let membership = &progress.logged.membership;
            (membership.is_synchronous() || progress.pending_lsn.is_some())
                && membership.has_vote(node_id)
        });
        is_awaited.unwrap_or(false)
    }

    /// Returns whether the last commit has had its quorum without `node_id`.
    pub fn is_outpaced(&self, node_id: NodeId) -> bool {
        self.with_progress(|progress| progress.outpaced_ids.contains(&node_id)) == Some(true)
    }

    /// Returns whether a quorum can include `node_id`.
    pub fn has_vote(&self, node_id: NodeId) -> bool {
        (self.with_progress(|progress| progress.logged.membership.has_vote(node_id))) == Some(true)
    }

    /// Returns whether the primary is a quorum by itself.
    pub fn is_sole_voter(&self) -> bool {
        self.with_progress(|progress| is_quorum(&progress.logged.membership, &[self.primary]))
            == Some(true)
    }

    /// Ignores all later reports.
    pub fn close(&self) {
        *self.progress.lock() = None;
    }

    fn advance_quorum(&self, now: Duration, progress: &mut Progress) {
        let logged = progress.logged.clone();
        let membership = &logged.membership;
        let has_quorum = |participants: &[Participant]| is_quorum(membership, participants);
        let mut times = self.list_values(progress, now.into(), |report| report.heartbeat_time);
        // A synchronous primary is confirmed only by voters with which it can also commit.
        if !membership.is_synchronous() {
            times.extend(progress.answers.values());
        }
        progress.confirmed_at = (progress.confirmed_at).max(find_reached_value(times, has_quorum));
        if !membership.is_synchronous() && progress.pending_lsn.is_none() {
            return;
        }
        // A report can precede the primary's own witness, for which each reply and read also waits.
        let own_lsn = (self.database.get_early_shipping_lsn())
            .unwrap_or_else(|| self.database.get_log().get_durable_position().lsn);
        let lsns = self.list_values(progress, own_lsn, |report| {
            Some(report.withheld_lsn.unwrap_or(report.durable_lsn))
        });
        let quorum_lsn = find_reached_value(lsns, has_quorum).min(Some(own_lsn));
        progress.pending_lsn.take_if(|lsn| Some(*lsn) <= quorum_lsn);
        progress.may_append |= progress.pending_lsn.is_none();
        if !membership.is_synchronous() {
            // Each later election needs this primary once a quorum has stored its term, which a
            // follower does with the members. So one that is far behind delays no restart.
            let informed = progress.informed_voters.values().copied();
            progress.may_append |= own_lsn >= self.first_lsn
                && has_quorum(&Vec::from_iter(informed.chain([self.primary])));
            if progress.may_append {
                self.database.advance_quorum_lsn(self.first_lsn);
            }
            return;
        }

        let has_copies = |participants: &[Participant]| {
            count_voters(&membership.current, participants) > membership.current.sync_follower_count
        };
        let copies = self.list_values(progress, own_lsn, |report| Some(report.durable_lsn));
        // A frame of an earlier term can still be replaced, however many voters hold it, until a
        // frame of this term is committed after it.
        if let Some(lsn) = quorum_lsn.min(find_reached_value(copies, has_copies))
            && lsn >= self.first_lsn
        {
            self.database.advance_quorum_lsn(lsn);
            progress.record_commit(lsn);
        }
        // Otherwise ordinary writes would use up the reserve that a remedy needs to commit.
        let disks = self.list_values(progress, true, |report| Some(!report.is_disk_low));
        let has_disk_space = find_reached_value(disks, |participants| {
            has_quorum(participants) && has_copies(participants)
        });
        self.database
            .set_quorum_disk_low(has_disk_space == Some(false));
    }

    /// Returns the value of the primary and of each follower that has one.
    fn list_values<T>(
        &self,
        progress: &Progress,
        own_value: T,
        get_value: impl Fn(&Report) -> Option<T>,
    ) -> Vec<(Participant, T)> {
        let values = (progress.followers.values()).filter_map(|follower| {
            Some((
                get_participant(&follower.voter),
                get_value(&follower.report)?,
            ))
        });
        values.chain([(self.primary, own_value)]).collect()
    }
}

impl Progress {
    /// Returns the members besides the primary that an old disk of the primary would learn of.
    fn list_announced(&self) -> impl Iterator<Item = &Peer> {
        let membership = &self.logged.membership;
        membership.list_members().filter(|peer| {
            peer.node_id != membership.primary_id && !self.unannounced.contains_key(&peer.node_id)
        })
    }

    fn is_announced(&self, node_id: NodeId) -> bool {
        self.list_announced().any(|peer| peer.node_id == node_id)
    }

    fn record_commit(&mut self, lsn: Lsn) {
        if lsn > self.commit_lsn {
            self.commit_lsn = lsn;
            let outpaced =
                (self.followers.values()).filter(|follower| follower.report.durable_lsn < lsn);
            self.outpaced_ids.clear();
            (self.outpaced_ids).extend(outpaced.map(|follower| follower.voter.peer.node_id));
        }
    }

    /// Returns whether this is new, and still matters.
    fn record_informed_voter(&mut self, participant: Participant) -> bool {
        !self.may_append
            && self.logged.membership.has_vote(participant.0)
            && self.informed_voters.insert(participant.0, participant) != Some(participant)
    }

    fn record_stored_members(&mut self, node_id: NodeId, lsn: Lsn) {
        if !self.unannounced.is_empty() && self.is_announced(node_id) {
            self.unannounced.retain(|_, named_lsn| *named_lsn > lsn);
        }
    }

    fn may_receive(&self, node_id: NodeId) -> bool {
        !names_followers(&self.logged.membership) || self.is_announced(node_id)
    }

    /// Returns whether another process with the node id of `sender_id` has the better claim to it,
    /// and has run since this one connected. The connection of an ended process can stay open.
    fn is_duplicate(&self, sender_id: u64) -> bool {
        let follower = &self.followers[&sender_id];
        let node_id = follower.voter.peer.node_id;
        let get_claim = |claimant: &FollowerProgress| {
            let logged = self.logged.membership.current.find_voter(node_id);
            (
                logged.is_some_and(|voter| voter.process_id == claimant.voter.process_id),
                logged.is_some_and(|voter| voter.peer == claimant.voter.peer),
                Reverse((claimant.connected_at, claimant.voter.process_id)),
            )
        };
        // Until a change has its quorum, it may need either process.
        self.logged.membership.previous.is_none()
            && self.followers.values().any(|other| {
                other.voter.peer.node_id == node_id
                    && other.voter.process_id != follower.voter.process_id
                    && other.report.heartbeat_time > Some(follower.connected_at.into())
                    && get_claim(other) > get_claim(follower)
            })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use waybill_engine::{DatabaseOptions, EpochStart, Stage, SystemClock, create_database};
    use waybill_faultfs::FaultFileSystem;
    use waybill_wal::DatabaseId;

    use super::super::quorum::tests::{create_membership, create_voter};
    use super::*;

    /// Returns the tracker of term 3, whose durable log holds the epoch frames of terms 1 to 3.
    fn create_tracker(membership: &Membership) -> QuorumTracker {
        let (file_system, directory) = (
            FaultFileSystem::with_seed(0).to_shared(),
            Path::new("/data"),
        );
        let (options, clock) = (DatabaseOptions::default(), Arc::new(SystemClock));
        create_database(&file_system, directory, DatabaseId(1)).unwrap();
        let database =
            Database::open(&file_system, directory, DatabaseId(1), options, clock).unwrap();
        for term in 1..=3 {
            database.append_epoch(&EpochStart {
                id: term,
                term,
                jump_lsn: None,
                membership: Some(membership.clone()),
            });
        }
        assert!(
            database.run_stage(Stage::Write).unwrap()
                && database.run_stage(Stage::Witness).unwrap()
        );
        QuorumTracker::new(database, create_voter(0), 3, 3)
    }

    /// Returns the commit LSN after the report, and whether the epoch frame has a quorum.
    fn report_sync(tracker: &QuorumTracker, index: u64, durable_lsn: Lsn) -> (Lsn, bool) {
        let report = Report {
            durable_lsn,
            ..Report::default()
        };
        tracker.record_report(Duration::ZERO, index, &create_voter(index), report);
        (
            tracker.database.get_quorum_lsn(),
            tracker.get_pending_lsn().is_none(),
        )
    }

    #[test]
    fn earlier_terms_commit_only_with_a_frame_of_this_term_on_a_quorum() {
        for sync_follower_count in [0, 2] {
            let tracker = create_tracker(&create_membership(0..5, sync_follower_count));
            // Node 9 is not a voter.
            for (index, durable_lsn) in [(1, 2), (2, 2), (1, 3), (9, 3)] {
                assert_eq!(report_sync(&tracker, index, durable_lsn), (0, false));
            }
            assert_eq!(report_sync(&tracker, 2, 3), (3, true));
        }
    }

    #[test]
    fn commit_needs_more_copies_than_a_quorum_if_k_is_higher() {
        let tracker = create_tracker(&create_membership(0..3, 2));
        assert_eq!(report_sync(&tracker, 1, 3), (0, true));
        assert_eq!(report_sync(&tracker, 2, 3), (3, true));
    }
}
