//! The life cycle of a node and the log stream between nodes.
//!
//! The crate has two layers:
//!
//! - State machines that use no socket, clock or thread, and reach the disk only through
//!   [`waybill_vfs::FileSystem`]. [`NodeState`] is what the sessions of one node share. A
//!   [`Sender`] serves one connection from a follower. A [`Supervisor`] receives the log and
//!   seeds from an upstream, holds elections, and leads as the primary. Each takes the time as a
//!   parameter and returns the step that its caller must take next, so a simulator can drive a
//!   whole cluster on one thread.
//! - [`Node`], which drives them with TCP, timers and threads.
//!
//! `docs/replication.md` and `docs/failover.md` describe the behavior and the protocol.

mod admission;
mod copy;
mod directory;
mod error;
mod failover;
mod follower;
mod lag;
mod log_view;
mod new_follower;
mod node;
mod node_file;
mod node_state;
mod options;
pub mod protocol;
mod read_barrier;
mod receiver;
mod revocable_file_system;
mod seed;
mod sender;
mod status;
mod stopped_node;
mod stored_node;
mod supervisor;
mod transport;
mod upstream_selector;
mod wait;
mod wait_log;

pub use admission::MAX_ZONE_BYTES;
pub use copy::{CopyError, CopyEvent, CopyStream, OfferedCheckpoint};
pub use directory::{
    has_unfinished_switch, initialize_node, initialize_node_with_ids, read_database_id,
};
pub use error::{NodeError, Unavailable};
pub use failover::{
    AdminCommand, AdminError, AdminResult, Call, CallId, JUMP_LENGTH, LoggedChange, PromoteOptions,
};
pub use follower::archive::{ArchivedFrames, LogArchive, append_archived_batch};
pub use lag::UNKNOWN_LAG;
pub use new_follower::NewFollower;
pub use node::Node;
pub use node_file::Role;
pub use node_state::{NodeState, StageDriver};
pub use options::{NodeOptions, ReplicationTimings};
pub use seed::{SeedJob, SeedJobResult};
pub use sender::{Sender, SenderStep};
pub use status::{FollowerStatus, NodeStatus, SeedProgress, State, StreamState};
pub use stopped_node::{NewPrimary, StoppedNode};
pub use stored_node::StoredNode;
pub use supervisor::{Supervisor, SupervisorStep, Wait};
pub use transport::PeerStream;
pub use wait::{WaitReason, WaitStatus};
pub use waybill_engine::{NodeId, Peer, ProcessId};
