//! The streams from a node to its followers.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_wal::Lsn;

use crate::{FollowerStatus, NodeId, Peer, StreamState};

#[derive(Default)]
pub(crate) struct Streams {
    /// The connected followers, by the id of their [`Sender`](crate::Sender).
    followers: BTreeMap<u64, FollowerStatus>,
    /// For each of `followers` that has been silent since then: when a newer one took its address.
    superseded_at: BTreeMap<u64, Duration>,
    last_sender_id: u64,
}

impl Streams {
    pub fn create_sender_id(&mut self) -> u64 {
        self.last_sender_id += 1;
        self.last_sender_id
    }

    /// Stores the `status` of the connection `sender_id`, whose last report arrived at `reported_at`.
    pub fn record_follower(
        &mut self,
        now: Duration,
        sender_id: u64,
        status: FollowerStatus,
        reported_at: Duration,
    ) {
        if !self.followers.contains_key(&sender_id) {
            let others = (self.followers.iter())
                .filter(|(_, other)| other.peer.address == status.peer.address);
            self.superseded_at.extend(others.map(|(&id, _)| (id, now)));
        }
        (self.superseded_at).retain(|&id, time| id != sender_id || *time >= reported_at);
        self.followers.insert(sender_id, status);
    }

    pub fn record_backlog(&mut self, sender_id: u64, sent_lsn: Lsn, downstream_bytes: u64) {
        if let Some(status) = self.followers.get_mut(&sender_id) {
            (status.sent_lsn, status.downstream_backlog_bytes) = (sent_lsn, downstream_bytes);
        }
    }

    /// Returns whether the connection `sender_id` was that of a follower.
    pub fn remove_follower(&mut self, sender_id: u64) -> bool {
        self.superseded_at.remove(&sender_id);
        self.followers.remove(&sender_id).is_some()
    }

    pub fn list_followers(&self) -> impl Iterator<Item = &FollowerStatus> {
        self.followers.values()
    }

    /// Returns the followers that have stopped reporting, and those behind them.
    pub fn list_stalled_ids(&self) -> Vec<NodeId> {
        let mut node_ids = Vec::new();
        for follower in self.followers.values() {
            if follower.state == StreamState::Stalled {
                let peers = follower.descendants.iter().chain([&follower.peer]);
                node_ids.extend(peers.map(|peer| peer.node_id));
            } else {
                node_ids.extend(&follower.stalled_descendant_ids);
            }
        }
        node_ids
    }

    /// Returns the direct and cascaded followers of `node_id`. The connection of an ended process can
    /// stay open, so one that has been silent since a newer one took its address does not count.
    pub fn list_descendants(&self, node_id: NodeId) -> Vec<Peer> {
        let followers = (self.followers.iter())
            .filter(|(sender_id, _)| !self.superseded_at.contains_key(sender_id))
            .map(|(_, follower)| follower);
        let cascaded = followers.clone().flat_map(|follower| &follower.descendants);
        let direct = followers.map(|follower| &follower.peer);
        let peers: BTreeMap<_, _> = (cascaded.chain(direct))
            .filter(|peer| peer.node_id != node_id)
            .map(|peer| ((&peer.address, peer.node_id), peer))
            .collect();
        peers.into_values().cloned().collect()
    }
}
