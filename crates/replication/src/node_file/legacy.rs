//! Reads the node files of format versions 1 to 4, and converts their state.

use serde::Deserialize;
use waybill_wal::Lsn;

use super::{Contents, NodeRecord, Role};
use crate::protocol::MemberList;
use crate::{NodeId, Peer, ProcessId};

/// The fields of format version 1. The rest of the file is unused.
#[derive(Deserialize)]
struct Version1 {
    node_id: NodeId,
    role: Role,
    term: u64,
    votes: Vec<(u64, Peer)>,
    _jump_lsn: Lsn,
    contents: Contents,
    is_copy: bool,
    followers: Vec<Peer>,
    upstream_address: Option<String>,
    fallbacks: Vec<Peer>,
    upstream_id: Option<NodeId>,
    follows_primary: bool,
    primary: Option<Peer>,
}

/// The fields of format version 2, with which versions 3 and 4 start.
#[derive(Deserialize)]
struct Version2 {
    node_id: NodeId,
    role: Role,
    term: u64,
    votes: Vec<(u64, Peer, ProcessId)>,
    _jump_lsn: Lsn,
    contents: Contents,
    is_copy: bool,
    has_refused_service: bool,
    followers: FollowerSet,
    /// Whether a restart waits for none of `followers`.
    is_standalone: bool,
    upstream_address: Option<String>,
    fallbacks: Vec<Peer>,
    upstream_id: Option<NodeId>,
    follows_primary: bool,
    primary: Option<Peer>,
    resumption: Option<Resumption>,
    address: Option<String>,
    _is_clone: bool,
}

/// The followers for which a restarted asynchronous primary waited.
#[derive(Deserialize)]
struct FollowerSet {
    primary_id: Option<NodeId>,
    term: u64,
    _version: u64,
    peers: Vec<Peer>,
    _unannounced_ids: Vec<NodeId>,
}

/// Why a former primary ran as a follower.
#[derive(PartialEq, Deserialize)]
enum Resumption {
    AwaitsVotes,
    LostFrames,
}

/// Returns the recorded file identity and the record, for a file of format `version`.
pub fn decode_record(version: u32, bytes: &[u8]) -> postcard::Result<(u128, NodeRecord)> {
    if version == 1 {
        let (identity, stored): (u128, Version1) = postcard::from_bytes(bytes)?;
        return Ok((identity, stored.upgrade().convert()));
    }
    let ((identity, stored), rest): ((u128, Version2), _) = postcard::take_from_bytes(bytes)?;
    let mut record = stored.convert();
    if version >= 3 {
        // The voters before a pending change of an asynchronous primary may have promoted a node.
        let ((term, voter_sets), rest): ((u64, Vec<Vec<Peer>>), _) =
            postcard::take_from_bytes(rest)?;
        let is_trusted_copy = version == 4 && postcard::from_bytes(rest)?;
        if let Some((_, earlier_sets)) = voter_sets.split_last().filter(|_| term == record.term) {
            (earlier_sets.iter().flatten()).for_each(|peer| record.add_required_peer(peer));
        }
        record.is_copy |= is_trusted_copy;
    }
    Ok((identity, record))
}

impl Version1 {
    fn upgrade(self) -> Version2 {
        let is_primary = self.role == Role::Primary;
        let votes = self.votes.into_iter();
        Version2 {
            node_id: self.node_id,
            role: self.role,
            term: self.term,
            votes: (votes.map(|(term, candidate)| (term, candidate, ProcessId(0)))).collect(),
            _jump_lsn: 0,
            contents: self.contents,
            is_copy: self.is_copy,
            has_refused_service: false,
            followers: FollowerSet {
                primary_id: is_primary.then_some(self.node_id),
                term: self.term,
                _version: 0,
                peers: if is_primary { self.followers } else { vec![] },
                _unannounced_ids: Vec::new(),
            },
            is_standalone: false,
            upstream_address: self.upstream_address,
            fallbacks: self.fallbacks,
            upstream_id: self.upstream_id,
            follows_primary: self.follows_primary,
            primary: self.primary,
            resumption: None,
            address: None,
            _is_clone: false,
        }
    }
}

impl Version2 {
    fn convert(self) -> NodeRecord {
        let was_primary = self.role == Role::Primary || self.resumption.is_some();
        let owns_followers = self.followers.primary_id == Some(self.node_id);
        let led_term = match self.role {
            Role::Primary => self.term,
            Role::Follower if owns_followers => self.followers.term,
            Role::Follower => 0,
        };
        let has_lost_frames =
            self.resumption == Some(Resumption::LostFrames) || self.has_refused_service;
        let mut record = NodeRecord {
            term: self.term,
            led_term: led_term.min(self.term),
            lost_frames_term: has_lost_frames.then_some(self.term),
            contents: self.contents,
            is_copy: self.is_copy && !self.has_refused_service,
            members: MemberList {
                peers: (self.followers.peers.iter().chain(&self.primary).cloned()).collect(),
                ..MemberList::default()
            },
            upstream_address: self.upstream_address,
            fallbacks: self.fallbacks,
            upstream_id: self.upstream_id,
            follows_primary: self.follows_primary,
            primary: self.primary,
            address: self.address,
            ..NodeRecord::new(self.node_id, Role::Follower)
        };
        if was_primary {
            record.role = Role::Primary;
        }
        if owns_followers {
            // An epoch needed no quorum, so a later candidate may have led without any other node.
            let candidates = (self.votes.iter())
                .filter(|(term, ..)| *term > self.followers.term)
                .map(|(_, candidate, _)| candidate);
            let followers = self.followers.peers.iter().filter(|_| !self.is_standalone);
            (followers.chain(candidates)).for_each(|peer| record.add_required_peer(peer));
        }
        record
    }
}
