//! The messages with which nodes find a primary and elect one. Each request has a connection of its
//! own, and each answer is the whole state of the answering node.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use waybill_engine::{Peer, ProcessId};
use waybill_wal::{LogPosition, Lsn};

use super::FollowerSet;

/// One run of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Identifies the run.
    pub id: ProcessId,
    /// Whether the operator has declared its data directory current.
    pub is_trusted: bool,
}

/// What a node is asked to do before it answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Nothing.
    Describe,
    /// A primary holds back new writes for a while, and finishes those in flight.
    PauseWrites,
    /// Store the caller's set. It reaches a follower whose stream does not come from the caller.
    StoreFollowers(FollowerSet),
    /// Enter the term of the ballot, and vote for its candidate if that is safe.
    Vote(Ballot),
    /// Write and sync a temporary file, so that the time of the answer shows the disk's speed.
    ProbeDisk,
    /// A follower starts looking for a new primary, because that of `term` has resigned.
    ReplacePrimary {
        /// The term that the sender has led.
        term: u64,
    },
    /// Keep the connection open after the answer, so that its end shows the exit of the process.
    WatchExit,
    /// Accept nothing more on a connection that may lead to an earlier process of the starting
    /// primary, whose process is given. Since protocol version 3.
    ConfirmPosition(ProcessId),
}

/// A candidate's request for votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// The term that the candidate would lead.
    pub term: u64,
    /// The candidate.
    pub candidate: Peer,
    /// The candidate's process.
    pub process_id: ProcessId,
    /// The candidate's durable log.
    pub log: LogRank,
    /// The LSN of the candidate's epoch frame, if the promotion may discard commits.
    pub jump_lsn: Option<Lsn>,
}

/// How advanced a log is. The order of the fields is the order of comparison.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogRank {
    /// The term of the last frame.
    pub term: u64,
    /// The LSN of the last frame.
    pub lsn: Lsn,
}

/// A vote that a node has cast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The term of the election.
    pub term: u64,
    /// The node that got the vote. No log may name it, so only this records its address.
    pub candidate: Peer,
    /// The process that got the vote. Another one with the same node id may have a shorter log.
    pub process_id: ProcessId,
}

/// The role of a node, as far as others can rely on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReportedRole {
    /// A primary that accepts followers, or is about to.
    Primary,
    /// A primary that is recovering, or whose disk may be outdated.
    UnreadyPrimary,
    /// A follower or a candidate.
    Follower,
}

/// What a node tells its peers about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// The node.
    pub peer: Peer,
    /// Its process.
    pub process: Process,
    /// Its role.
    pub role: ReportedRole,
    /// The highest term that it has seen, or 0 if it has no database.
    pub term: u64,
    /// Its last vote for each candidate that may be a primary which its log does not name.
    pub votes: Vec<Vote>,
    /// The highest [`Ballot::jump_lsn`] that it has voted for.
    pub jump_lsn: Lsn,
    /// Its log, or `None` if it cannot vote at present.
    pub log: Option<LogRank>,
    /// The epoch of the last frame in `log`.
    pub epoch_id: Option<u64>,
    /// The last frame that it has replayed.
    pub applied_lsn: Lsn,
    /// Whether it serves reads.
    pub is_serving: bool,
    /// Whether commits wait for followers, according to its log.
    pub is_synchronous: bool,
    /// Whether it is, or has recently heard from, a primary that can commit, or expects one from
    /// an election in progress.
    pub has_live_primary: bool,
    /// Whether it would be a poor primary: it is stopping, its disk is low, it awaits a checkpoint
    /// past log damage, or it has just resigned.
    pub declines_role: bool,
    /// The members that have given it another address than its log names.
    pub moved_peers: Vec<Peer>,
    /// Whether it was the primary when it last stopped, and is about to lead again.
    pub is_resuming: bool,
    /// The last set that it has made as the primary, or received from one.
    pub followers: FollowerSet,
    /// How much longer an asynchronous primary may rely on the last answer of this node.
    pub remaining_lease: Duration,
    /// The end of its log after a repair without a witness, once it has voted for an LSN jump.
    /// Earlier releases neither send nor read the fields from here on, which must end the message.
    #[serde(deserialize_with = "decode_trailing_field")]
    pub repaired_end: Option<LogPosition>,
    /// If it has led the term of `log` and has stepped down: each set of followers of which a
    /// majority could then promote a node without it. Its log may name only the last one.
    #[serde(deserialize_with = "decode_trailing_field")]
    pub voter_sets: Vec<Vec<Peer>>,
    /// Whether it runs on a copy that the operator has declared current, and that no primary has
    /// confirmed since.
    #[serde(deserialize_with = "decode_trailing_field")]
    pub is_trusted_copy: bool,
    /// `false` for a node of an earlier release, whose `repaired_end` is unknown.
    #[serde(deserialize_with = "decode_trailing_field")]
    pub reports_repaired_end: bool,
}

pub(super) fn decode_trailing_field<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

impl MemberState {
    /// Returns whether the node has no database, and so holds no frame.
    pub fn is_empty(&self) -> bool {
        self.term == 0
    }
}
