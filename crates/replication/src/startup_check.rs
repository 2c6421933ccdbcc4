//! The wait of a restarted asynchronous primary for the positions of its followers.
//!
//! A primary cannot tell from its own disk that the disk is old or a clone. A follower that holds
//! later frames can, so the primary waits for each member of its [`FollowerSet`], without a timeout.
//! A synchronous primary holds an election instead, unless the operator trusts its directory.
//!
//! A promoted node that restarts with a new `--follow` value cannot tell either whether its peers
//! have moved or the operator points it at its successor. It asks that node for its term.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use waybill_engine::Database;

use crate::node_file::NodeRecord;
use crate::node_state::Phase;
use crate::protocol::{FollowerSet, MemberState, Process, find_epoch_end};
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
    /// The addresses at which a node without the database has answered.
    lost_addresses: BTreeSet<String>,
    /// The addresses that have answered or refused a call. No process is paused there.
    probed_addresses: BTreeSet<String>,
    /// Whether the members of `followers` were all removed and had stopped.
    is_standalone: bool,
    /// Whether this disk is known to be a copy. A lost follower may then have been the only
    /// one that knew of a later member, so its replacement does not answer for it.
    is_copy: bool,
    /// Whether no follower has confirmed a directory that is known to be a copy, and so may have
    /// been taken before the first follower connected.
    is_unconfirmed_copy: bool,
    /// The address in the log, if it is not the node's, until it is certain that the original of
    /// a cloned disk is not paused there.
    previous_address: Option<String>,
    /// The address of the new upstream, until that node has answered.
    new_upstream: Option<String>,
    /// Only with a trusted directory.
    deadline: Option<Duration>,
}

impl StartupCheck {
    /// Records that `peer` holds no frame that the primary lacks, and last received `followers`.
    pub fn record_report(&mut self, peer: &Peer, process: Process, followers: &FollowerSet) {
        self.reports
            .insert(peer.node_id, (peer.clone(), process, followers.clone()));
        self.is_unconfirmed_copy &= followers.primary_id != Some(self.node_id);
        self.adopt_followers(followers);
    }

    fn adopt_followers(&mut self, followers: &FollowerSet) {
        if followers.primary_id == Some(self.node_id) && self.followers.adopt_if_later(followers) {
            self.is_standalone = false;
        }
    }

    /// Records that the node at `address` holds no frame. It may follow a relay, and never report.
    pub fn record_lost_disk(&mut self, address: &str) {
        self.lost_addresses.insert(address.to_owned());
    }

    /// Returns the address that must answer before any follower is asked.
    pub fn get_awaited_address(&self) -> Option<&str> {
        (self.previous_address.as_deref()).or(self.new_upstream.as_deref())
    }

    /// Returns whether the original of this node's disk may still be running as the primary.
    pub fn may_have_original(&self) -> bool {
        self.previous_address.is_some()
    }

    /// Returns the followers that have not reported. One that has lost its disk has a new node id,
    /// and is recognized by its address. One that has moved may have left its address to a later
    /// member, so that address must answer or refuse connections.
    fn list_unreported(&self) -> Vec<Peer> {
        let is_replaced = |member: &Peer| {
            let mut replacements = self.reports.values().filter(|(peer, _, set)| {
                peer.address == member.address && !self.followers.has_moved(peer, set)
            });
            match self.is_copy {
                true => replacements.any(|(peer, ..)| self.followers.contains(peer.node_id)),
                false => {
                    replacements.next().is_some() || self.lost_addresses.contains(&member.address)
                }
            }
        };
        let has_reported = |member: &Peer| match self.reports.get(&member.node_id) {
            Some((peer, ..)) => peer == member || self.probed_addresses.contains(&member.address),
            None => self.is_standalone || is_replaced(member),
        };
        let members = self.followers.peers.iter();
        members
            .filter(|peer| !has_reported(peer))
            .cloned()
            .collect()
    }

    /// Returns the members that have not reported from their addresses. An unreported one may be there.
    pub fn list_unconfirmed(&self) -> Vec<Peer> {
        let mut members = self.followers.peers.clone();
        members.retain(|member| self.reports.values().all(|(peer, ..)| peer != member));
        members
    }

    fn has_passed(&self, now: Duration) -> bool {
        let is_confirmed = self.previous_address.is_none()
            && !self.is_unconfirmed_copy
            && self.list_unreported().is_empty();
        self.new_upstream.is_none()
            && (is_confirmed || self.deadline.is_some_and(|deadline| now >= deadline))
    }

    pub fn describe_wait(&self) -> String {
        if let Some(address) = &self.previous_address {
            return format!(
                "waiting until {address}, the previous address of this primary, answers or refuses \
                 connections, as this disk may be a clone of one that runs there; {OVERRIDE_ADVICE}"
            );
        }
        if let Some(address) = &self.new_upstream {
            return format!(
                "waiting for the term of --follow {address}, as this node was the primary when it \
                 stopped; start that node, or restart this one without --follow if it has no successor"
            );
        }
        if self.is_unconfirmed_copy {
            return format!(
                "waiting for a follower to confirm this copied data directory, which knows none; \
                 {OVERRIDE_ADVICE}"
            );
        }
        let unreported = self.list_unreported();
        let addresses: Vec<&str> = unreported.iter().map(|peer| &*peer.address).collect();
        format!(
            "waiting for the positions of followers {}, which may hold commits that this disk \
             lacks; {OVERRIDE_ADVICE}",
            addresses.join(", ")
        )
    }
}

impl NodeState {
    /// Returns the followers that have reported, once a recovered primary may start its epoch.
    pub(crate) fn finish_startup_check(&self, now: Duration) -> Option<Vec<(Peer, Process)>> {
        let (followers, unreported, reports) = self.update_startup_check(|check| {
            let reports = check
                .reports
                .values()
                .map(|(peer, process, _)| (peer.clone(), *process));
            let create_result = || {
                (
                    check.followers.clone(),
                    check.list_unreported(),
                    reports.collect(),
                )
            };
            check.has_passed(now).then(create_result)
        })??;
        // The operator has declared the directory current, so no later restart waits for those either.
        self.stage_record(|record| {
            record.followers = followers;
            let node_ids: Vec<_> = unreported.iter().map(|peer| peer.node_id).collect();
            record.update_followers(|set| set.remove_members(&node_ids));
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
        let has_followers = !(record.followers.peers.is_empty() || record.is_standalone);
        let memberships = self.get_memberships();
        let logged =
            (memberships.last()).and_then(|last| last.membership.find_voter(record.node_id));
        StartupCheck {
            node_id: record.node_id,
            followers: record.followers.clone(),
            reports: BTreeMap::new(),
            lost_addresses: BTreeSet::new(),
            probed_addresses: [self.options.advertise_address.clone()].into(),
            is_standalone: record.is_standalone,
            is_copy: record.may_be_outdated && !record.has_refused_service,
            is_unconfirmed_copy: record.may_be_outdated && !has_followers,
            previous_address: (logged.map(|peer| peer.address.clone()))
                .filter(|address| has_followers && *address != self.options.advertise_address),
            new_upstream: self.get_new_upstream(&record).map(str::to_owned),
            deadline: self.process.is_trusted.then_some(deadline),
        }
    }

    /// Takes the answer of a follower as its report, if its log is a prefix of that of `database`.
    pub(crate) fn record_startup_answer(&self, database: &Database, state: &MemberState) {
        let end_lsn = find_epoch_end(&database.get_epochs(), state.epoch_id)
            .map(|end_lsn| end_lsn.min(database.get_appended_position().lsn));
        self.update_startup_check(|check| check.adopt_followers(&state.followers));
        // A live primary is another process on this node's disk.
        if state.log.is_some_and(|log| Some(log.lsn) <= end_lsn) && !state.has_live_primary {
            self.update_startup_check(|check| {
                check.record_report(&state.peer, state.process, &state.followers);
            });
        }
    }

    /// Records that no other process of this node is the primary at `address`.
    pub(crate) fn record_vacant_address(&self, address: &str) {
        self.update_startup_check(|check| {
            check
                .previous_address
                .take_if(|previous| previous == address);
            check.probed_addresses.insert(address.to_owned());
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
