//! Decides whether a cluster that makes no progress must wait, because a disk that it needs is gone.
//!
//! The rules are those of `docs/failover.md`. They are applied to the ids, addresses and logs of the
//! nodes and to their stored votes and sets of followers. They share no code with the nodes' own
//! counts, and read no message.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use waybill_engine::{Database, LoggedMembership, Membership, NodeId, Peer};
use waybill_replication::protocol::{FollowerSet, MemberState, ReportedRole, Vote};
use waybill_replication::{AdminCommand, AdminError, PromoteOptions};

use crate::node::Machine;
use crate::{Cluster, WaitKind};

/// The event of a cluster that rightly waits for a lost node until the operator forces a promotion.
pub const WAITS_FOR_LOST_NODES: &str = "waits for a lost node";

/// The states of all nodes that exist.
struct Nodes(Vec<MemberState>);

impl Nodes {
    fn find_node(&self, peer: &Peer) -> Option<&MemberState> {
        self.find_node_by_id(peer.node_id)
    }

    fn find_node_by_id(&self, node_id: NodeId) -> Option<&MemberState> {
        self.0.iter().find(|state| state.peer.node_id == node_id)
    }

    fn is_lost(&self, peer: &Peer) -> bool {
        self.find_node(peer).is_none()
    }

    fn list_lost_ids<'a>(&self, peers: impl IntoIterator<Item = &'a Peer>) -> BTreeSet<NodeId> {
        let lost = peers.into_iter().filter(|peer| self.is_lost(peer));
        lost.map(|peer| peer.node_id).collect()
    }

    /// Returns the newest set of followers that `primary_id` has made and any node holds.
    fn find_followers(&self, primary_id: NodeId) -> Option<&FollowerSet> {
        let sets = self.0.iter().map(|state| &state.followers);
        (sets.filter(|set| set.primary_id == Some(primary_id))).max_by_key(|set| set.get_rank())
    }

    /// Returns the votes in terms of which no node has a frame.
    fn list_open_votes(&self) -> impl Iterator<Item = &Vote> {
        let log_term = (self.0.iter().filter_map(|state| Some(state.log?.term))).max();
        (self.0.iter().flat_map(|state| &state.votes))
            .filter(move |vote| Some(vote.term) > log_term)
    }

    /// Returns the lost nodes that a lossless promotion needs, because the primary of the
    /// asynchronous `membership` or a later candidate has restarted, and so may have an old disk.
    /// Those are its followers, and the voters of all `memberships` in force.
    fn list_ids_for_promotion(
        &self,
        membership: &Membership,
        memberships: &[LoggedMembership],
    ) -> BTreeSet<NodeId> {
        let primary_id = membership.primary_id;
        let processes = (self.list_open_votes())
            .map(|vote| (vote.candidate.node_id, Some(&vote.process_id)))
            .chain([(primary_id, membership.process_ids.get(&primary_id))]);
        let mut members = Vec::new();
        for (node_id, process_id) in processes {
            if (self.find_node_by_id(node_id)).is_some_and(|it| Some(&it.process.id) != process_id)
            {
                members.extend(memberships.iter().flat_map(|it| &it.membership.voters));
                members.extend(
                    self.find_followers(node_id)
                        .iter()
                        .flat_map(|set| &set.peers),
                );
            }
        }
        self.list_lost_ids(members)
    }

    fn find_occupant(&self, address: &str) -> Option<&MemberState> {
        self.0.iter().find(|state| state.peer.address == address)
    }

    /// Returns whether the remaining voters are too few to elect a primary or to commit, even after
    /// a declared loss.
    fn lacks_quorum(&self, membership: &Membership) -> bool {
        let required_count = get_election_size(membership).max(membership.sync_follower_count + 1);
        self.lacks_voters(membership, required_count, true)
    }

    /// Returns whether lost voters leave fewer than `required_count`, not counting one restarted.
    /// With `is_loss_declared`, one lost voter whose address has a new node counts as restarted.
    fn lacks_voters(
        &self,
        membership: &Membership,
        required_count: usize,
        is_loss_declared: bool,
    ) -> bool {
        let (voters, process_ids) = (&membership.voters, &membership.process_ids);
        let lost: Vec<&Peer> = voters.iter().filter(|peer| self.is_lost(peer)).collect();
        let has_replacement = is_loss_declared
            && (lost.iter())
                .filter_map(|peer| self.find_occupant(&peer.address))
                .any(|state| membership.find_voter(state.peer.node_id).is_none());
        let has_restart = (voters.iter().filter_map(|peer| self.find_node(peer)))
            .any(|state| process_ids.get(&state.peer.node_id) != Some(&state.process.id));
        let uncounted_count = lost.len() + usize::from(has_restart && !has_replacement);
        lost.len() > usize::from(has_replacement) && voters.len() - uncounted_count < required_count
    }
}

fn has_elections(membership: &Membership) -> bool {
    membership.is_synchronous() && membership.voters.len() > 1
}

fn get_election_size(membership: &Membership) -> usize {
    let voter_count = membership.voters.len();
    (voter_count / 2 + 1).max(voter_count.saturating_sub(membership.sync_follower_count))
}

impl Cluster {
    /// Returns each wait whose precondition holds, with the lost nodes that cause it.
    pub(crate) fn list_required_waits(&self) -> BTreeMap<WaitKind, BTreeSet<NodeId>> {
        let mut waits = BTreeMap::<_, BTreeSet<_>>::new();
        let Some(nodes) = self.describe_members() else {
            return waits;
        };
        let mut add_wait = |kind, lost_ids| waits.entry(kind).or_default().extend(lost_ids);
        let has_primary = self.find_primary().is_some();
        let database = self.find_newest_database(&nodes);
        let memberships = database.map_or_else(Arc::default, |it| it.get_memberships());
        for membership in memberships.iter().map(|logged| &logged.membership) {
            if has_elections(membership) {
                // To replace a voter, a primary needs a follower, and a voter of each election.
                let required_count = match has_primary {
                    true => (membership.voters.len() + 1 - get_election_size(membership)).max(2),
                    false => get_election_size(membership),
                };
                if nodes.lacks_voters(membership, required_count, false) {
                    add_wait(WaitKind::Quorum, nodes.list_lost_ids(&membership.voters));
                }
            } else if !has_primary {
                add_wait(
                    WaitKind::Promotion,
                    nodes.list_ids_for_promotion(membership, &memberships),
                );
                let candidates = nodes.list_open_votes().map(|vote| &vote.candidate);
                add_wait(WaitKind::Candidate, nodes.list_lost_ids(candidates));
            }
        }
        for (state, machine) in nodes.0.iter().zip(&self.machines) {
            let followers = nodes.find_followers(state.peer.node_id);
            let Some(set) = followers.filter(|_| state.role != ReportedRole::Follower) else {
                continue;
            };
            let database = machine.get_database();
            let memberships = database.map_or_else(Arc::default, |it| it.get_memberships());
            // An old disk of such a primary must be elected, so it can overlook no follower.
            let needs_votes = (memberships.iter()).any(|logged| has_elections(&logged.membership));
            let has_started_epoch = memberships.iter().any(|logged| {
                logged.membership.process_ids.get(&state.peer.node_id) == Some(&state.process.id)
            });
            if !has_started_epoch {
                add_wait(WaitKind::Restart, nodes.list_lost_ids(&set.peers));
            } else if !needs_votes
                && !set.unannounced_ids.is_empty()
                && set.list_announced().all(|peer| nodes.is_lost(peer))
            {
                add_wait(
                    WaitKind::NewFollower,
                    nodes.list_lost_ids(set.list_announced()),
                );
            }
        }
        let is_lost = |node_id| nodes.find_node_by_id(node_id).is_none();
        let is_declared = |node_id| self.declarations.may_have_been_accepted(node_id);
        let is_change_reported = (self.machines.iter().filter_map(Machine::get_status))
            .filter_map(|status| status.progress)
            .any(|progress| {
                // The answer of a node that exists may still end the reported wait.
                let is_named =
                    |state: &MemberState| progress.contains(&state.peer.node_id.to_string());
                progress.contains("change of voters") && !nodes.0.iter().any(is_named)
            });
        add_wait(
            WaitKind::VoterChange,
            (self.voter_history).list_blocking_ids(is_lost, is_declared, is_change_reported),
        );
        waits
    }

    /// Returns the database with the most advanced log among `nodes`.
    fn find_newest_database(&self, nodes: &Nodes) -> Option<Arc<Database>> {
        // A primary is the first to retire a membership.
        let get_rank = |state: &MemberState| (state.log, state.role == ReportedRole::Primary);
        self.get_database((0..nodes.0.len()).max_by_key(|&index| get_rank(&nodes.0[index]))?)
    }

    /// Returns `None` while a node is stopped.
    fn describe_members(&self) -> Option<Nodes> {
        let states = self.machines.iter().map(Machine::describe_member);
        states.collect::<Option<_>>().map(Nodes)
    }

    /// Promotes the most advanced node with all overrides. No fault destroys the only copy of a
    /// commit, so the history must still only grow. The result tells whether the node has refused the
    /// command because an earlier promotion was still running.
    pub(crate) fn force_promotion(&mut self) -> impl FnMut() -> bool + use<> {
        self.world.has_forced_promotion = true;
        let options = PromoteOptions {
            accepts_data_loss: true,
            ignores_majority: true,
        };
        let get_log_rank = |machine: &&Machine| machine.describe_member()?.log;
        let mut reply = (self.machines.iter().max_by_key(get_log_rank)).and_then(|machine| {
            let (index, command) = (machine.index, AdminCommand::Promote(options));
            (self.world).record_event(
                "operator commands",
                format_args!("node {index}, {command:?}"),
            );
            Some(machine.get_node()?.submit_command(command))
        });
        move || {
            let result = reply.as_mut().and_then(|reply| reply.try_recv().ok());
            matches!(result, Some(Err(AdminError::Refused(reason))) if reason.contains("already a candidate"))
        }
    }

    /// Returns whether only an override lets the cluster go on.
    pub(crate) fn awaits_lost_node(&self) -> bool {
        let Some(nodes) = self.describe_members() else {
            return false;
        };
        let Some(database) = self.find_newest_database(&nodes) else {
            return false;
        };
        let memberships = database.get_memberships();
        let mut memberships = memberships.iter().map(|logged| &logged.membership);
        if database.is_synchronous() {
            return memberships.any(|membership| nodes.lacks_quorum(membership));
        }
        if self.find_primary().is_some() {
            return false;
        }
        // A lossless promotion needs the last primary, and after its restart every voter.
        memberships.any(|membership| {
            let primary = membership.find_voter(membership.primary_id);
            primary.is_some_and(|peer| nodes.find_node(peer).is_none_or(MemberState::is_empty))
                || nodes.lacks_quorum(membership)
        })
    }

    /// Returns whether a node without a database has the address of the last primary.
    pub(crate) fn has_empty_primary(&self) -> bool {
        let Some(nodes) = self.describe_members() else {
            return false;
        };
        let database = self.find_newest_database(&nodes);
        let memberships = database.map_or_else(Arc::default, |it| it.get_memberships());
        let membership = memberships.last().map(|logged| &logged.membership);
        (membership.and_then(|it| it.find_voter(it.primary_id)))
            .and_then(|peer| nodes.find_occupant(&peer.address))
            .is_some_and(MemberState::is_empty)
    }
}
