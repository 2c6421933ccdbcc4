//! Describes a node for the message of a failed check.

use waybill_engine::{Membership, Peer};

use crate::NodeDriver;

impl NodeDriver {
    /// Returns the role, log, wait and members of the node.
    pub fn describe_node(&self) -> String {
        let (status, member) = (
            self.get_status(),
            self.node.describe_member(self.get_time()),
        );
        let log = member.log.unwrap_or_default();
        let mut text = format!(
            "{} {:?} {:?}, term {} (led {}), log {}.{}, applied {}",
            status.node_id,
            status.role,
            status.state,
            status.term,
            member.led_term,
            log.term,
            log.lsn,
            member.applied_lsn
        );
        if member.is_copy {
            text += ", copy";
        }
        text.extend((status.upstream_address).map(|address| format!(", upstream {address}")));
        text.extend((status.membership).map(|it| format!(", {}", describe_membership(&it))));
        text.extend((status.wait).map(|it| format!("\n    wait {:?}: {}", it.reason, it.message)));
        text.extend((status.last_error).map(|error| format!("\n    error: {error}")));
        text
    }
}

/// Shows each member as its address and the first digits of its node id.
fn describe_membership(membership: &Membership) -> String {
    let format_peers = |peers: &mut dyn Iterator<Item = &Peer>| {
        let format_peer = |peer: &Peer| format!("{}={:.4}", peer.address, peer.node_id.to_string());
        Vec::from_iter(peers.map(format_peer)).join(" ")
    };
    let sets = membership.list_voter_sets().map(|set| {
        let voters = format_peers(&mut set.list_peers());
        format!("k={} [{voters}]", set.sync_follower_count)
    });
    let followers = format_peers(&mut membership.followers.iter());
    format!(
        "{} followers [{followers}]",
        Vec::from_iter(sets).join(" after ")
    )
}
