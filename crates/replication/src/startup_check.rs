//! The wait of a restarted asynchronous primary for the positions of its followers.
//!
//! A primary cannot tell from its own disk that the disk is old or a clone. A follower that holds
//! later frames can, so the primary waits for each member of its [`FollowerSet`], without a timeout.
//! A synchronous primary holds an election instead, unless the operator trusts its directory.
//!
//! A promoted node that restarts with a new `--follow` value cannot tell either whether its peers
//! have moved or the operator points it at its successor. It asks that node for its term.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, LoggedMembership, Membership};
use waybill_wal::Lsn;

use crate::failover::{format_loss_advice, has_committing_set};
use crate::node_file::NodeRecord;
use crate::node_state::Phase;
use crate::protocol::{
    CloseReason, FollowerSet, MemberState, Process, ReportedRole, find_epoch_end,
};
use crate::{NodeId, NodeState, Peer};

const OVERRIDE_ADVICE: &str =
    "if this data directory is current, restart with --trust-copied-directory";

#[derive(Debug)]
pub(crate) struct StartupCheck {
    node_id: NodeId,
    /// The newest set of this primary that it or a follower knows.
    followers: FollowerSet,
    /// The followers that hold no frame that the primary lacks, and their sets.
    reports: BTreeMap<NodeId, (Peer, Process, FollowerSet)>,
    /// The members that the operator has declared lost.
    lost_ids: Vec<NodeId>,
    /// The members for which the earlier release that wrote this disk did not wait.
    retired_ids: Vec<NodeId>,
    /// Lets running followers that this disk does not know connect, unless a member has reported.
    earliest_end_time: Duration,
    /// Whether no follower has confirmed a directory that is known to be a copy, and so may have
    /// been taken before the first follower connected.
    is_unconfirmed_copy: bool,
    /// The address in the log, if it is not the node's, until it is certain that the original of
    /// a cloned disk is not paused there.
    previous_address: Option<String>,
    /// `previous_address` again, to be asked after the last report: the original may start later.
    unchecked_address: Option<String>,
    /// The address of the new upstream, until that node has answered.
    new_upstream: Option<String>,
    /// The follower that is ahead of this copied directory, and the verdict on it, until a call to
    /// it has ended.
    pending_refusal: Option<(Peer, CloseReason)>,
    /// Only with a trusted directory.
    deadline: Option<Duration>,
    /// The memberships of which a committing set must report even after `deadline`. An LSN jump that
    /// cannot commit would make this log outrank those of the voters that are ahead of it.
    required_memberships: Option<Arc<Vec<LoggedMembership>>>,
}

impl StartupCheck {
    /// Records that `peer` holds no frame that the primary lacks, and last received `followers`.
    pub fn record_report(&mut self, peer: &Peer, process: Process, followers: &FollowerSet) {
        self.reports
            .insert(peer.node_id, (peer.clone(), process, followers.clone()));
        self.is_unconfirmed_copy &=
            followers.primary_id != Some(self.node_id) && !self.followers.contains(peer.node_id);
        self.adopt_followers(followers);
    }

    fn adopt_followers(&mut self, followers: &FollowerSet) {
        if followers.primary_id == Some(self.node_id) && self.followers.adopt_if_later(followers) {
            self.retired_ids.clear();
        }
    }

    pub fn record_lost_member(&mut self, node_id: NodeId) {
        self.lost_ids.push(node_id);
    }

    /// Delays the refusal of service for `reason` until a call to `follower` has ended.
    pub fn defer_refusal(&mut self, follower: &Peer, reason: &CloseReason) {
        (self.pending_refusal).get_or_insert_with(|| (follower.clone(), reason.clone()));
    }

    /// Returns the refusal that is due once a call to `address` has ended.
    pub fn get_pending_refusal(&self, address: &str) -> Option<(Peer, CloseReason)> {
        (self.pending_refusal.clone()).filter(|(follower, _)| follower.address == address)
    }

    pub fn list_members(&self) -> Vec<Peer> {
        self.followers.peers.clone()
    }

    pub fn list_reported_ids(&self) -> Vec<NodeId> {
        self.reports.keys().copied().collect()
    }

    /// Returns the address that must answer before any other one is asked.
    pub fn get_awaited_address(&self) -> Option<&str> {
        (self.pending_refusal.as_ref())
            .map(|(follower, _)| &*follower.address)
            .or(self.previous_address.as_deref())
            .or(self.new_upstream.as_deref())
    }

    /// Returns whether the original of this node's disk may still be running as the primary.
    pub fn may_have_original(&self) -> bool {
        self.previous_address.is_some()
    }

    fn list_awaited_members(&self) -> Vec<Peer> {
        // A member gets frames only after an announced one has stored it.
        let may_hold_frames = |node_id| {
            self.followers.list_announced().any(|member| {
                (self.reports.get(&member.node_id)).is_none_or(|(.., set)| set.contains(node_id))
            })
        };
        let mut members = self.list_members();
        members.retain(|Peer { node_id, .. }| {
            !(self.reports.contains_key(node_id)
                || self.lost_ids.contains(node_id)
                || self.retired_ids.contains(node_id))
                && may_hold_frames(*node_id)
        });
        members
    }

    fn has_passed(&self, now: Duration) -> bool {
        let has_member_report =
            (self.reports.keys()).any(|&node_id| self.followers.contains(node_id));
        let is_confirmed = self.previous_address.is_none()
            && !self.is_unconfirmed_copy
            && self.list_awaited_members().is_empty()
            && ((has_member_report && self.retired_ids.is_empty())
                || now >= self.earliest_end_time);
        let has_required_reports = (self.required_memberships.as_ref()).is_none_or(|memberships| {
            has_committing_set(memberships, |node_id| {
                node_id == self.node_id || self.reports.contains_key(&node_id)
            })
        });
        let is_overridden =
            has_required_reports && self.deadline.is_some_and(|deadline| now >= deadline);
        self.new_upstream.is_none()
            && self.pending_refusal.is_none()
            && (is_confirmed || is_overridden)
    }

    pub fn describe_wait(&self) -> String {
        let advice = match (self.deadline, &self.required_memberships) {
            (Some(_), Some(_)) => {
                "if most voters are lost, run `waybill promote --accept-data-loss --without-majority`"
            }
            _ => OVERRIDE_ADVICE,
        };
        if let Some((follower, _)) = &self.pending_refusal {
            return format!(
                "waiting for the state of follower {}, which is ahead of this copied data directory",
                follower.address
            );
        }
        if let Some(address) = &self.previous_address {
            return format!(
                "waiting until {address}, the previous address of this primary, answers or refuses \
                 connections, as this disk may be a clone of one that runs there; {advice}"
            );
        }
        if let Some(address) = &self.new_upstream {
            return format!(
                "waiting for the term of --follow {address}, as this node was the primary when it \
                 stopped; start that node, or restart this one without --follow if it has no successor"
            );
        }
        let members = self.list_awaited_members();
        match (members.is_empty(), self.is_unconfirmed_copy) {
            (true, true) => format!(
                "waiting for a follower to confirm this copied data directory, which knows none; \
                 {advice}"
            ),
            (true, false) => {
                "waiting briefly for followers that this disk does not know".to_owned()
            }
            (false, _) => {
                let addresses: Vec<&str> = members.iter().map(|peer| &*peer.address).collect();
                format!(
                    "waiting for the positions of followers {}, which may hold commits that this \
                     disk lacks{}; {advice}",
                    addresses.join(", "),
                    format_loss_advice(&members)
                )
            }
        }
    }
}

/// Returns whether the log of `state` is a prefix of that of `database`.
fn has_log_prefix(state: &MemberState, database: &Database) -> bool {
    let end_lsn = find_epoch_end(&database.get_epochs(), state.epoch_id)
        .map(|end_lsn| end_lsn.min(database.get_appended_position().lsn));
    state.log.is_some_and(|log| Some(log.lsn) <= end_lsn)
}

/// Format version 1 lists every node that has ever followed. Its voters are the current ones, and
/// report any later set.
fn list_retired_ids(record: &NodeRecord, membership: Option<&Membership>) -> Vec<NodeId> {
    let is_retired = |node_id: &NodeId| match membership {
        Some(membership) if membership.has_format_version_1() => {
            membership.find_voter(*node_id).is_none()
                && (membership.voters.len() > 1 || membership.removed_ids.contains(node_id))
        }
        _ => record.is_standalone,
    };
    let member_ids = record.followers.peers.iter().map(|peer| peer.node_id);
    member_ids.filter(is_retired).collect()
}

impl NodeState {
    /// Returns the followers that have reported, once a recovered primary may start its epoch.
    pub(crate) fn finish_startup_check(&self, now: Duration) -> Option<Vec<(Peer, Process)>> {
        let (followers, reports) = self.update_startup_check(|check| {
            if check.has_passed(now) && check.unchecked_address.is_some() {
                check.previous_address = check.unchecked_address.take();
            }
            let reports =
                (check.reports.values()).map(|(peer, process, _)| (peer.clone(), *process));
            (check.has_passed(now)).then(|| (check.followers.clone(), reports.collect::<Vec<_>>()))
        })??;
        // No later restart waits for the members without which this one has passed.
        let member_ids = followers.peers.iter().map(|peer| peer.node_id);
        let mut unreported_ids: Vec<NodeId> = member_ids
            .filter(|&node_id| reports.iter().all(|(peer, _)| peer.node_id != node_id))
            .collect();
        self.stage_record(|record| {
            record.is_standalone &= record.followers == followers;
            // Such members may still run, and must record any new one.
            if record.is_standalone {
                unreported_ids.clear();
            }
            record.followers = followers;
            record.update_followers(|set| set.remove_members(&unreported_ids));
        });
        Some(reports)
    }

    /// Calls `change` if the node is a primary in its start-up check, and has not halted.
    pub(crate) fn update_startup_check<T>(
        &self,
        change: impl FnOnce(&mut StartupCheck) -> T,
    ) -> Option<T> {
        if !matches!(self.shared.lock().phase, Phase::WaitingForFollowers(_)) {
            return None;
        }
        self.update_shared(|shared| match (&mut shared.phase, &shared.halt) {
            (Phase::WaitingForFollowers(check), None) => Some(change(check)),
            _ => None,
        })
    }

    /// Returns the check of a primary whose log is ready at `now`.
    pub(crate) fn create_startup_check(&self, now: Duration) -> StartupCheck {
        let (record, timings) = (self.get_record(), &self.options.timings);
        // The wait overlaps recovery, during which followers connect but cannot be judged.
        let deadline =
            (self.opened_at + timings.startup_wait).max(now + 3 * timings.reconnect_interval);
        let memberships = self.get_memberships();
        let membership = memberships.last().map(|last| &last.membership);
        let logged = membership.and_then(|membership| membership.find_voter(record.node_id));
        let retired_ids = list_retired_ids(&record, membership);
        let has_followers = record.followers.peers.len() > retired_ids.len();
        let previous_address = (logged.map(|peer| peer.address.clone()))
            .filter(|address| has_followers && *address != self.options.advertise_address);
        StartupCheck {
            node_id: record.node_id,
            followers: record.followers.clone(),
            reports: BTreeMap::new(),
            lost_ids: self.get_lost_ids(),
            retired_ids,
            // A database that has never had a primary has no membership.
            earliest_end_time: now + timings.fallback_delay * u32::from(logged.is_some()),
            is_unconfirmed_copy: record.may_be_outdated
                && !(has_followers && record.has_refused_service),
            unchecked_address: previous_address.clone(),
            previous_address,
            new_upstream: self.get_new_upstream(&record).map(str::to_owned),
            pending_refusal: None,
            deadline: self.process.is_trusted.then_some(deadline),
            required_memberships: (self.needs_jump_without_election()).then(|| memberships.clone()),
        }
    }

    /// Takes the answer to [`Action::ConfirmPosition`](crate::protocol::Action::ConfirmPosition) as
    /// a report, if the follower's log is a prefix of that of `database`.
    pub(crate) fn record_startup_answer(&self, database: &Database, state: &MemberState) {
        let is_prefix = has_log_prefix(state, database);
        self.update_startup_check(|check| check.adopt_followers(&state.followers));
        // A live primary is another process on this node's disk.
        if is_prefix && !state.has_live_primary {
            self.update_startup_check(|check| {
                check.record_report(&state.peer, state.process, &state.followers);
            });
        }
    }

    /// Returns whether `state` may follow a clone or the original of this primary, which has passed
    /// the check too. Such an answer must not extend the lease. Halts the primary if that is certain.
    pub(crate) fn detect_cloned_primary(&self, state: &MemberState) -> bool {
        let term = self
            .shared
            .lock()
            .tracker
            .as_ref()
            .map(|tracker| tracker.term);
        let (Some(term), Some(database)) = (term, self.get_database()) else {
            return false;
        };
        if state.role != ReportedRole::Follower || state.log.is_none_or(|log| log.term != term) {
            return false;
        }
        let is_forked = !has_log_prefix(state, &database);
        let follows_node_id = (state.followers.primary_id, state.followers.term)
            == (Some(self.get_record().node_id), term);
        if is_forked && state.has_live_primary && follows_node_id {
            let reason = format!("it follows another process with this node id in term {term}");
            self.refuse_service(term, &state.peer, &reason);
        }
        let has_ended_epoch =
            find_epoch_end(&database.get_epochs(), state.epoch_id) != Some(Lsn::MAX);
        is_forked || (state.has_live_primary && has_ended_epoch)
    }

    /// Records that no other process of this node is the primary at `address`.
    pub(crate) fn record_vacant_address(&self, address: &str) {
        self.update_startup_check(|check| {
            check
                .previous_address
                .take_if(|previous| previous == address);
        });
    }

    /// Returns the configured upstream of a promoted primary, if `record` names another one.
    fn get_new_upstream(&self, record: &NodeRecord) -> Option<&str> {
        let is_new = record.upstream_address != self.options.follow;
        self.options.follow.as_deref().filter(|_| is_new)
    }

    /// Accepts the result of [`Self::get_new_upstream`], which ends the wait for that node.
    pub(crate) fn adopt_new_upstream(&self) {
        if let Some(address) = self.get_new_upstream(&self.get_record()) {
            self.stage_record(|record| record.set_upstream(address));
            self.update_startup_check(|check| check.new_upstream = None);
        }
    }
}
