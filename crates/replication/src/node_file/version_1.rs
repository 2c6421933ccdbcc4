//! Reads a node file of format version 1.

use serde::Deserialize;
use waybill_vfs::SealedFormat;
use waybill_wal::Lsn;

use super::{Contents, NodeRecord, Role};
use crate::protocol::Vote;
use crate::{NodeId, Peer, ProcessId};

pub const FORMAT: SealedFormat = SealedFormat {
    version: 1,
    ..super::FORMAT
};

/// The fields of the same names in [`NodeRecord`]. The rest of the file is unused.
#[derive(Deserialize)]
struct StoredRecord {
    node_id: NodeId,
    role: Role,
    term: u64,
    votes: Vec<(u64, Peer)>,
    jump_lsn: Lsn,
    contents: Contents,
    may_be_outdated: bool,
    followers: Vec<Peer>,
    upstream_address: Option<String>,
    fallbacks: Vec<Peer>,
    upstream_id: Option<NodeId>,
    follows_primary: bool,
    primary: Option<Peer>,
}

/// Returns the recorded file identity and the record.
pub fn decode_record(bytes: &[u8]) -> postcard::Result<(u128, NodeRecord)> {
    let (identity, stored): (u128, StoredRecord) = postcard::from_bytes(bytes)?;
    // The processes that got these votes have ended.
    let create_vote = |(term, candidate)| Vote {
        term,
        candidate,
        process_id: ProcessId(0),
    };
    let mut record = NodeRecord {
        term: stored.term,
        votes: stored.votes.into_iter().map(create_vote).collect(),
        jump_lsn: stored.jump_lsn,
        contents: stored.contents,
        may_be_outdated: stored.may_be_outdated,
        upstream_address: stored.upstream_address,
        fallbacks: stored.fallbacks,
        upstream_id: stored.upstream_id,
        follows_primary: stored.follows_primary,
        primary: stored.primary,
        ..NodeRecord::new(stored.node_id, stored.role)
    };
    if stored.role == Role::Primary {
        record.update_followers(|set| set.peers = stored.followers);
    }
    Ok((identity, record))
}
