//! Identifiers of a database and of a point in its history.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A log sequence number. Frames count from 1; only an epoch frame may skip numbers.
pub type Lsn = u64;

/// The random identifier that all nodes of one database share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseId(pub u128);

impl fmt::Display for DatabaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// A frame and the history that leads to it. Two logs with an equal position hold equal frames up
/// to that position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The LSN of the frame.
    pub lsn: Lsn,
    /// The running checksum through the frame.
    pub checksum: u64,
}

impl LogPosition {
    /// Returns the position before the first frame of a database.
    pub fn origin(database_id: DatabaseId) -> Self {
        Self {
            lsn: 0,
            checksum: xxh3_64(&database_id.0.to_le_bytes()),
        }
    }
}

impl fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { lsn, checksum } = self;
        write!(formatter, "LSN {lsn} (checksum {checksum:016x})")
    }
}
