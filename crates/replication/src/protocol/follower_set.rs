//! The set of followers that a primary and its followers exchange and store.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Peer};

/// The followers that may hold the last frames of a primary, and for which it waits when it
/// restarts. Each of them stores the set too, so that an old disk of the primary learns of changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerSet {
    /// The primary that made the set.
    pub primary_id: Option<NodeId>,
    /// The term of that primary.
    pub term: u64,
    /// Counts the changes.
    pub version: u64,
    /// The followers.
    pub peers: Vec<Peer>,
}

impl FollowerSet {
    /// Returns a value that is greater for a later set.
    pub fn get_rank(&self) -> (u64, u64) {
        (self.term, self.version)
    }

    /// Returns whether the follower `node_id` is a member.
    pub fn contains(&self, node_id: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.node_id == node_id)
    }

    /// Replaces this set with `other` if that is later. Returns whether it was.
    pub fn adopt_if_later(&mut self, other: &Self) -> bool {
        let is_later = other.get_rank() > self.get_rank();
        if is_later {
            self.clone_from(other);
        }
        is_later
    }

    /// Returns whether `peer` is a new node at the address of `member`, whose disk therefore counts
    /// as lost. Another member that has moved there shows nothing about that disk.
    pub fn is_replacement(&self, peer: &Peer, member: &Peer) -> bool {
        peer.address == member.address
            && peer.node_id != member.node_id
            && (self.peers.contains(peer) || !self.contains(peer.node_id))
    }
}
