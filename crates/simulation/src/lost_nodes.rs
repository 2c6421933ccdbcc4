//! Decides whether a cluster must wait, because a disk that it needs is gone.
//!
//! The rules are those of `docs/failover.md`. They are applied to the ids, processes and logs of the
//! nodes that exist, and to the simulation's record of its faults. They share no code with the nodes'
//! own counts, and read no wait that a node reports.

use std::collections::{BTreeMap, BTreeSet};

use waybill_engine::{Membership, NodeId, Peer, VoterSet, is_same_generation};
use waybill_replication::Role;
use waybill_replication::protocol::MemberState;

use crate::node::Machine;
use crate::{Cluster, WaitKind};

/// The states of all nodes that exist.
struct Nodes(Vec<MemberState>);

impl Nodes {
    /// A file-level copy has the node id of its original, but cannot stand for it.
    fn find_node(&self, peer: &Peer) -> Option<&MemberState> {
        (self.0.iter()).find(|state| state.peer.node_id == peer.node_id && !state.is_copy)
    }

    fn list_lost_ids<'a>(&self, peers: impl IntoIterator<Item = &'a Peer>) -> BTreeSet<NodeId> {
        let lost = (peers.into_iter()).filter(|peer| self.find_node(peer).is_none());
        lost.map(|peer| peer.node_id).collect()
    }

    fn count_voters(&self, set: &VoterSet) -> usize {
        set.voters.len() - self.list_lost_ids(set.list_peers()).len()
    }

    /// Lost voters, and one more if any has restarted, must be a minority.
    fn lacks_quorum(&self, set: &VoterSet) -> bool {
        let has_restart = set.voters.iter().any(|voter| {
            (self.find_node(&voter.peer)).is_some_and(|it| Some(it.process_id) != voter.process_id)
        });
        let count = self.count_voters(set);
        count < set.voters.len() && 2 * count.saturating_sub(has_restart.into()) <= set.voters.len()
    }
}

/// When each member of the newest membership has joined.
#[derive(Default)]
pub(crate) struct MemberAges {
    /// The term and the LSN of that membership.
    rank: (u64, u64),
    join_ranks: BTreeMap<NodeId, (u64, u64)>,
}

impl MemberAges {
    /// Records the membership of `machine`, if it is the newest one.
    pub fn record_step(&mut self, machine: &Machine) {
        let Some(database) = machine.get_database() else {
            return;
        };
        let term = database.get_epochs().last().map(|epoch| epoch.term);
        if let Some((term, logged)) = term.zip(database.get_membership())
            && (term, logged.lsn) > self.rank
        {
            self.rank = (term, logged.lsn);
            let get_join_rank = |id| *self.join_ranks.get(&id).unwrap_or(&self.rank);
            self.join_ranks = (logged.membership.list_members())
                .map(|peer| (peer.node_id, get_join_rank(peer.node_id)))
                .collect();
        }
    }

    /// Returns the members besides `primary_id` that have joined first.
    fn list_oldest_ids(&self, primary_id: NodeId) -> BTreeSet<NodeId> {
        let followers = || (self.join_ranks.iter()).filter(|(id, _)| **id != primary_id);
        let first_rank = followers().map(|(_, rank)| rank).min();
        (followers().filter(|(_, rank)| Some(*rank) == first_rank))
            .map(|(&id, _)| id)
            .collect()
    }
}

fn is_acknowledged_alone(membership: &Membership) -> bool {
    membership.current.sync_follower_count == 0 || membership.current.voters.len() == 1
}

impl Cluster {
    /// Returns each wait whose precondition holds, with the lost nodes that cause it. It is empty
    /// while a node is stopped.
    pub(crate) fn list_required_waits(&self) -> BTreeMap<WaitKind, BTreeSet<NodeId>> {
        self.find_required_waits().unwrap_or_default()
    }

    fn find_required_waits(&self) -> Option<BTreeMap<WaitKind, BTreeSet<NodeId>>> {
        let states = self.machines.iter().map(Machine::describe_member);
        let nodes = Nodes(states.collect::<Option<_>>()?);
        let newest_index = (0..nodes.0.len()).max_by_key(|&index| nodes.0[index].log)?;
        let log = nodes.0[newest_index].log?;
        let logged = self.get_database(newest_index)?.get_membership()?;
        let (membership, term_start) = (&logged.membership, self.world.term_starts.get(&log.term)?);
        let has_primary = nodes.0.iter().any(|state| state.role == Role::Primary);
        let is_alone = is_acknowledged_alone(membership);

        if self.world.has_override
            && (nodes.0.iter()).any(|state| !is_same_generation(log.term, state.term.max(log.term)))
        {
            return Some([(WaitKind::RepeatedOverride, BTreeSet::new())].into());
        }
        // A winner may commit once others have stored its term, even if no log shows its epoch frame.
        let stored_term = (nodes.0.iter().map(|it| it.primary_term)).fold(log.term, u64::max);
        if is_alone
            && self.world.last_disk_replacement >= Some(term_start.time)
            && (nodes.0.iter()).all(|state| state.led_term < stored_term || state.is_empty)
        {
            let winner = (nodes.0.iter())
                .filter(|state| stored_term > log.term && state.primary_term == stored_term)
                .find_map(|state| state.primary.as_ref());
            let primary_id = winner.map_or(membership.primary_id, |peer| peer.node_id);
            return Some([(WaitKind::LastPrimary, [primary_id].into())].into());
        }
        let mut waits = BTreeMap::new();
        if (membership.list_voter_sets()).any(|set| nodes.lacks_quorum(set)) {
            let has_half = |set: &VoterSet| 2 * nodes.count_voters(set) >= set.voters.len();
            let kind = match is_alone || membership.list_voter_sets().all(has_half) {
                true => WaitKind::Voters,
                false => WaitKind::Majority,
            };
            waits.insert(kind, nodes.list_lost_ids(membership.list_voters()));
        }
        let has_restarted = match stored_term > log.term {
            true => (nodes.0.iter()).all(|it| it.led_term < stored_term || !it.has_led),
            false => (nodes.0.iter()).all(|it| it.process_id != term_start.process_id),
        };
        let may_be_old = !has_primary && (has_restarted || membership.list_voters().count() == 1);
        if is_alone && (may_be_old || waits.contains_key(&WaitKind::Voters)) {
            // A follower stores the name of a new one, even if its log is behind.
            let lists = nodes.0.iter().map(|state| &state.members);
            let later_members = (lists.filter(|list| list.rank > log)).flat_map(|it| &it.peers);
            let members = membership.list_members().chain(later_members);
            let lost_ids = nodes.list_lost_ids(members);
            waits.insert(WaitKind::Followers, lost_ids);
        } else if waits.contains_key(&WaitKind::Voters) {
            // While k rises, a named follower may lack that change, and a lost voter may have promoted it.
            let lost_ids = nodes.list_lost_ids(&membership.followers);
            waits.insert(WaitKind::Followers, lost_ids);
        }
        let lost_ids = nodes.list_lost_ids(membership.list_members());
        if has_primary
            && (membership.list_voter_sets()).any(|set| set.sync_follower_count == 0)
            && (self.member_ages.list_oldest_ids(membership.primary_id)).is_subset(&lost_ids)
        {
            waits.insert(WaitKind::NewFollower, lost_ids);
        }
        // A running copy has asked for frames under a new id, which it takes once it is accepted.
        if let Some(lost_ids) = waits.get_mut(&WaitKind::Followers) {
            let machines = self.machines.iter().filter(|it| nodes.0[it.index].is_copy);
            for node in machines.filter_map(Machine::get_node) {
                let node_id = node.get_follower_peer().node_id;
                if nodes.0.iter().all(|state| state.peer.node_id != node_id) {
                    lost_ids.remove(&node_id);
                }
            }
        }
        waits.retain(|_, lost_ids| !lost_ids.is_empty());
        Some(waits)
    }
}
