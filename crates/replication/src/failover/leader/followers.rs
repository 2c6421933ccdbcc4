//! Chooses the followers without a vote that an asynchronous membership names.
//!
//! Any follower may be the only other node to hold a commit, so a restarted primary needs the vote of
//! each member. A new one gets frames only once an earlier one has stored its name. The membership on
//! an old disk therefore leads to every follower that can hold a later frame. Cascaded followers are
//! members too, because one that loses its relay moves to the primary when no other may be there.
//!
//! An absent follower leaves, so that it blocks no restart. That needs another live member, which
//! tells an old disk of later ones. So the last one stays until the operator declares it lost.

use std::time::Duration;

use waybill_engine::Membership;

use super::Leader;
use crate::failover::quorum::names_followers;
use crate::{NodeId, Peer};

/// Keeps a membership within one frame. A further follower gets no frames from the primary.
const MAX_FOLLOWER_BYTES: usize = 16 << 10;
/// The encoded length of a [`Peer`] besides its address, at most.
const PEER_OVERHEAD_BYTES: usize = 12;

impl Leader {
    /// Returns the `followers` of `next`. `applicants` are waiting for their first frames.
    pub(super) fn choose_followers(
        &self,
        now: Duration,
        next: &Membership,
        applicants: &[Peer],
        lost_ids: &[NodeId],
    ) -> Vec<Peer> {
        if !names_followers(next) {
            return Vec::new();
        }
        let connected = [self.node.list_descendants(), applicants.to_vec()].concat();
        let has_live_member = (self.live.iter())
            .any(|follower| self.tracker.is_announced(follower.voter.peer.node_id));
        let timeout = self.node.options.timings.election_timeout;
        // Until a quorum has answered since then, it may have promoted that follower.
        let confirmed_time = self.tracker.get_confirmed_time(now);
        let is_expired = |peer: &Peer| {
            // The timeout only spares frames if the member returns, which a replaced one rarely does.
            let is_replaced = connected.iter().any(|other| other.address == peer.address);
            let timeout = if is_replaced { Duration::ZERO } else { timeout };
            has_live_member
                && (self.absent_members.get(&peer.node_id))
                    .is_some_and(|&since| confirmed_time >= Some((since + timeout).into()))
        };
        let current = self.get_membership();
        let membership = &current.membership;
        let members = membership.followers.iter().chain(membership.list_voters());
        let (mut followers, mut total_bytes) = (Vec::<Peer>::new(), 0);
        for peer in members.chain(&connected) {
            let node_id = peer.node_id;
            let processes = connected.iter().filter(|other| other.node_id == node_id);
            let process = processes.max_by_key(|&other| other == peer);
            if next.current.contains(node_id)
                || followers.iter().any(|other| other.node_id == node_id)
                || lost_ids.contains(&node_id)
                || (process.is_none() && is_expired(peer))
            {
                continue;
            }
            let peer = process.unwrap_or(peer);
            total_bytes += peer.address.len() + PEER_OVERHEAD_BYTES;
            if total_bytes <= MAX_FOLLOWER_BYTES {
                followers.push(peer.clone());
            }
        }
        followers
    }
}
