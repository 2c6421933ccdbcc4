//! Decides whether a cluster that makes no progress must wait, because a disk that it needs is gone.
//!
//! The rules are those of `docs/failover.md`. They are applied to the ids, addresses and logs of the
//! nodes, and share no code with the nodes' own counts.

use std::collections::BTreeSet;

use waybill_engine::{Membership, Peer};
use waybill_replication::protocol::MemberState;
use waybill_replication::{AdminCommand, AdminError, NodeStatus, PromoteOptions, Role, State};

use crate::Cluster;
use crate::node::Machine;

/// The event of a cluster that rightly waits for a lost node until the operator forces a promotion.
pub const WAITS_FOR_LOST_NODES: &str = "waits for a lost node";

/// The states of all nodes that exist.
struct Nodes(Vec<MemberState>);

impl Nodes {
    fn find_node(&self, peer: &Peer) -> Option<&MemberState> {
        (self.0.iter()).find(|state| state.peer.node_id == peer.node_id)
    }

    fn is_lost(&self, peer: &Peer) -> bool {
        self.find_node(peer).is_none()
    }

    fn find_occupant(&self, address: &str) -> Option<&MemberState> {
        self.0.iter().find(|state| state.peer.address == address)
    }

    /// Returns whether the remaining voters are too few to elect a primary or to commit.
    /// With `is_loss_declared`, one lost voter whose address has a new node counts as restarted.
    fn lacks_quorum(&self, membership: &Membership, is_loss_declared: bool) -> bool {
        let Membership {
            voters,
            sync_follower_count,
            process_ids,
            ..
        } = membership;
        let lost: Vec<&Peer> = voters.iter().filter(|peer| self.is_lost(peer)).collect();
        let has_replacement = is_loss_declared
            && (lost.iter())
                .filter_map(|peer| self.find_occupant(&peer.address))
                .any(|state| membership.find_voter(state.peer.node_id).is_none());
        let has_restart = (voters.iter().filter_map(|peer| self.find_node(peer)))
            .any(|state| process_ids.get(&state.peer.node_id) != Some(&state.process.id));
        let election_size =
            (voters.len() / 2 + 1).max(voters.len().saturating_sub(*sync_follower_count));
        let uncounted_count = lost.len() + usize::from(has_restart && !has_replacement);
        lost.len() > usize::from(has_replacement)
            && voters.len() - uncounted_count < election_size.max(sync_follower_count + 1)
    }
}

/// Returns the node ids for which `message` advises `member remove --lost`.
fn parse_awaited_ids(message: &str) -> impl Iterator<Item = &str> {
    let (_, advice) = message.split_once("--lost").unwrap_or_default();
    let words = advice.split(|character: char| !character.is_ascii_hexdigit());
    words.filter(|word| word.len() == 16)
}

impl Cluster {
    /// Declares each node lost that another one says it waits for, and that no longer exists.
    /// Does nothing if the cluster must go on without the operator.
    pub(crate) fn declare_lost_nodes(&mut self) {
        let statuses = self.machines.iter().map(Machine::get_status);
        let Some(statuses) = statuses.collect::<Option<Vec<_>>>() else {
            return;
        };
        let messages = (statuses.iter()).flat_map(|status| [&status.progress, &status.last_error]);
        let mut node_ids: BTreeSet<&str> = (messages.flatten())
            .flat_map(|message| parse_awaited_ids(message))
            .collect();
        for status in &statuses {
            node_ids.remove(&*status.node_id.to_string());
        }
        if !self.needs_declaration(&statuses) {
            let blocking_ids = self.voter_history.list_blocking_ids(&statuses);
            node_ids.retain(|name| blocking_ids.iter().any(|id| id.to_string() == *name));
            for node_id in &node_ids {
                let name = "changes of voters that wait for a lost one";
                self.world.record_event(name, format_args!("{node_id}"));
            }
        }
        for node_id in node_ids {
            (self.world).record_event("nodes declared lost", format_args!("{node_id}"));
            for index in 0..self.machines.len() {
                self.submit_command(index, AdminCommand::RemoveLostNode(node_id.to_owned()));
            }
        }
    }

    /// Returns whether a cluster with `statuses` may wait for `member remove --lost`.
    fn needs_declaration(&self, statuses: &[NodeStatus]) -> bool {
        let Some(nodes) = self.describe_members() else {
            return false;
        };
        // A restart needs each follower, and a new follower needs an earlier one to record it.
        let serves_follower = statuses.iter().any(|status| {
            (status.role, status.state) == (Role::Primary, State::Serving)
                && !status.followers.is_empty()
        });
        let is_blocked = |membership: &Membership| {
            if membership.is_synchronous() && membership.voters.len() > 1 {
                nodes.lacks_quorum(membership, false)
            } else {
                !serves_follower
            }
        };
        // A primary can record a follower before its first membership is durable.
        (self.machines.iter().filter_map(Machine::get_database)).any(|database| {
            (database.get_memberships().iter()).any(|logged| is_blocked(&logged.membership))
        }) || statuses.iter().all(|status| status.membership.is_none())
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
        let newest_index = (0..nodes.0.len()).max_by_key(|&index| nodes.0[index].log);
        let Some(database) = newest_index.and_then(|index| self.get_database(index)) else {
            return false;
        };
        let memberships = database.get_memberships();
        let mut memberships = memberships.iter().map(|logged| &logged.membership);
        if database.is_synchronous() {
            return memberships.any(|membership| nodes.lacks_quorum(membership, true));
        }
        if self.find_primary().is_some() {
            return false;
        }
        let log_term = (nodes.0.iter().filter_map(|state| state.log))
            .map(|log| log.term)
            .max();
        let has_lost_candidate = (nodes.0.iter().flat_map(|state| &state.votes))
            .any(|vote| Some(vote.term) > log_term && nodes.is_lost(&vote.candidate));
        let advises_override = (self.machines.iter())
            .filter_map(|machine| machine.get_status()?.progress)
            .any(|progress| progress.contains("if the candidate is lost"));
        // A lossless promotion needs each later candidate, the last primary, and after its restart
        // every voter.
        (has_lost_candidate && advises_override)
            || memberships.any(|membership| {
                let primary = membership.find_voter(membership.primary_id);
                primary.is_some_and(|peer| nodes.is_lost(peer))
                    || nodes.lacks_quorum(membership, true)
            })
    }
}
