//! The messages with which nodes find a primary and elect one. Each request has a connection of its
//! own, and each answer is the whole state of the answering node.

use serde::{Deserialize, Serialize};
use waybill_engine::{Epoch, NodeId, Peer, ProcessId};
use waybill_wal::Lsn;

use super::{EpochIdentity, find_epoch_end};
use crate::Role;

/// What a node is asked to do before it answers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Nothing.
    Describe,
    /// A primary makes this follower a voter, because an operator is promoting it.
    Enroll(NodeId),
    /// Store these members. It reaches a follower whose relay the primary has yet to accept.
    StoreMembers(MemberList),
    /// A primary holds back new writes for a while, and finishes those in flight.
    PauseWrites,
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
    /// The most advanced log that may vote: the candidate's durable one, or one without further
    /// commits that a forced promotion replaces.
    pub log: LogRank,
    /// The members in that log.
    pub members: MemberList,
    /// The supporters of a forced promotion, which vote even on a copied directory.
    pub forced_process_ids: Vec<ProcessId>,
}

/// How advanced a log is. The order of the fields is the order of comparison.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogRank {
    /// The term of the last frame.
    pub term: u64,
    /// The LSN of the last frame.
    pub lsn: Lsn,
}

/// The members in one membership. A follower stores them at once, however far behind its log is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberList {
    /// The frame of the membership.
    pub rank: LogRank,
    /// The members.
    pub peers: Vec<Peer>,
    /// How that membership commits.
    pub mode: CommitMode,
}

/// Which nodes may be the only ones to hold a commit. The order of the variants is part of the
/// format of the node file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitMode {
    /// Each quorum holds each commit.
    #[default]
    Synchronous,
    /// Commits wait for followers, but k is changing from or to 0, or the primary is the only voter.
    Transitional,
    /// The primary commits alone, even before a follower holds its epoch frame.
    Asynchronous,
}

impl MemberList {
    /// Returns whether a restarted primary needs the vote of each member.
    pub fn is_required(&self) -> bool {
        self.mode != CommitMode::Synchronous
    }

    /// Returns whether `node_id` is a member.
    pub fn contains(&self, node_id: NodeId) -> bool {
        self.peers.iter().any(|peer| peer.node_id == node_id)
    }
}

/// The last frame that a node knows to be committed. Clients may have seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedFrame {
    /// The epoch of the frame.
    pub epoch: EpochIdentity,
    /// Its LSN.
    pub lsn: Lsn,
}

impl CommittedFrame {
    /// Returns whether the log with `epochs`, which ends at `last_lsn`, lacks this frame, although no
    /// promotion has accepted its loss. The last one that accepted a loss has `accepted_loss_term`.
    pub fn is_lost_in(self, epochs: &[Epoch], last_lsn: Lsn, accepted_loss_term: u64) -> bool {
        let end_lsn = find_epoch_end(epochs, Some(self.epoch.id));
        end_lsn.is_none_or(|end_lsn| end_lsn.min(last_lsn) < self.lsn)
            && accepted_loss_term <= self.epoch.term
    }
}

/// What a node tells its peers about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberState {
    /// The node.
    pub peer: Peer,
    /// Its process.
    pub process_id: ProcessId,
    /// Its failure domain.
    pub zone: Option<String>,
    /// Its role. A candidate and a halted primary report [`Role::Follower`].
    pub role: Role,
    /// The highest term that it has seen, or 0 if it has no database.
    pub term: u64,
    /// The last term that its directory has won.
    pub led_term: u64,
    /// The last term whose asynchronous primary has sent it the members, directly or through a relay.
    pub primary_term: u64,
    /// Whether this very process has won `led_term`, and so holds all that was acknowledged in it.
    pub has_led: bool,
    /// Whether its disk may lack commits that it has acknowledged in the term of `log`.
    pub has_lost_frames: bool,
    /// The term and the candidate's process of the last vote that this process has granted.
    pub vote: Option<(u64, ProcessId)>,
    /// Its log, or `None` if it cannot vote at present.
    pub log: Option<LogRank>,
    /// Whether it has no database, and so holds no frame.
    pub is_empty: bool,
    /// The epoch of the last frame in `log`.
    pub epoch_id: Option<u64>,
    /// The last frame that it knows to be committed.
    pub committed: Option<CommittedFrame>,
    /// The last frame that it has replayed.
    pub applied_lsn: Lsn,
    /// The last transaction that it has replayed.
    pub last_commit: LogRank,
    /// Whether `log` holds nothing after `applied_lsn` but epoch frames.
    pub is_replayed: bool,
    /// An LSN that its directory cannot have reached since it won `led_term`, even in a later state
    /// of its disk. `None` if it has neither a log nor the time of that election.
    pub unreached_lsn: Option<Lsn>,
    /// Whether its directory is a file-level copy, which votes only in a forced promotion.
    pub is_copy: bool,
    /// Whether the operator has declared its directory current.
    pub is_trusted: bool,
    /// Whether it serves reads.
    pub is_serving: bool,
    /// Whether it is, or has recently heard from, a primary that can commit, or expects one from
    /// an election in progress.
    pub has_live_primary: bool,
    /// Whether it would be a poor primary: it is stopping, its disk is low, it awaits a checkpoint
    /// past log damage, or it has just resigned.
    pub declines_role: bool,
    /// Whether it was the primary when it last stopped, and has found no successor since.
    pub is_resuming: bool,
    /// Whether it appends no frames, because it has halted or its disk is full.
    pub is_stalled: bool,
    /// The last primary or candidate that it knows.
    pub primary: Option<Peer>,
    /// The newest members that it knows.
    pub members: MemberList,
    /// The members that have given it another address than its log names.
    pub moved_peers: Vec<Peer>,
}

impl MemberState {
    /// Returns `term`, or that of the log. A relay passes on the frames of a new term unannounced.
    pub fn get_highest_term(&self) -> u64 {
        self.term.max(self.log.map_or(0, |log| log.term))
    }
}
