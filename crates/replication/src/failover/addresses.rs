//! Finds members that listen at another address than the log names.
//!
//! Only a primary can log an address, and it needs its voters for that. So each request and answer
//! carries the address of its sender, and an answer also those that the sender has learned. Nodes
//! that can all reach one member thereby find each other.
//!
//! A candidate need not be a voter in this node's log, so each vote holds its candidate's address,
//! and an answer has its sender's votes. A candidate may be the primary, and a promotion may need all.
//!
//! An address is only somewhere to ask. Votes and syncs count by node id, so a wrong one costs a call.

use std::collections::{BTreeMap, BTreeSet};

use super::voter::get_log_rank;
use crate::protocol::{MemberState, Vote};
use crate::{NodeId, NodeState, Peer, Role};

const MAX_CALLER_COUNT: usize = 128;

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

/// The last vote for each candidate, by this node or by a peer.
#[derive(Default)]
pub(crate) struct Candidates(BTreeMap<NodeId, Vote>);

impl Candidates {
    fn insert_votes(&mut self, votes: &[Vote]) {
        for vote in votes {
            let node_id = vote.candidate.node_id;
            if (self.0.get(&node_id)).is_none_or(|known| known.term < vote.term) {
                self.0.insert(node_id, vote.clone());
            }
        }
    }

    /// Forgets the candidates through `log_term`, whose winner the log names. Returns the others.
    fn retain_after(&mut self, log_term: u64) -> Vec<Peer> {
        self.0.retain(|_, vote| vote.term > log_term);
        self.0.values().map(|vote| vote.candidate.clone()).collect()
    }
}

impl NodeState {
    /// Returns the voters, the last known primary, and the candidates of later terms. One with this
    /// node's id may be the original of its disk.
    fn list_members(&self) -> Vec<Peer> {
        let (record, memberships) = (self.get_record(), self.get_memberships());
        let voters = (memberships.iter()).flat_map(|logged| &logged.membership.voters);
        let log_term = (self.get_database()).map_or(0, |database| get_log_rank(&database).term);
        let mut shared = self.shared.lock();
        shared.candidates.insert_votes(&record.votes);
        let candidates = shared.candidates.retain_after(log_term);
        let is_primary = shared.is_resuming
            || record.role == Role::Primary
            || (record.followers.primary_id == Some(record.node_id) && !shared.is_synchronous());
        // A disk can be too old to name the followers of its primary as voters.
        let followers = record.followers.peers.iter().filter(|_| is_primary);
        let peers = voters.chain(&record.primary).chain(&candidates);
        let earlier_voters = record.get_former_voter_sets(log_term).iter().flatten();
        (peers.chain(followers).chain(earlier_voters).cloned()).collect()
    }

    /// Returns [`Self::list_members`] and the newest known set of followers.
    pub(super) fn list_known_peers(&self) -> Vec<Peer> {
        let followers = self.update_startup_check(|check| check.list_members());
        let followers = followers.unwrap_or_else(|| self.get_record().followers.peers.clone());
        [self.list_members(), followers].concat()
    }

    /// Returns each address at which a voter, the last known primary or a candidate may listen.
    pub(crate) fn list_member_addresses(&self) -> BTreeSet<String> {
        let mut addresses = self.list_addresses(self.list_members());
        let shared = self.shared.lock();
        // Only a lost voter may have known of later ones, which this disk is too old to name.
        if !shared.lost_ids.is_empty() {
            addresses.extend(shared.caller_addresses.iter().cloned());
        }
        addresses
    }

    /// Notes that the node at `address` has sent a request.
    pub(crate) fn record_caller(&self, address: &str) {
        let addresses = &mut self.shared.lock().caller_addresses;
        if addresses.len() < MAX_CALLER_COUNT {
            addresses.insert(address.to_owned());
        }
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

    /// Returns the configured upstream, unless that node streams from this one. It may have no
    /// `--follow` itself, and an old disk that names no current address.
    pub(super) fn find_absent_upstream(&self) -> Option<String> {
        let address = self.options.follow.as_ref()?;
        let node_id = self.get_record().upstream_id;
        let is_upstream = |peer: &Peer| peer.address == *address || Some(peer.node_id) == node_id;
        (!self.list_descendants().iter().any(is_upstream)).then(|| address.clone())
    }

    /// Makes this node the original at its address, once the log names it there.
    pub(super) fn adopt_logged_address(&self) {
        let peer = self.get_peer();
        if self.get_record().original_address.as_ref() != Some(&peer.address)
            && (self.get_memberships().first())
                .is_some_and(|logged| logged.membership.voters.contains(&peer))
        {
            self.try_update_record(|record| record.original_address = Some(peer.address));
        }
    }

    /// Notes the address that `sender` has given for itself.
    pub(crate) fn record_announcement(&self, sender: &Peer) {
        let members = self.list_known_peers();
        let announced = &mut self.shared.lock().moved_peers.announced;
        update_address(announced, &members, sender);
    }

    /// Notes the addresses in the answer of a peer.
    pub(crate) fn record_addresses(&self, answer: &MemberState) {
        let members = self.list_known_peers();
        let mut shared = self.shared.lock();
        shared.candidates.insert_votes(&answer.votes);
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
