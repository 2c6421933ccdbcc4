//! Elections, commits and changes of the membership: Raft, with rules for old and cloned disks.
//!
//! 1. **Quorum.** One function decides elections, commits and lag ([`quorum`]).
//! 2. **Election.** A voter fetches the most advanced log, and stands only if that log is in its
//!    term's generation. A node votes as it durably enters a later term, only for a log at least as
//!    advanced as its own, and reports no sync to an earlier term afterwards. The winner appends nothing
//!    after its epoch frame until that has a quorum.
//! 3. **Commit.** A frame of the current term commits on a quorum with `k + 1` copies ([`tracker`]).
//! 4. **Change.** One at a time: both sets of voters, a quorum, and then the new set alone ([`leader`]).
//! 5. **Restart, old disk and clone** are one case: a process that is not admitted. No node resumes as
//!    the primary without an election.
//! 6. **An empty or copied directory** takes a new node id.
//! 7. **Asynchronous replication** commits data on the primary's sync. An election then needs the last
//!    primary, and all members if that has restarted ([`support`]).
//! 8. **LSNs** of two terms never meet, because a synchronous epoch skips a range for each term. That of
//!    a restarted asynchronous primary skips to one LSN for each microsecond since its last election.
//! 9. **A forced promotion** is the only override. It starts a generation, jumps, and keeps the whole
//!    most advanced log. Its supporters become the voters.
//! 10. **Enrollment** uses only rule 4 ([`enrollment`]).
//!
//! Timers decide only when an election starts. `docs/failover.md` describes the behavior.

mod addresses;
mod campaign;
mod command;
mod detector;
mod disk_probe;
mod enrollment;
mod handover;
mod leader;
mod member_names;
mod quorum;
mod rejoin;
mod support;
mod survey;
mod sync_monitor;
mod tracker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use addresses::AddressBook;
pub use campaign::JUMP_LENGTH;
pub(crate) use campaign::{Campaign, CampaignProgress};
pub use command::{AdminCommand, AdminError, AdminResult, LoggedChange, PromoteOptions};
pub(crate) use command::{AdminReply, Event};
pub(crate) use detector::FailureDetector;
pub(crate) use enrollment::expects_enrollment;
pub(crate) use leader::{Leader, LeaderStep};
pub(crate) use quorum::{names_followers, needs_last_primary};
pub(crate) use rejoin::Rejoin;
pub use survey::{Call, CallId};
pub(crate) use survey::{StartedCall, Survey};
pub(crate) use tracker::{QuorumTracker, ReportEffect};

use crate::follower::Follower;
use crate::protocol::MemberState;
use crate::{NodeId, NodeState, ProcessId};

/// What the state machines of all roles work with. It belongs to the supervisor's thread.
pub(crate) struct Context {
    pub node: Arc<NodeState>,
    /// Suspended while the node is the primary.
    pub follower: Follower,
    pub survey: Survey,
    pub outage: Outage,
}

/// What a node has learned since a primary could last commit.
#[derive(Default)]
pub(crate) struct Outage {
    /// The members whose disks, as the operator has declared, never run again.
    pub lost_ids: Vec<NodeId>,
    /// The followers whose votes were not needed when this node forced a new term as the primary.
    pub excused_ids: Vec<NodeId>,
    /// The last answer of each node. Any one survey can lack the node that shows a disk to be old.
    pub last_answers: BTreeMap<NodeId, MemberState>,
    /// The state in the last `Hello` of each member, while this node waits for its election.
    pub hello_states: BTreeMap<NodeId, MemberState>,
    /// The processes that answer surveys, but have sent no frames or no vote.
    pub stalled_ids: BTreeSet<ProcessId>,
    /// The ballots that this node has handled.
    pub ballot_count: u32,
}

impl Context {
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        Self {
            follower: Follower::new(node.clone()),
            survey: Survey::new(node.clone(), now),
            outage: Outage {
                lost_ids: node.get_record().extension.lost_ids.clone(),
                ..Outage::default()
            },
            node,
        }
    }

    /// Makes the next process start with the declarations of this one.
    pub fn store_lost_ids(&self) {
        let lost_ids = &self.outage.lost_ids;
        if self.node.get_record().extension.lost_ids != *lost_ids {
            (self.node).try_update_record(|record| record.extension.lost_ids.clone_from(lost_ids));
        }
    }

    /// Records that the disk of `node_id` never runs again.
    fn declare_lost(&mut self, node_id: NodeId) {
        if !self.outage.lost_ids.contains(&node_id) {
            tracing::warn!(%node_id, "the operator has declared a member lost");
            self.outage.lost_ids.push(node_id);
        }
        self.store_lost_ids();
    }

    /// Forgets what was needed only until a primary can commit.
    fn end_outage(&mut self) {
        self.outage = Outage::default();
        self.node.addresses.lock().clear_hints();
    }

    /// Returns the election timeout, doubled for each election that has produced no primary.
    fn get_election_backoff(&self) -> Duration {
        const MAX_EXPONENT: u32 = 4;
        let failure_count = self.outage.ballot_count.saturating_sub(1);
        self.node.options.timings.election_timeout * (1 << failure_count.min(MAX_EXPONENT))
    }
}
