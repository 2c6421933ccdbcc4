//! Finds members that listen at another address than the log names.
//!
//! Only a primary can log an address, and it needs its voters for that. So each request and answer
//! carries the address of its sender, and an answer also those that the sender has learned. Nodes
//! that can all reach one member thereby find each other.
//!
//! A candidate need not be a voter in this node's log, so an answer also has the addresses of those
//! that its sender has voted for. One of them may be the primary, and a promotion may need them all.
//!
//! An address is only somewhere to ask. Votes and syncs count by node id, so a wrong one costs a call.

use std::collections::{BTreeMap, BTreeSet};

use super::voter::get_log_rank;
use crate::node_file::NodeRecord;
use crate::protocol::MemberState;
use crate::{NodeId, NodeState, Peer};

/// The new addresses of members, by node id.
#[derive(Default)]
pub(crate) struct MovedPeers {
    /// As each of them has told this node.
    announced: BTreeMap<NodeId, String>,
    /// As other nodes have told this one. Not passed on, so that no old address circulates.
    referred: BTreeMap<NodeId, String>,
}

impl MovedPeers {
    pub fn list_announced(&self) -> Vec<Peer> {
        let create_peer = |(&node_id, address): (_, &String)| Peer {
            node_id,
            address: address.clone(),
        };
        self.announced.iter().map(create_peer).collect()
    }
}

/// The nodes that got a vote from this node or from a peer, each with the term of its last one.
#[derive(Default)]
pub(crate) struct Candidates(BTreeMap<NodeId, (u64, Peer)>);

impl Candidates {
    pub fn insert(&mut self, term: u64, peer: &Peer) {
        if (self.0.get(&peer.node_id)).is_none_or(|(known_term, _)| *known_term <= term) {
            self.0.insert(peer.node_id, (term, peer.clone()));
        }
    }

    /// Returns the candidates in the votes of `record`. Only the last one is known after a restart.
    pub fn list_for_votes(&self, record: &NodeRecord) -> Vec<Peer> {
        let find_peer = |node_id| {
            (record.primary.as_ref())
                .filter(|peer| peer.node_id == node_id)
                .or_else(|| Some(&self.0.get(&node_id)?.1))
        };
        let node_ids = record.votes.iter().map(|vote| vote.candidate_id);
        node_ids.filter_map(find_peer).cloned().collect()
    }

    /// Forgets the candidates through `log_term`, whose winner the log names. Returns the others.
    fn retain_after(&mut self, log_term: u64) -> Vec<Peer> {
        self.0.retain(|_, (term, _)| *term > log_term);
        self.0.values().map(|(_, peer)| peer.clone()).collect()
    }
}

impl NodeState {
    /// Returns the other voters, the last known primary, and the candidates of later terms.
    fn list_members(&self) -> Vec<Peer> {
        let (record, memberships) = (self.get_record(), self.get_memberships());
        let voters = (memberships.iter()).flat_map(|logged| &logged.membership.voters);
        let log_term = (self.get_database()).map_or(0, |database| get_log_rank(&database).term);
        let candidates = self.shared.lock().candidates.retain_after(log_term);
        let peers = voters.chain(&record.primary).chain(&candidates);
        (peers.filter(|peer| peer.node_id != record.node_id).cloned()).collect()
    }

    /// Returns each address at which a voter, the last known primary or a candidate may listen.
    pub(crate) fn list_member_addresses(&self) -> BTreeSet<String> {
        self.list_addresses(self.list_members())
    }

    /// Returns each address at which one of `peers` may listen. That includes the configured
    /// upstream, the only current address that a node is sure to have after a restart.
    pub(super) fn list_addresses(&self, peers: Vec<Peer>) -> BTreeSet<String> {
        let shared = self.shared.lock();
        let MovedPeers {
            announced,
            referred,
        } = &shared.moved_peers;
        let candidates = peers.iter().flat_map(|Peer { node_id, address }| {
            [
                Some(address),
                announced.get(node_id),
                referred.get(node_id),
                self.options.follow.as_ref(),
            ]
        });
        candidates.flatten().cloned().collect()
    }

    /// Notes the address that `sender` has given for itself.
    pub(crate) fn record_announcement(&self, sender: &Peer) {
        let members = self.list_members();
        let announced = &mut self.shared.lock().moved_peers.announced;
        update_address(announced, &members, sender);
    }

    /// Notes the addresses in the answer of a peer.
    pub(crate) fn record_addresses(&self, answer: &MemberState) {
        let members = self.list_members();
        let mut shared = self.shared.lock();
        for peer in &answer.candidates {
            let mut votes = answer.votes.iter();
            if let Some(vote) = votes.find(|vote| vote.candidate_id == peer.node_id) {
                shared.candidates.insert(vote.term, peer);
            }
        }
        let moved_peers = &mut shared.moved_peers;
        update_address(&mut moved_peers.announced, &members, &answer.peer);
        for peer in &answer.moved_peers {
            update_address(&mut moved_peers.referred, &members, peer);
        }
    }
}

/// Keeps only the addresses of `members`, which bounds the map.
fn update_address(addresses: &mut BTreeMap<NodeId, String>, members: &[Peer], peer: &Peer) {
    addresses.insert(peer.node_id, peer.address.clone());
    addresses.retain(|node_id, address| {
        (members.iter()).any(|member| member.node_id == *node_id && member.address != *address)
    });
}
