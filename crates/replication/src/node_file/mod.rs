//! The node file, `DIR/node`: what a node remembers about itself and its peers.
//!
//! The file records its own file identity, and every write replaces it with a new file. A copy of
//! the directory is therefore recognized. A rollback or a clone that keeps the identity is not, so
//! safety never depends on this.

mod legacy;

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use waybill_engine::LOG_DIRECTORY_NAME;
use waybill_vfs::{FileSystem, IoContext, OpenMode, SealedFormat, StorageError};
use waybill_wal::{DatabaseId, Lsn};

use crate::protocol::MemberList;
use crate::{NodeId, Peer};

pub(crate) const NODE_FILE_NAME: &str = "node";

/// The share of the reserve file that one write takes.
const RESERVE_DIVISOR: u64 = 64;
/// Leaves more than half of the reserve file for the next start.
pub(crate) const MAX_RESERVE_USE_COUNT: u64 = RESERVE_DIVISOR / 2;

const FORMAT: SealedFormat = SealedFormat {
    magic: *b"WBNODEFL",
    version: 5,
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

/// The contents of the node file. It holds no votes: a node votes only as it enters a later term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeRecord {
    pub node_id: NodeId,
    /// The role in which the node last ran. No node resumes as the primary without an election.
    pub role: Role,
    /// The highest term that this node has seen.
    pub term: u64,
    /// The last term that this node has won.
    pub led_term: u64,
    /// See [`MemberState::primary_term`](crate::protocol::MemberState::primary_term).
    pub primary_term: u64,
    /// A term of which the disk may lack commits that only this node held.
    pub lost_frames_term: Option<u64>,
    pub contents: Contents,
    /// Whether the directory is a file-level copy, or was repaired without its witness. Such a node
    /// takes a new node id, unless a forced promotion or its own election accepts its log.
    pub is_copy: bool,
    /// The newest members that the node knows.
    pub members: MemberList,
    /// The nodes that the log need not name, but whose votes this node needs to lead again alone:
    /// the followers of a format before version 5, and those that have halted it.
    pub required_peers: Vec<Peer>,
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
    /// The advertised address with which the node last led or followed.
    pub address: Option<String>,
    #[serde(skip)]
    pub extension: RecordExtension,
}

/// The fields that follow the record in the file. Earlier files of version 5 end before them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordExtension {
    /// The LSN of the epoch frame of `led_term`, and the Unix time of that election in microseconds.
    pub epoch_start: Option<(Lsn, u64)>,
    /// The members that the operator has declared lost, until that has taken effect.
    pub lost_ids: Vec<NodeId>,
}

impl NodeRecord {
    pub fn new(node_id: NodeId, role: Role) -> Self {
        Self {
            node_id,
            role,
            term: 0,
            led_term: 0,
            primary_term: 0,
            lost_frames_term: None,
            contents: Contents::Empty,
            is_copy: false,
            members: MemberList::default(),
            required_peers: Vec::new(),
            upstream_address: None,
            fallbacks: Vec::new(),
            upstream_id: None,
            previous_upstream_id: None,
            follows_primary: false,
            primary: None,
            address: None,
            extension: RecordExtension::default(),
        }
    }

    /// Panics if the record cannot follow `previous`.
    pub fn assert_successor_of(&self, previous: &Self) {
        assert!(
            self.term >= previous.term && self.led_term <= self.term,
            "the term must not fall, nor be below led_term: {previous:?} became {self:?}"
        );
        assert!(
            self.led_term >= previous.led_term || self.node_id != previous.node_id,
            "led_term falls only with a new node id: {previous:?} became {self:?}"
        );
    }

    /// Makes the directory that of another node, which has led no term.
    pub fn replace_node_id(&mut self, node_id: NodeId) {
        (self.node_id, self.role, self.led_term) = (node_id, Role::Follower, 0);
        (self.is_copy, self.lost_frames_term) = (false, None);
        self.required_peers.clear();
    }

    pub fn add_required_peer(&mut self, peer: &Peer) {
        if peer.node_id != self.node_id {
            (self.required_peers).retain(|other| other.node_id != peer.node_id);
            self.required_peers.push(peer.clone());
        }
    }

    /// Returns the stored members besides this node.
    pub fn list_other_members(&self) -> impl Iterator<Item = &Peer> {
        let required =
            (self.required_peers.iter()).filter(|peer| !self.members.contains(peer.node_id));
        (self.members.peers.iter().chain(required)).filter(|peer| peer.node_id != self.node_id)
    }

    pub fn get_database_id(&self) -> Option<DatabaseId> {
        match self.contents {
            Contents::Empty => None,
            Contents::Switching(database_id) | Contents::Database(database_id) => Some(database_id),
        }
    }

    /// Returns whether an election can have made a follower of a node whose command line names no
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

    /// Returns the record in `directory`, and whether its file is a copy.
    pub fn read(
        file_system: &dyn FileSystem,
        directory: &Path,
    ) -> Result<Option<(Self, bool)>, StorageError> {
        let path = directory.join(NODE_FILE_NAME);
        let decoded = match FORMAT.read_file(file_system, &path) {
            Err(StorageError::UnsupportedFormat {
                version: version @ 1..=4,
                ..
            }) => {
                let bytes = SealedFormat { version, ..FORMAT }.read_file(file_system, &path)?;
                bytes.map(|bytes| legacy::decode_record(version, &bytes))
            }
            result => result?.map(|bytes| Self::decode(&bytes)),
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

    fn decode(bytes: &[u8]) -> postcard::Result<(u128, Self)> {
        let ((identity, mut record), rest): ((u128, Self), _) = postcard::take_from_bytes(bytes)?;
        // A zero byte encodes the default of each field that an earlier file lacks.
        record.extension = postcard::from_bytes(&[rest, &[0; 2]].concat())?;
        Ok((identity, record))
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
        let bytes = postcard::to_stdvec(&(identity, self, &self.extension))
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
