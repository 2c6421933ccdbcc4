//! The node file, `DIR/node`: what a node remembers about itself and its peers.
//!
//! The file records its own file identity, and every write replaces it with a new file. A copy of
//! the directory is therefore recognized. A rollback or a clone that keeps the identity is not, so
//! safety never depends on this.

mod version_1;

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use waybill_engine::LOG_DIRECTORY_NAME;
use waybill_vfs::{FileSystem, IoContext, OpenMode, SealedFormat, StorageError};
use waybill_wal::{DatabaseId, Lsn};

use crate::protocol::{FollowerSet, Vote};
use crate::{NodeId, Peer};

pub(crate) const NODE_FILE_NAME: &str = "node";

/// The share of the reserve file that one write takes.
const RESERVE_DIVISOR: u64 = 64;
/// Leaves more than half of the reserve file for the next start.
pub(crate) const MAX_RESERVE_USE_COUNT: u64 = RESERVE_DIVISOR / 2;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBNODEFL",
    version: 4,
};
/// Ends before [`NodeRecord::is_trusted_copy`].
const FORMAT_VERSION_3: SealedFormat = SealedFormat {
    version: 3,
    ..FORMAT
};
/// Ends before [`NodeRecord::voter_sets`].
const FORMAT_VERSION_2: SealedFormat = SealedFormat {
    version: 2,
    ..FORMAT
};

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

/// Why a node that was the primary when it stopped runs as a follower until it can lead again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Resumption {
    /// It needs votes, which show that no voter holds commits that its disk lacks.
    AwaitsVotes,
    /// Its disk is a copy, or lacked frames that it had sent, so it may lack frames that only it held.
    LostFrames,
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
    /// Whether there is evidence that the directory is old: it is a copy, or a follower has shown
    /// other frames. The node then votes only under a new node id.
    pub may_be_outdated: bool,
    /// Whether a follower has halted this primary since it last served. Declaring that follower lost
    /// then accepts the loss of its frames.
    pub has_refused_service: bool,
    pub followers: FollowerSet,
    /// Whether an earlier release has retired all announced members, and none has connected since.
    /// A restart waits for none. This release only clears it.
    pub is_standalone: bool,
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
    pub resumption: Option<Resumption>,
    /// The address at which `node_id` was first used or last logged. Of two processes with that id,
    /// only one at another address takes a new id, so the original can outlive its clone,
    /// unless the clone becomes an asynchronous primary.
    pub original_address: Option<String>,
    /// Whether the node has taken a new id because another running process had its id.
    pub is_clone: bool,
    /// A term that this node has led, and each set of followers of which a majority could then
    /// promote a node without it. Stored after the other fields.
    #[serde(skip)]
    pub voter_sets: (u64, Vec<Vec<Peer>>),
    /// See [`MemberState::is_trusted_copy`](crate::protocol::MemberState::is_trusted_copy). Stored last.
    #[serde(skip)]
    pub is_trusted_copy: bool,
}

impl NodeRecord {
    pub fn new(node_id: NodeId, role: Role) -> Self {
        Self {
            node_id,
            role,
            term: 1,
            contents: Contents::Empty,
            may_be_outdated: false,
            has_refused_service: false,
            followers: FollowerSet::default(),
            is_standalone: false,
            upstream_address: None,
            fallbacks: Vec::new(),
            votes: Vec::new(),
            jump_lsn: 0,
            upstream_id: None,
            previous_upstream_id: None,
            follows_primary: false,
            primary: None,
            resumption: None,
            original_address: None,
            is_clone: false,
            voter_sets: Default::default(),
            is_trusted_copy: false,
        }
    }

    /// Returns [`Self::voter_sets`], if they belong to the current term.
    pub fn get_voter_sets(&self) -> &[Vec<Peer>] {
        match &self.voter_sets {
            (term, sets) if *term == self.term => sets,
            _ => &[],
        }
    }

    /// Returns [`Self::voter_sets`], if this node has stepped down as the primary of `log_term`.
    pub fn get_former_voter_sets(&self, log_term: u64) -> &[Vec<Peer>] {
        match &self.voter_sets {
            (term, sets) if *term == log_term && self.role == Role::Follower => sets,
            _ => &[],
        }
    }

    pub fn set_voter_sets(&mut self, sets: Vec<Vec<Peer>>) {
        self.voter_sets = (self.term, sets);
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

    /// Changes the followers of a primary.
    pub fn update_followers(&mut self, change: impl FnOnce(&mut FollowerSet)) {
        let previous = self.followers.clone();
        change(&mut self.followers);
        (self.followers.primary_id, self.followers.term) = (Some(self.node_id), self.term);
        if self.followers != previous {
            self.followers.version += 1;
        }
    }

    /// Adds `follower` to the followers of a primary, or updates its address.
    pub fn add_follower(&mut self, follower: &Peer) {
        self.update_followers(|set| set.insert_member(follower));
        self.is_standalone &= !self.followers.is_announced(follower.node_id);
    }

    /// Returns the record in `directory`, and whether its file is a copy.
    pub fn read(
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<Option<(Self, bool)>, StorageError> {
        let path = directory.join(NODE_FILE_NAME);
        let decoded = match FORMAT.read_file(file_system, &path) {
            Err(StorageError::UnsupportedFormat { version: 1, .. }) => {
                let bytes = version_1::FORMAT.read_file(file_system, &path)?;
                bytes.map(|bytes| version_1::decode_record(&bytes))
            }
            Err(StorageError::UnsupportedFormat { version: 2, .. }) => {
                let bytes = FORMAT_VERSION_2.read_file(file_system, &path)?;
                bytes.map(|bytes| postcard::from_bytes(&bytes))
            }
            Err(StorageError::UnsupportedFormat { version: 3, .. }) => {
                let bytes = FORMAT_VERSION_3.read_file(file_system, &path)?;
                bytes.map(|bytes| Ok(Self::decode_version_3(&bytes)?.0))
            }
            result => result?.map(|bytes| {
                let ((identity, mut record), rest) = Self::decode_version_3(&bytes)?;
                record.is_trusted_copy = postcard::from_bytes(rest)?;
                Ok((identity, record))
            }),
        };
        let Some(decoded) = decoded else {
            return Ok(None);
        };
        let (recorded_identity, record): (u128, Self) =
            decoded.map_err(|error| StorageError::corrupt(&path, 0, error.to_string()))?;
        let identity = file_system
            .get_file_identity(&path)
            .context("access", &path)?;
        Ok(Some((record, identity != recorded_identity)))
    }

    /// Returns the recorded file identity and the record, and the rest of `bytes`.
    fn decode_version_3(bytes: &[u8]) -> postcard::Result<((u128, Self), &[u8])> {
        let ((identity, record, voter_sets), rest) = postcard::take_from_bytes(bytes)?;
        let record = Self {
            voter_sets,
            ..record
        };
        Ok(((identity, record), rest))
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
        let bytes = postcard::to_stdvec(&(identity, self, &self.voter_sets, self.is_trusted_copy))
            .expect("a record is serializable");
        FORMAT.write_file(file_system, &path, &bytes)
    }
}

pub(crate) fn shrink_reserve_file(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> io::Result<()> {
    let path = directory.join(LOG_DIRECTORY_NAME).join("reserve");
    let file = file_system.open(&path, OpenMode::Write)?;
    let length = file.get_length()?;
    file.set_length(length - length / RESERVE_DIVISOR)?;
    file.sync_data()
}
