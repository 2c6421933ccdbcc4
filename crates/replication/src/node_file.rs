//! The node file, `DIR/node`: what a node remembers about itself and its peers.
//!
//! The file records its own file identity, and every write replaces it with a new file. A copy of
//! the directory is therefore recognized, and so is an older version written over the file in place.

use std::path::Path;

use serde::{Deserialize, Serialize};
use waybill_vfs::{FileSystem, IoContext, OpenMode, SealedFormat, StorageError};
use waybill_wal::{DatabaseId, Lsn};

use crate::protocol::Vote;
use crate::{NodeId, Peer};

pub(crate) const NODE_FILE_NAME: &str = "node";

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBNODEFL",
    version: 1,
};

/// The number of followers that a primary remembers. The oldest entry is evicted.
const MAX_REMEMBERED_FOLLOWERS: usize = 1024;

/// Whether a node creates frames or receives them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Accepts commits.
    Primary,
    /// Replays the log of an upstream.
    Follower,
}

/// What `DIR/wal` and `DIR/store` hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    /// Nothing of value: initialization or the first seed has not finished.
    Empty,
    /// A complete seed is durable and is being renamed into place.
    Switching(DatabaseId),
    /// A database.
    Database(DatabaseId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub node_id: NodeId,
    pub role: Role,
    /// The highest term that this node has seen.
    pub term: u64,
    /// See [`MemberState::votes`](crate::protocol::MemberState::votes).
    pub votes: Vec<Vote>,
    /// The highest LSN that a promotion with this node's vote may have jumped to.
    pub jump_lsn: Lsn,
    pub contents: Contents,
    /// Whether the primary's log may lack frames that followers hold. It then starts only after
    /// all of `followers` have reported.
    pub may_be_outdated: bool,
    /// The nodes that have streamed directly from this primary.
    pub followers: Vec<Peer>,
    /// The configured upstream of a follower when it learned `fallbacks`.
    pub upstream_address: Option<String>,
    /// The ancestors of that upstream, primary first.
    pub fallbacks: Vec<Peer>,
    /// The node that last answered at `upstream_address`.
    pub upstream_id: Option<NodeId>,
    /// The former `upstream_id` of a node that followed each primary, when its configured upstream
    /// has changed since the start. If the same node answers there, only its address has changed.
    #[serde(skip)]
    pub previous_upstream_id: Option<NodeId>,
    /// Whether the node was a primary, or its first upstream was. It then follows each successor.
    pub follows_primary: bool,
    /// The last known primary or candidate, or else a node that should know it. Never this node.
    pub primary: Option<Peer>,
    /// Whether the node has served as a follower under this node id. Until then it may replace a
    /// lost directory whose reads were newer than anything in this one.
    pub has_served: bool,
}

impl NodeRecord {
    pub fn new(node_id: NodeId, role: Role) -> Self {
        Self {
            node_id,
            role,
            term: 1,
            contents: Contents::Empty,
            may_be_outdated: false,
            followers: Vec::new(),
            upstream_address: None,
            fallbacks: Vec::new(),
            votes: Vec::new(),
            jump_lsn: 0,
            upstream_id: None,
            previous_upstream_id: None,
            follows_primary: false,
            primary: None,
            has_served: false,
        }
    }

    pub fn get_database_id(&self) -> Option<DatabaseId> {
        match self.contents {
            Contents::Empty => None,
            Contents::Switching(database_id) | Contents::Database(database_id) => Some(database_id),
        }
    }

    /// Returns whether a promotion can have made a follower of a node whose command line names no
    /// upstream. The first primary can step down although it fails to store the later term.
    pub fn has_seen_promotion(&self) -> bool {
        self.term > 1 || (self.follows_primary && self.upstream_address.is_none())
    }

    /// Replaces the configured upstream, and forgets what was learned through the previous one.
    pub fn set_upstream(&mut self, address: &str) {
        self.upstream_address = Some(address.to_owned());
        self.previous_upstream_id = self.upstream_id.take().filter(|_| self.follows_primary);
        self.fallbacks.clear();
        (self.follows_primary, self.primary) = (false, None);
    }

    /// Records that the node at the configured address has accepted this one.
    pub fn record_upstream(&mut self, node_id: NodeId, role: Role) {
        self.follows_primary |= self.upstream_id.is_none()
            && (role == Role::Primary || self.previous_upstream_id == Some(node_id));
        self.upstream_id = Some(node_id);
    }

    /// Returns the remembered follower that `follower` stands for. A follower that lost its disk
    /// has a new node id, and is recognized by its address if that is unambiguous.
    pub fn find_follower(&self, follower: &Peer, is_empty: bool) -> Option<NodeId> {
        if self
            .followers
            .iter()
            .any(|peer| peer.node_id == follower.node_id)
        {
            return Some(follower.node_id);
        }
        let mut matches = self
            .followers
            .iter()
            .filter(|peer| peer.address == follower.address);
        match (matches.next(), matches.next()) {
            (Some(peer), None) if is_empty => Some(peer.node_id),
            _ => None,
        }
    }

    pub fn remember_follower(&mut self, follower: &Peer, is_empty: bool) {
        let known_id = self.find_follower(follower, is_empty);
        match self
            .followers
            .iter_mut()
            .find(|peer| Some(peer.node_id) == known_id)
        {
            Some(peer) => *peer = follower.clone(),
            None => self.followers.push(follower.clone()),
        }
        if self.followers.len() > MAX_REMEMBERED_FOLLOWERS {
            self.followers.remove(0);
        }
    }

    /// Returns the record in `directory`, and whether its file is a copy.
    pub fn read(
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<Option<(Self, bool)>, StorageError> {
        let path = directory.join(NODE_FILE_NAME);
        let Some(bytes) = FORMAT.read_file(file_system, &path)? else {
            return Ok(None);
        };
        let (recorded_identity, record): (u128, Self) = postcard::from_bytes(&bytes)
            .map_err(|error| StorageError::corrupt(&path, 0, error.to_string()))?;
        let identity = file_system
            .get_file_identity(&path)
            .context("access", &path)?;
        Ok(Some((record, identity != recorded_identity)))
    }

    /// Durably and atomically replaces the record in `directory`.
    pub fn write(
        &self,
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<(), StorageError> {
        // `write_file` truncates this temporary file and renames it, which preserves its identity.
        let path = directory.join(NODE_FILE_NAME);
        let temporary_path = path.with_added_extension("tmp");
        let identity = file_system
            .open(&temporary_path, OpenMode::Create)
            .and_then(|_| file_system.get_file_identity(&temporary_path))
            .context("create", &temporary_path)?;
        let bytes = postcard::to_stdvec(&(identity, self)).expect("a record is serializable");
        FORMAT.write_file(file_system, &path, &bytes)
    }
}
