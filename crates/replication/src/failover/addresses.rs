//! Finds members that listen at another address than the log names, or that it does not name yet.
//!
//! Only a primary can log an address, and it needs its voters for that. So each request and answer
//! carries the address of its sender, and an answer also those that the sender has learned. Nodes
//! that can all reach one member thereby find each other.
//!
//! An address is only somewhere to ask. Votes and syncs count by node id, so a wrong one costs a call.

use std::collections::{BTreeMap, BTreeSet};

use super::quorum::needs_last_primary;
use crate::protocol::MemberState;
use crate::{NodeId, NodeState, Peer};

const MAX_HINT_COUNT: usize = 128;

/// The addresses that a node has learned outside its log.
#[derive(Default)]
pub(crate) struct AddressBook {
    /// The new addresses of members, as each of them has told this node.
    announced: BTreeMap<NodeId, String>,
    /// As other nodes have told this one. Not passed on, so that no old address circulates.
    referred: BTreeMap<NodeId, String>,
    /// The nodes that have called this one, or that later logs name, since a primary could last commit.
    hints: BTreeSet<String>,
}

impl AddressBook {
    pub fn list_announced(&self) -> Vec<Peer> {
        let create_peer = |(&node_id, address): (_, &String)| Peer {
            node_id,
            address: address.clone(),
        };
        self.announced.iter().map(create_peer).collect()
    }

    pub(super) fn clear_hints(&mut self) {
        self.hints.clear();
    }

    fn add_hint(&mut self, peer: &Peer) {
        if self.hints.len() < MAX_HINT_COUNT {
            self.hints.insert(peer.address.clone());
        }
    }
}

impl NodeState {
    /// Returns the members in the log and in the node file, and the last known primary.
    pub(super) fn list_known_peers(&self) -> Vec<Peer> {
        let (record, logged) = (self.get_record(), self.get_membership());
        let members = (logged.iter()).flat_map(|logged| logged.membership.list_members());
        let stored = record.members.peers.iter().chain(&record.required_peers);
        (members.chain(&record.primary).chain(stored).cloned()).collect()
    }

    /// Returns each address at which a node that an election may need listens. Unless `is_thorough`,
    /// that of a synchronous cluster asks only the voters, because each silent node delays it.
    pub(crate) fn list_member_addresses(&self, is_thorough: bool) -> BTreeSet<String> {
        match self.get_membership() {
            Some(logged) if !(is_thorough || needs_last_primary(&logged.membership)) => {
                let record = self.get_record();
                let peers = logged.membership.list_members().chain(&record.primary);
                self.list_addresses(&Vec::from_iter(peers.cloned()))
            }
            _ => {
                let mut addresses = self.list_addresses(&self.list_known_peers());
                addresses.extend(self.addresses.lock().hints.iter().cloned());
                addresses.extend(self.options.follow.clone());
                addresses
            }
        }
    }

    /// Returns each address at which one of `peers` may listen. That includes the configured
    /// upstream, the only current address that a node is sure to have after a restart.
    pub(super) fn list_addresses(&self, peers: &[Peer]) -> BTreeSet<String> {
        let book = self.addresses.lock();
        let candidates = peers.iter().flat_map(|Peer { node_id, address }| {
            [
                Some(address),
                book.announced.get(node_id),
                book.referred.get(node_id),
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

    /// Notes the address that `sender` has given for itself in a request or a `Hello`.
    pub(crate) fn record_caller(&self, sender: &Peer) {
        let members = self.list_known_peers();
        let mut book = self.addresses.lock();
        update_address(&mut book.announced, &members, sender);
        book.add_hint(sender);
    }

    /// Notes the addresses in the answer of a peer.
    pub(crate) fn record_addresses(&self, answer: &MemberState) {
        let (members, term) = (self.list_known_peers(), self.get_record().term);
        let has_later_members = answer.members.rank > self.get_members().rank;
        let mut book = self.addresses.lock();
        update_address(&mut book.announced, &members, &answer.peer);
        for peer in &answer.moved_peers {
            update_address(&mut book.referred, &members, peer);
        }
        let later_members = answer.members.peers.iter().filter(|_| has_later_members);
        let primary = answer.primary.iter().filter(|_| answer.term >= term);
        (later_members.chain(primary)).for_each(|peer| book.add_hint(peer));
    }
}

/// Keeps only the addresses of `members`, which bounds the map.
fn update_address(addresses: &mut BTreeMap<NodeId, String>, members: &[Peer], peer: &Peer) {
    addresses.insert(peer.node_id, peer.address.clone());
    addresses.retain(|node_id, address| {
        (members.iter()).any(|member| member.node_id == *node_id && member.address != *address)
    });
}
