//! Finds the member that an operator has named by its address or node id.

use crate::{NodeId, Peer};

pub(super) fn has_name(peer: &Peer, name: &str) -> bool {
    peer.address == name || peer.node_id.to_string() == name
}

/// Returns the id of the first of `members` that has `name`.
pub(super) fn find_member<'a>(
    members: impl IntoIterator<Item = &'a Peer>,
    name: &str,
) -> Result<NodeId, String> {
    let member = members.into_iter().find(|peer| has_name(peer, name));
    (member.map(|peer| peer.node_id))
        .ok_or_else(|| format!("{name} is not a voter or a known follower"))
}

/// As [`find_member`], but refuses a running member, and prefers one that is not among `lost_ids`.
/// Several members can have one address, and another node there proves nothing about them.
pub(super) fn find_lost_member(
    members: &[Peer],
    name: &str,
    running_ids: &[NodeId],
    lost_ids: &[NodeId],
) -> Result<NodeId, String> {
    find_member(members, name)?;
    let mut absent: Vec<&Peer> = members.iter().collect();
    absent.retain(|peer| !running_ids.contains(&peer.node_id));
    absent.sort_by_key(|peer| lost_ids.contains(&peer.node_id));
    find_member(absent, name)
        .map_err(|_| format!("{name} is streaming or has answered, so it is not lost"))
}
