//! The messages of the replication protocol.
//!
//! ```text
//! follower                          upstream
//!   Hello                    ->
//!                            <-     Accept, then SeedOffer if the follower needs a seed; or Close
//!   SeedRequest              ->
//!                            <-     Ancestors, Members, Heartbeat, Frames, FileChunk ...
//!   Report, Descendants ..., ->
//!   SeedVerified
//!
//!   Request                  ->
//!                            <-     Response
//! ```
//!
//! Only the handshake and `SeedRequest` take a round trip. TCP provides the flow control.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use waybill_engine::{Epoch, VoterTrace};
use waybill_wal::{DatabaseId, LogPosition, Lsn};

use super::{Action, CommittedFrame, MemberList, MemberState};
use crate::wait::{format_loss_advice, join_addresses};
use crate::{NodeId, Peer, ProcessId, Role};

/// Microseconds on one node's monotonic clock. Negative for a time before that clock's origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// Returns the time from this one until `now`, or zero if it is later.
    pub fn get_age(self, now: Duration) -> Duration {
        let age_us = Self::from(now).0.saturating_sub(self.0);
        Duration::from_micros(age_us.try_into().unwrap_or(0))
    }
}

impl From<Duration> for Timestamp {
    fn from(time: Duration) -> Self {
        Self(time.as_micros().try_into().unwrap_or(i64::MAX))
    }
}

/// A message. Bulk data travels beside it as an attachment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// The first message of a follower.
    Hello(Hello),
    /// The upstream accepts the follower.
    Accept {
        /// The upstream.
        node_id: NodeId,
        /// Its role.
        role: Role,
        /// Its term.
        term: u64,
        /// Whether a `SeedOffer` follows. Otherwise the frames after the follower's position do.
        requires_seed: bool,
    },
    /// The last message of either side.
    Close(CloseReason),
    /// The nodes through which frames reach the follower: primary first, upstream last.
    Ancestors(Vec<Peer>),
    /// Sent with all frames, and periodically without them.
    Heartbeat(Heartbeat),
    /// The attachment holds the next frames, exactly as stored. They carry their own checksums.
    Frames,
    /// The follower's progress.
    Report(Report),
    /// The attachment holds the manifest of a pinned checkpoint.
    SeedOffer(SeedOffer),
    /// Requests the files of the offered checkpoint.
    SeedRequest {
        /// For each file, in manifest order, the number of bytes that the follower already holds.
        file_offsets: Vec<u64>,
    },
    /// The attachment holds the next bytes of a checkpoint file.
    FileChunk {
        /// The index of the file in the manifest.
        file_index: usize,
        /// The offset of the attachment in the file.
        offset: u64,
        /// The XXH3-64 of the attachment.
        checksum: u64,
    },
    /// The follower has verified all files, so the upstream can release the checkpoint.
    SeedVerified,
    /// The first and only message of a call.
    Request {
        /// The database of the caller. Another database's node does not answer.
        database_id: DatabaseId,
        /// The caller.
        sender: Peer,
        /// The caller's term if it is the primary, which deposes the primary of an earlier term. A
        /// candidate's term would, too, and so keep that primary from voting in it.
        primary_term: Option<u64>,
        /// What to do before answering.
        action: Action,
    },
    /// The answer to a `Request`.
    Response(Box<MemberState>),
    /// The newest members that the upstream knows. The follower stores them.
    Members(MemberList),
    /// The nodes that stream through the follower that sends this. Each may move to the primary.
    Descendants {
        /// The nodes.
        peers: Vec<Peer>,
        /// Those of them that have stopped reporting, or whose relay has.
        stalled_ids: Vec<NodeId>,
    },
    /// A mark of an asynchronous primary that no quorum has confirmed. It ends the catch-up of a
    /// cascaded follower, but bounds no lag.
    UnconfirmedMark(Mark),
    /// Asks the upstream for a `LatestLsn`, with the follower's clock.
    LatestLsnRequest(Timestamp),
    /// The `time` of a `LatestLsnRequest`, and an LSN that covers each commit acknowledged before it.
    LatestLsn(Mark),
    /// Asks the follower to answer the last heartbeat at once.
    ReportRequest,
    /// Precedes a `Report` that commits wait for, and says where the follower has spent that time.
    Trace(VoterTrace),
}

/// Introduces a follower.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The follower.
    pub follower: Peer,
    /// Its process.
    pub process_id: ProcessId,
    /// Its failure domain.
    pub zone: Option<String>,
    /// Its state, for a restarted primary that cannot call it. `None` if it still has another stream.
    pub state: Option<Box<MemberState>>,
    /// The follower's clock.
    pub sent_at: Timestamp,
    /// What the follower has stored, or `None` if it has no database.
    pub history: Option<History>,
    /// What the follower asks for.
    pub purpose: Purpose,
    /// The follower has saved its frames that a history with this epoch lacks, and accepts a seed
    /// from that history.
    pub adopted_epoch_id: Option<u64>,
    /// The space for a seed, if the disk is too full to append frames. A checkpoint that fits is sent
    /// instead, because the frames that would free space may be out of reach.
    pub remaining_disk_bytes: Option<u64>,
}

/// What a follower asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The log stream.
    Stream,
    /// As `Stream`; an interrupted seed has already spooled these frames.
    ContinueSeed(SpoolRange),
    /// As `Stream`, for a short time and from any node that has a log.
    Fetch,
    /// Only the answer: `Accept` if the follower could resume here without a seed.
    Probe,
    /// As `Stream`, for a backup or a repair, which is no follower and sends no history.
    Copy(CopyRequest),
}

/// What a backup or a repair asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRequest {
    /// The expected database, or `None` for any.
    pub database_id: Option<DatabaseId>,
    /// The frames after this one. If the log does not hold it, a checkpoint and its frames.
    pub after: Option<LogPosition>,
    /// Whether to offer a checkpoint in any case.
    pub includes_checkpoint: bool,
}

impl CopyRequest {
    /// Asks for the position of `lsn`, which is the `stream_after` of the offer if the log holds it.
    pub fn for_position(database_id: DatabaseId, lsn: Lsn) -> Self {
        Self {
            database_id: Some(database_id),
            after: Some(LogPosition { lsn, checksum: 0 }),
            includes_checkpoint: true,
        }
    }
}

/// The frames in the spool of a seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpoolRange {
    /// The position before the first frame.
    pub start: LogPosition,
    /// The position of the last frame.
    pub end: LogPosition,
}

/// Identifies the contents of a node's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The database.
    pub database_id: DatabaseId,
    /// The highest term that the node has seen.
    pub term: u64,
    /// The last durable frame.
    pub position: LogPosition,
    /// The epoch of that frame. An epoch has one predecessor, so it implies all earlier epochs.
    pub epoch: Option<EpochIdentity>,
    /// The last frame that the node knows to be committed.
    pub committed: Option<CommittedFrame>,
}

/// Identifies one run of a primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochIdentity {
    /// The random identifier of the epoch.
    pub id: u64,
    /// The term of the epoch.
    pub term: u64,
}

/// States that no primary had acknowledged a frame after `lsn` at `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The primary's quorum LSN at `time` or later.
    pub lsn: Lsn,
    /// A time on the clock of the node that holds or receives the mark.
    pub time: Timestamp,
}

/// Tells a follower how far behind it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The upstream's clock.
    pub sent_at: Timestamp,
    /// The last frame of the upstream that is committed. In asynchronous mode, each durable one is.
    pub quorum_lsn: Lsn,
    /// Whether the upstream serves reads, so that a follower at `quorum_lsn` has caught up.
    pub is_serving: bool,
    /// Whether the upstream is a primary that can commit.
    pub has_quorum: bool,
    /// Whether commits wait for this follower, which must then sync and report without delay.
    pub awaits_follower: bool,
    /// The upstream's newest knowledge of the primary.
    pub mark: Option<Mark>,
}

/// The progress of a follower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The follower's clock.
    pub sent_at: Timestamp,
    /// The last frame that the follower's witness covers, unless there is a `withheld_lsn`.
    pub durable_lsn: Lsn,
    /// The last frame that the follower has replayed.
    pub applied_lsn: Lsn,
    /// The `sent_at` of the last heartbeat that the follower has received.
    pub heartbeat_time: Option<Timestamp>,
    /// The LSN of the last [`MemberList`] from this connection that the follower has stored.
    pub members_lsn: Option<Lsn>,
    /// Whether the follower has caught up and may become a voter.
    pub offers_vote: bool,
    /// Whether the follower must not be a voter, because of `--no-vote` or its `--follow` address.
    pub declines_vote: bool,
    /// Whether the follower has paused reading since its last report, because it could not keep up.
    pub has_paused: bool,
    /// Whether a read waits for a frame that has not arrived, so that the next send must not be delayed.
    pub needs_frames: bool,
    /// Whether the follower is using its disk reserve.
    pub is_disk_low: bool,
    /// The longest backlog on any path below the follower; see [`crate::NodeState::get_backlog_bytes`].
    pub downstream_backlog_bytes: u64,
    /// The last frame that its witness covers, while a restart would halt at damage before it. The
    /// follower votes for no log without that frame, but is no copy of those after `durable_lsn`.
    pub withheld_lsn: Option<Lsn>,
}

/// Describes a pinned checkpoint and the frames that stream alongside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeedOffer {
    /// The database.
    pub database_id: DatabaseId,
    /// The new log starts after this position, which precedes all chains open at the checkpoint.
    pub replay_after: LogPosition,
    /// The new log must reach this position before the database is opened.
    pub checkpoint_position: LogPosition,
    /// The stream continues after this position: `replay_after`, or the end of a reusable spool or
    /// of a backup.
    pub stream_after: LogPosition,
    /// Whether the upstream's log no longer starts at LSN 1.
    pub is_log_truncated: bool,
}

/// Why a connection ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CloseReason {
    /// A later connection may succeed.
    #[error("{0}")]
    Transient(String),
    /// An asynchronous primary accepts a new follower once one of these members has stored its name.
    #[error(
        "the primary accepts a new follower once one of {} has recorded it, so that an old disk of the primary cannot overlook it{}, with --address set to the primary",
        join_addresses(.0),
        format_loss_advice(.0)
    )]
    Unannounced(Vec<Peer>),
    /// The follower holds another database.
    #[error("foreign database: the follower holds {follower_id}, the upstream holds {upstream_id}")]
    Foreign {
        /// The database of the follower.
        follower_id: DatabaseId,
        /// The database of the upstream.
        upstream_id: DatabaseId,
    },
    /// The follower's last frame is not part of the upstream's history.
    #[error("forked history: the follower's frame at LSN {lsn} is not in the upstream's history")]
    Forked {
        /// The last LSN of the follower.
        lsn: Lsn,
    },
    /// A later term has replaced the follower's last frames. The follower saves and removes them.
    #[error("a later term has replaced the follower's last frames")]
    Diverged {
        /// All epochs of the upstream, oldest first.
        epochs: Vec<Epoch>,
        /// The last term whose promotion has accepted the loss of commits, or 0.
        accepted_loss_term: u64,
    },
    /// The follower holds frames after the last one of the primary.
    #[error(
        "the follower is ahead: it holds LSN {follower_lsn}, the primary ends at LSN {primary_lsn}"
    )]
    Ahead {
        /// The last LSN of the follower.
        follower_lsn: Lsn,
        /// The durable LSN of the primary.
        primary_lsn: Lsn,
    },
    /// The follower has seen a later term than the upstream.
    #[error(
        "stale term: the follower has seen term {follower_term}, the upstream only {upstream_term}"
    )]
    StaleTerm {
        /// The term of the follower.
        follower_term: u64,
        /// The term of the upstream.
        upstream_term: u64,
    },
    /// Stored data that the upstream had to send failed verification.
    #[error("stored data of the upstream is damaged: {0}")]
    StoredDamage(String),
    /// A checkpoint file arrived intact but failed the follower's verification.
    #[error("checkpoint file {name} of the upstream is damaged: {reason}")]
    DamagedSeedFile {
        /// The name of the file.
        name: String,
        /// The failed check.
        reason: String,
    },
    /// The follower returns to its configured upstream.
    #[error("the follower returns to its configured upstream")]
    Moved,
    /// The follower's disk is a clone of another running node's, or its original.
    #[error("another running process has the node id of the follower, so one disk is a clone")]
    DuplicateNodeId,
    /// A node that is empty, or holds another database, answers no request.
    #[error("this node does not hold database {0}")]
    MissingDatabase(DatabaseId),
}
