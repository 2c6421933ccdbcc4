//! The messages between a follower and its upstream, their encoding, and the handshake decision.

mod channel;
mod election;
mod handshake;
mod message;

pub use channel::{Channel, DecodeError, Decoder, OutputQueue, PROTOCOL_VERSION};
pub use election::{Action, Ballot, CommitMode, CommittedFrame, LogRank, MemberList, MemberState};
pub use handshake::{Decision, UpstreamHistory, decide_handshake, find_epoch_end};
pub use message::{
    CloseReason, CopyRequest, EpochIdentity, Heartbeat, Hello, History, Mark, Message, Purpose,
    Report, SeedOffer, SpoolRange, Timestamp,
};
