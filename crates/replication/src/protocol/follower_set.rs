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
    /// The members that no earlier member has stored yet. An old disk of the primary would not
    /// learn of them, so they get no frames from it.
    pub unannounced_ids: Vec<NodeId>,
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

    /// Returns the members that any old disk of the primary would wait for or learn of.
    pub fn list_announced(&self) -> impl Iterator<Item = &Peer> {
        (self.peers.iter()).filter(|peer| !self.unannounced_ids.contains(&peer.node_id))
    }

    /// Returns whether `node_id` is among [`Self::list_announced`].
    pub fn is_announced(&self, node_id: NodeId) -> bool {
        self.list_announced().any(|peer| peer.node_id == node_id)
    }

    /// Adds `follower` as an unannounced member, or updates its address.
    pub(crate) fn insert_member(&mut self, follower: &Peer) {
        match (self.peers.iter_mut()).find(|peer| peer.node_id == follower.node_id) {
            Some(member) => member.clone_from(follower),
            None => {
                self.unannounced_ids.push(follower.node_id);
                self.peers.push(follower.clone());
                self.announce_first_members();
            }
        }
    }

    pub(crate) fn remove_members(&mut self, node_ids: &[NodeId]) {
        self.peers.retain(|peer| !node_ids.contains(&peer.node_id));
        self.unannounced_ids
            .retain(|node_id| !node_ids.contains(node_id));
        self.announce_first_members();
    }

    /// Announces the new members if there is no earlier one that could record them.
    fn announce_first_members(&mut self) {
        if self.list_announced().next().is_none() {
            self.unannounced_ids.clear();
        }
    }

    /// Adds the members of `other`, if that is a later set of the same primary. Returns whether it
    /// was. The members that `other` has dropped stay, and the result ranks just below `other`, so
    /// a follower that reports `other` still replaces it.
    pub(crate) fn merge_if_later(&mut self, other: &Self) -> bool {
        let is_later = other.primary_id == self.primary_id && other.get_rank() > self.get_rank();
        if is_later {
            (self.term, self.version) = (other.term, other.version.saturating_sub(1));
            self.peers.retain(|peer| !other.contains(peer.node_id));
            self.peers.extend_from_slice(&other.peers);
            (self.unannounced_ids).retain(|&node_id| !other.contains(node_id));
            self.unannounced_ids.extend(&other.unannounced_ids);
        }
        is_later
    }

    /// Replaces this set with `other` if that is later. Returns whether it was.
    pub fn adopt_if_later(&mut self, other: &Self) -> bool {
        let is_later = other.get_rank() > self.get_rank();
        if is_later {
            self.clone_from(other);
        }
        is_later
    }
}
