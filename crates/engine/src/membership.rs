//! The voting members of a cluster, as the log records them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use waybill_wal::Lsn;

use crate::format::FormatError;

/// The random identifier of a data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The random identifier of one run of a node. No copy of its disk can have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

/// A node and its advertised address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The identifier of the node.
    pub node_id: NodeId,
    /// The advertised `HOST:PORT`.
    pub address: String,
}

/// Who votes, and how many followers must sync a frame. The field order is part of the log format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The primary that logged this membership. It is one of `voters`.
    pub primary_id: NodeId,
    /// The number of voting followers that must sync a frame. 0 is asynchronous replication.
    pub sync_follower_count: usize,
    /// The primary and the voting followers.
    pub voters: Vec<Peer>,
    /// The nodes that an operator has removed, which do not become voters again by themselves.
    /// A voter among them is or was a primary that declines the vote.
    pub removed_ids: Vec<NodeId>,
    /// The process of each voter. Any other process with its node id may run on an old or cloned
    /// disk. Format version 1 lacks it, so it is stored last in a frame and in a checkpoint.
    #[serde(skip)]
    pub process_ids: BTreeMap<NodeId, ProcessId>,
    /// Whether an operator has set `sync_follower_count` to 0, so that it does not rise by itself.
    /// It is stored after `process_ids`, and formats before version 4 lack it.
    #[serde(skip)]
    pub has_sync_opt_out: bool,
}

/// A membership and the LSN of the frame that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedMembership {
    /// The LSN of an epoch frame or a membership frame.
    pub lsn: Lsn,
    /// The contents of the frame.
    pub membership: Membership,
}

impl Membership {
    /// Returns the voter that has `node_id`.
    pub fn find_voter(&self, node_id: NodeId) -> Option<&Peer> {
        self.voters.iter().find(|peer| peer.node_id == node_id)
    }

    /// Returns whether frames wait for followers.
    pub fn is_synchronous(&self) -> bool {
        self.sync_follower_count > 0
    }

    /// Sets `sync_follower_count`. A `count` of 0 then stays until an operator changes it.
    pub fn set_sync_follower_count(&mut self, count: usize) {
        (self.sync_follower_count, self.has_sync_opt_out) = (count, count == 0);
    }

    /// Returns whether `other` has the same node ids as voters, and the same `sync_follower_count`.
    pub fn has_same_quorums(&self, other: &Self) -> bool {
        let [node_ids, other_ids] =
            [self, other].map(|membership| membership.voters.iter().map(|peer| peer.node_id));
        node_ids.eq(other_ids) && self.sync_follower_count == other.sync_follower_count
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, &self.process_ids, self.has_sync_opt_out))
            .expect("a membership is serializable")
    }

    /// Reads `process_ids` and `has_sync_opt_out` from the `bytes` that follow the other fields.
    pub(crate) fn decode_process_ids(&mut self, mut bytes: &[u8]) -> postcard::Result<()> {
        if !bytes.is_empty() {
            (self.process_ids, bytes) = postcard::take_from_bytes(bytes)?;
        }
        if !bytes.is_empty() {
            self.has_sync_opt_out = postcard::from_bytes(bytes)?;
        }
        if self.has_format_version_1() {
            self.remove_replaced_voters();
        }
        Ok(())
    }

    /// Returns whether format version 1 has logged this. Later ones name the primary's process.
    pub fn has_format_version_1(&self) -> bool {
        self.process_ids.is_empty()
    }

    /// Format version 1 could keep the earlier node id of an emptied voter as a further voter.
    fn remove_replaced_voters(&mut self) {
        let voters = self.voters.iter();
        let last_ids: BTreeMap<String, NodeId> = voters
            .map(|peer| (peer.address.clone(), peer.node_id))
            .collect();
        (self.voters)
            .retain(|peer| [self.primary_id, last_ids[&peer.address]].contains(&peer.node_id));
    }
}

impl LoggedMembership {
    /// Decodes the membership in the epoch frame or membership frame at `lsn`, if it has one.
    pub(crate) fn decode(lsn: Lsn, bytes: &[u8]) -> Result<Option<Self>, FormatError> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let (mut membership, rest): (Membership, _) =
            postcard::take_from_bytes(bytes).map_err(FormatError::invalid)?;
        (membership.decode_process_ids(rest)).map_err(FormatError::invalid)?;
        Ok(Some(Self { lsn, membership }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_voter_with_the_same_address_is_dropped_only_from_format_version_1() {
        let create_peer = |(id, address): (u64, &str)| Peer {
            node_id: NodeId(id),
            address: address.to_owned(),
        };
        let membership = Membership {
            primary_id: NodeId(0),
            sync_follower_count: 1,
            voters: [(0, "a"), (1, "b"), (2, "c"), (3, "b")]
                .map(create_peer)
                .into(),
            removed_ids: Vec::new(),
            process_ids: [(NodeId(0), ProcessId(7))].into(),
            has_sync_opt_out: true,
        };
        let decode = |bytes: &[u8]| {
            LoggedMembership::decode(1, bytes)
                .unwrap()
                .unwrap()
                .membership
        };
        assert_eq!(decode(&membership.encode()), membership);
        let upgraded = decode(&postcard::to_stdvec(&membership).unwrap());
        assert_eq!(
            upgraded.voters,
            [(0, "a"), (2, "c"), (3, "b")].map(create_peer)
        );
    }
}
