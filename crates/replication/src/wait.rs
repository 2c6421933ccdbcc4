//! What a node waits for, in a form for programs and one for operators.

use crate::Peer;

/// Why a node cannot serve every request of its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WaitReason {
    /// It replays its own log.
    Recovery,
    /// It receives frames that it lacks.
    CatchUp,
    /// It copies a checkpoint.
    Reseed,
    /// An election or its epoch frame is in progress, and no node is missing.
    Election,
    /// The voters that are present form no quorum.
    Voters,
    /// An election needs the vote of each follower, because any may hold the last commits.
    Followers,
    /// An election needs the last primary, which has acknowledged commits alone.
    LastPrimary,
    /// The original of this disk may still be the primary at the address in the log.
    PreviousAddress,
    /// The directory of the last primary is a file-level copy, which no follower has confirmed.
    CopiedDirectory,
    /// A former primary has a new `--follow` address, which has not answered.
    NewUpstream,
    /// A forced promotion was interrupted, and must be repeated.
    ForcedPromotion,
    /// Other nodes have applied commits that this log lacks.
    ForkedHistory,
    /// There are fewer voters than must sync a commit.
    SyncFollowers,
    /// Connected voters cannot sync new frames.
    StalledVoters,
    /// A jump would exceed the limit of LSNs.
    LsnLimit,
}

impl WaitReason {
    /// Returns the value of `wait_reason` in `INFO`. It is the same in all later releases.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Recovery => "recovery",
            Self::CatchUp => "catch_up",
            Self::Reseed => "reseed",
            Self::Election => "election",
            Self::Voters => "voters",
            Self::Followers => "followers",
            Self::LastPrimary => "last_primary",
            Self::PreviousAddress => "previous_address",
            Self::CopiedDirectory => "copied_directory",
            Self::NewUpstream => "new_upstream",
            Self::ForcedPromotion => "forced_promotion",
            Self::ForkedHistory => "forked_history",
            Self::SyncFollowers => "sync_followers",
            Self::StalledVoters => "stalled_voters",
            Self::LsnLimit => "lsn_limit",
        }
    }
}

/// A wait of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WaitStatus {
    /// The kind of the wait.
    pub reason: WaitReason,
    /// The nodes that it is for.
    pub nodes: Vec<Peer>,
    /// The cause, and what the operator can do.
    pub message: String,
}

impl WaitStatus {
    pub(crate) fn new(reason: WaitReason, message: impl Into<String>) -> Self {
        Self::for_nodes(reason, Vec::new(), message)
    }

    pub(crate) fn for_nodes(
        reason: WaitReason,
        nodes: Vec<Peer>,
        message: impl Into<String>,
    ) -> Self {
        Self {
            reason,
            nodes,
            message: message.into(),
        }
    }

    /// Returns the wait for `voters`, which run but sync nothing. `subject` says what waits. Another
    /// follower is no remedy, because a change of the voters needs the same quorum.
    pub(crate) fn for_stalled_voters(subject: &str, voters: Vec<Peer>) -> Self {
        let message = format!(
            "{subject} for more voters, as {} cannot append; correct the fault that `health` \
             reports there, or start the absent voters; or stop that node permanently{}",
            join_addresses(&voters),
            format_loss_advice(&voters)
        );
        Self::for_nodes(WaitReason::StalledVoters, voters, message)
    }
}

pub(crate) fn join_addresses(peers: &[Peer]) -> String {
    let addresses: Vec<&str> = peers.iter().map(|peer| &*peer.address).collect();
    addresses.join(", ")
}

/// Returns a clause that tells the operator how to end the wait for `peers`, if there are any.
pub(crate) fn format_loss_advice(peers: &[Peer]) -> String {
    if peers.is_empty() {
        return String::new();
    }
    let format_peer = |peer: &Peer| format!("{} at {}", peer.node_id, peer.address);
    let peers: Vec<String> = peers.iter().map(format_peer).collect();
    format!(
        "; run `waybill member remove --lost` for each node id whose disk never runs again ({})",
        peers.join(", ")
    )
}
