//! Reads the memberships of the formats before version 4.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::{Membership, NodeId, Peer, ProcessId, Voter, VoterSet};

/// The fields of format version 1. Versions 2 and 3 append the process of each voter.
#[derive(Deserialize)]
pub(crate) struct LegacyMembership {
    primary_id: NodeId,
    sync_follower_count: usize,
    voters: Vec<Peer>,
    removed_ids: Vec<NodeId>,
}

impl LegacyMembership {
    /// `process_id_bytes` is empty in format version 1.
    pub fn convert(mut self, process_id_bytes: &[u8]) -> postcard::Result<Membership> {
        let process_ids: BTreeMap<NodeId, ProcessId> = match process_id_bytes {
            [] => BTreeMap::new(),
            bytes => postcard::from_bytes(bytes)?,
        };
        if process_ids.is_empty() {
            self.remove_replaced_voters();
        }
        let create_voter = |peer: Peer| Voter {
            process_id: process_ids.get(&peer.node_id).copied(),
            peer,
            zone: None,
        };
        Ok(Membership {
            primary_id: self.primary_id,
            current: VoterSet {
                sync_follower_count: self.sync_follower_count,
                voters: self.voters.into_iter().map(create_voter).collect(),
            },
            previous: None,
            followers: Vec::new(),
            former_voters: Vec::new(),
            removed_ids: self.removed_ids,
            has_sync_opt_out: false,
            accepted_loss_term: 0,
            is_legacy: true,
        })
    }

    /// Format version 1 could keep the earlier node id of an emptied voter as a further voter.
    fn remove_replaced_voters(&mut self) {
        let last_ids: BTreeMap<String, NodeId> = (self.voters.iter())
            .map(|peer| (peer.address.clone(), peer.node_id))
            .collect();
        (self.voters)
            .retain(|peer| [self.primary_id, last_ids[&peer.address]].contains(&peer.node_id));
    }
}

impl Membership {
    /// Makes this legacy membership a change that is in progress. Those formats kept each earlier
    /// membership in force until a later one was committed.
    pub(crate) fn add_pending_predecessor(&mut self, earlier: &Self) {
        self.previous = Some((earlier.previous.as_ref().unwrap_or(&earlier.current)).clone());
        // The first election needs all voters of the memberships in between.
        if earlier.previous.is_some() {
            self.followers = earlier.current.list_peers().cloned().collect();
            let others =
                (earlier.followers.iter()).filter(|peer| !earlier.current.contains(peer.node_id));
            self.followers.extend(others.cloned());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_addresses(bytes: &[u8]) -> Vec<(u64, String)> {
        let membership = Membership::decode(bytes).unwrap();
        assert!(membership.is_legacy);
        let peers = membership.current.list_peers();
        (peers.map(|peer| (peer.node_id.0, peer.address.clone()))).collect()
    }

    #[test]
    fn earlier_voter_with_the_same_address_is_dropped_only_from_format_version_1() {
        let voters = [(0, "a"), (1, "b"), (2, "c"), (3, "b")];
        let voters = voters.map(|(id, address): (u64, &str)| (id, address.to_owned()));
        let fields = (0u64, 1usize, &voters[..], &[0u64; 0][..]);
        let process_ids = BTreeMap::from([(0u64, 7u64)]);
        let version_2 = postcard::to_stdvec(&(fields, process_ids)).unwrap();
        assert_eq!(decode_addresses(&version_2), voters);
        let version_1 = postcard::to_stdvec(&fields).unwrap();
        assert_eq!(
            decode_addresses(&version_1),
            [0, 2, 3].map(|index| voters[index].clone())
        );
    }
}
