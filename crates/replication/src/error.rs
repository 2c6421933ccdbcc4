//! The errors of a node.

use std::path::PathBuf;

use waybill_vfs::StorageError;

/// Why a node cannot start or continue.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NodeError {
    /// A file is damaged or inaccessible.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// Another process uses the data directory.
    #[error("data directory {0} is locked by another process")]
    Locked(PathBuf),
    /// Initialization would overwrite a node.
    #[error("data directory {0} already holds a database")]
    AlreadyInitialized(PathBuf),
    /// A primary never initializes itself: an empty disk would replace the database.
    #[error(
        "data directory {0} holds no database; create one with `waybill init`, or pass --follow \
         to run a follower"
    )]
    NotInitialized(PathBuf),
    /// Accepting commits in a follower's directory would fork the history.
    #[error(
        "data directory {0} belongs to a follower; pass --follow, as a second primary would fork \
         the history, and run `waybill promote` to make it the primary"
    )]
    FollowerDirectory(PathBuf),
    /// The node's threads could not be started, or one of them panicked.
    #[error("replication runtime failed: {0}")]
    Runtime(String),
}

impl NodeError {
    /// Returns whether stored data failed verification.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_corruption())
    }
}

/// Why a node does not serve a request at present.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// The node is recovering, waiting for its followers, catching up or re-seeding.
    #[error("{0}")]
    Loading(String),
    /// The node is a follower and the request is a write.
    #[error("this node is a follower; the primary is {primary_address}")]
    ReadOnly {
        /// The advertised address of the primary, also if the node follows a relay.
        primary_address: String,
    },
    /// The node cannot catch up because stored data of its upstream is damaged.
    #[error("{0}")]
    Corrupt(String),
    /// The node's history conflicts with that of another node.
    #[error("{0}")]
    Refused(String),
}
