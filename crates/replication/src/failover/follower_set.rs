//! Keeps the [`FollowerSet`](crate::protocol::FollowerSet) of a running primary current.
//!
//! Cascaded followers are members, because one that loses its relay moves to the primary when no
//! other member may be there to learn that.
//!
//! A new member is announced once an earlier one has stored a set that names it. Each set of an old
//! disk therefore leads, through the sets that its members have stored, to every announced member.
//!
//! An absent follower leaves the set, so that it blocks no later restart. That needs another
//! follower which holds all its frames, and which will tell an old disk of later members. So
//! the last member stays, also without a vote, until the operator declares its disk lost.

use std::collections::BTreeMap;
use std::time::Duration;

use waybill_engine::Database;
use waybill_wal::Lsn;

use super::tracker::FollowerProgress;
use crate::protocol::Timestamp;
use crate::{NodeId, NodeState, Peer};

#[derive(Default)]
pub(super) struct AbsentFollowers {
    /// The members that have no connection: since when, and the last LSN that each may hold.
    members: BTreeMap<NodeId, (Duration, Lsn)>,
    /// The followers that have left the set since the voters last ruled out a promotion, and when.
    dropped: BTreeMap<NodeId, (Peer, Duration)>,
}

impl AbsentFollowers {
    /// Returns these members. The old disk of one may know no current address.
    pub fn list_peers(&self, node: &NodeState) -> Vec<Peer> {
        let mut peers = node.get_record().followers.peers.clone();
        peers.retain(|peer| self.members.contains_key(&peer.node_id));
        peers
    }

    /// Returns the followers that have left the set, and that silent voters may have promoted.
    pub fn list_dropped_peers(&self) -> impl Iterator<Item = &Peer> {
        self.dropped.values().map(|(peer, _)| peer)
    }

    /// Forgets the followers that left the set by `confirmed_time`, when no node had been promoted.
    pub fn prune_dropped_peers(&mut self, confirmed_time: Option<Timestamp>) {
        (self.dropped).retain(|_, (_, dropped_at)| confirmed_time < Some((*dropped_at).into()));
    }

    /// Stores the set without the followers that are no longer needed.
    pub fn update_follower_set(
        &mut self,
        now: Duration,
        node: &NodeState,
        database: &Database,
        live: &[FollowerProgress],
    ) {
        for follower in live {
            if let Some(version) = follower.report.followers_version {
                announce_followers(node, &follower.peer, version);
            }
        }
        let (record, connected) = (node.get_record(), node.list_descendants());
        let is_connected = |node_id| connected.iter().any(|peer| peer.node_id == node_id);
        let durable_lsn = database.get_log().get_durable_position().lsn;
        let timeout = node.options.timings.election_timeout;
        let previous = std::mem::take(&mut self.members);
        let mut dropped_ids = Vec::new();
        for peer @ Peer { node_id, .. } in &record.followers.peers {
            self.dropped.remove(node_id);
            if is_connected(*node_id) || record.followers.unannounced_ids.contains(node_id) {
                continue;
            }
            let (since, lsn) = *previous.get(node_id).unwrap_or(&(now, durable_lsn));
            let is_covered = live.iter().any(|other| other.report.durable_lsn >= lsn);
            if is_covered && now >= since + timeout {
                dropped_ids.push(*node_id);
                self.dropped.insert(*node_id, (peer.clone(), now));
            } else {
                self.members.insert(*node_id, (since, lsn));
            }
        }
        // A leaf joins or moves without an admission by the primary, and a direct follower can
        // connect between the decision to drop it and the write.
        let is_missing = |peer: &&Peer| {
            let mut processes = connected
                .iter()
                .filter(|other| other.node_id == peer.node_id);
            !processes.any(|other| record.followers.peers.contains(other))
        };
        let missing: Vec<&Peer> = connected.iter().filter(is_missing).collect();
        if !(dropped_ids.is_empty() && missing.is_empty()) {
            node.try_update_record(|record| {
                record.update_followers(|set| set.remove_members(&dropped_ids));
                missing.iter().for_each(|peer| record.add_follower(peer));
            });
        }
    }
}

/// Announces the new members, if the set of `version` that `follower` has stored is the current one.
pub(crate) fn announce_followers(node: &NodeState, follower: &Peer, version: u64) {
    if node.get_record().followers.unannounced_ids.is_empty() {
        return;
    }
    node.try_update_record(|record| {
        if version == record.followers.version && record.followers.is_announced(follower.node_id) {
            record.update_followers(|set| set.unannounced_ids.clear());
        }
    });
}
