//! What a data directory holds, for a node that chooses its role before it starts.

use std::path::Path;

use waybill_vfs::FileSystem;

use crate::NodeError;
use crate::directory::read_record;

/// The node in a data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredNode {
    /// No node has used the directory.
    Absent,
    /// A first seed, an initialization or a restore has not finished.
    WithoutDatabase,
    /// The node has a database.
    WithDatabase {
        /// Its last configured upstream, if it ever had one.
        upstream_address: Option<String>,
        /// Whether it knows no other member, as after its initialization or restore.
        is_new: bool,
    },
}

impl StoredNode {
    /// Changes no file and takes no lock.
    pub fn read(file_system: &dyn FileSystem, directory: &Path) -> Result<Self, NodeError> {
        Ok(match read_record(file_system, directory)? {
            None => Self::Absent,
            Some((record, _)) if record.get_database_id().is_none() => Self::WithoutDatabase,
            Some((record, _)) => Self::WithDatabase {
                is_new: (record.members.peers.iter()).all(|peer| peer.node_id == record.node_id),
                upstream_address: record.upstream_address,
            },
        })
    }
}
