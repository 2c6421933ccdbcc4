//! The messages between a follower and its upstream, their encoding, and the handshake decision.

mod channel;
mod election;
mod follower_set;
mod handshake;
mod message;

pub use channel::{Channel, DecodeError, Decoder, OutputQueue, PROTOCOL_VERSIONS};
pub use election::{Action, Ballot, LogRank, MemberState, Process, ReportedRole, Vote};
pub use follower_set::FollowerSet;
pub use handshake::{Decision, UpstreamHistory, decide_handshake, find_epoch_end};
pub use message::{
    CloseReason, CopyRequest, EpochIdentity, Heartbeat, Hello, History, Mark, Message, Purpose,
    Report, SeedOffer, SpoolRange, Timestamp,
};
