//! The members of a cluster, as the log records them. The last membership applies once it is appended.

mod legacy;

use std::fmt;

use serde::{Deserialize, Serialize};
use waybill_wal::Lsn;

use crate::format::FormatError;
pub(crate) use legacy::LegacyMembership;

/// Starts the payload, and is followed by the format version. In the legacy layout these bytes would
/// describe a membership without voters, which no release has logged.
const FORMAT_PREFIX: [u8; 3] = [0; 3];
const FORMAT_VERSION: u8 = 4;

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

/// A node that counts towards quorums.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voter {
    /// The node.
    pub peer: Peer,
    /// Its admitted process. Any other process with its node id may run on an old or cloned disk.
    pub process_id: Option<ProcessId>,
    /// Its failure domain. `None` is a zone of its own.
    pub zone: Option<String>,
}

/// The voters, and how many of them must sync a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    /// The number of voters besides the primary that must sync a commit. 0 is asynchronous replication.
    pub sync_follower_count: usize,
    /// The primary and the voting followers.
    pub voters: Vec<Voter>,
}

/// The members of a cluster. The field order is part of the log format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The primary that logged this membership. It is a voter in `current`.
    pub primary_id: NodeId,
    /// The voters.
    pub current: VoterSet,
    /// The voters before a change that is in progress. A quorum is needed in both sets.
    pub previous: Option<VoterSet>,
    /// The nodes without a vote that may be the only ones to hold a frame of an asynchronous primary.
    pub followers: Vec<Peer>,
    /// The last nodes that have lost their vote by their absence, oldest first.
    pub former_voters: Vec<Peer>,
    /// The nodes that an operator has removed, which do not become voters again by themselves.
    pub removed_ids: Vec<NodeId>,
    /// Whether an operator has set `sync_follower_count` to 0, so that it does not rise by itself.
    pub has_sync_opt_out: bool,
    /// The last term whose promotion has accepted the loss of commits, or 0.
    pub accepted_loss_term: u64,
    /// Whether a format before version 4 has logged this. Its commits may have had smaller quorums.
    pub is_legacy: bool,
}

/// A membership and the LSN of the frame that holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LoggedMembership {
    /// The LSN of an epoch frame or a membership frame.
    pub lsn: Lsn,
    /// The contents of the frame.
    pub membership: Membership,
}

impl VoterSet {
    /// Returns the voter that has `node_id`.
    pub fn find_voter(&self, node_id: NodeId) -> Option<&Voter> {
        (self.voters.iter()).find(|voter| voter.peer.node_id == node_id)
    }

    /// Returns whether `node_id` is a voter.
    pub fn contains(&self, node_id: NodeId) -> bool {
        self.find_voter(node_id).is_some()
    }

    /// Returns the nodes of the voters.
    pub fn list_peers(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.voters.iter().map(|voter| &voter.peer)
    }

    /// Returns whether commits wait for followers.
    pub fn is_synchronous(&self) -> bool {
        self.sync_follower_count > 0
    }
}

impl Membership {
    /// Returns the membership in which `primary` is the only voter.
    pub fn new(primary: Voter, sync_follower_count: usize) -> Self {
        Self {
            primary_id: primary.peer.node_id,
            current: VoterSet {
                sync_follower_count,
                voters: vec![primary],
            },
            previous: None,
            followers: Vec::new(),
            former_voters: Vec::new(),
            removed_ids: Vec::new(),
            has_sync_opt_out: false,
            accepted_loss_term: 0,
            is_legacy: false,
        }
    }

    /// Returns the sets in each of which a quorum is needed.
    pub fn list_voter_sets(&self) -> impl Iterator<Item = &VoterSet> + Clone {
        std::iter::once(&self.current).chain(&self.previous)
    }

    /// Returns the current voter that has `node_id`.
    pub fn find_voter(&self, node_id: NodeId) -> Option<&Peer> {
        Some(&self.current.find_voter(node_id)?.peer)
    }

    /// Returns whether `node_id` is a current or a previous voter.
    pub fn has_vote(&self, node_id: NodeId) -> bool {
        self.list_voter_sets().any(|set| set.contains(node_id))
    }

    /// Returns the current and previous voters, each once.
    pub fn list_voters(&self) -> impl Iterator<Item = &Peer> + Clone {
        let previous = self.previous.iter().flat_map(VoterSet::list_peers);
        (self.current.list_peers())
            .chain(previous.filter(|peer| !self.current.contains(peer.node_id)))
    }

    /// Returns [`Self::list_voters`] and the `followers`.
    pub fn list_members(&self) -> impl Iterator<Item = &Peer> + Clone {
        let followers = (self.followers.iter()).filter(|peer| !self.has_vote(peer.node_id));
        self.list_voters().chain(followers)
    }

    /// Returns whether commits wait for a quorum.
    pub fn is_synchronous(&self) -> bool {
        self.list_voter_sets().any(VoterSet::is_synchronous)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_PREFIX, FORMAT_VERSION, self))
            .expect("a membership is serializable")
    }

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match bytes.strip_prefix(&FORMAT_PREFIX) {
            Some([FORMAT_VERSION, fields @ ..]) => postcard::from_bytes(fields),
            Some(_) => return Err(FormatError::invalid("unknown format of a membership")),
            None => postcard::take_from_bytes::<LegacyMembership>(bytes)
                .and_then(|(legacy, process_ids)| legacy.convert(process_ids)),
        }
        .map_err(FormatError::invalid)
    }
}

impl LoggedMembership {
    /// Decodes the membership in the epoch frame or membership frame at `lsn`, if it has one.
    pub(crate) fn decode(lsn: Lsn, bytes: &[u8]) -> Result<Option<Self>, FormatError> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let membership = Membership::decode(bytes)?;
        Ok(Some(Self { lsn, membership }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn membership_decodes_to_its_fields_and_an_unknown_version_is_refused() {
        let voter = Voter {
            peer: Peer {
                node_id: NodeId(0),
                address: "a".to_owned(),
            },
            process_id: Some(ProcessId(7)),
            zone: Some("east".to_owned()),
        };
        let mut membership = Membership::new(voter, 0);
        membership.previous = Some(membership.current.clone());
        let mut bytes = membership.encode();
        assert_eq!(Membership::decode(&bytes), Ok(membership));
        bytes[FORMAT_PREFIX.len()] += 1;
        assert!(Membership::decode(&bytes).is_err());
    }
}
