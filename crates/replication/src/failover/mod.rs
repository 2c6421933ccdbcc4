//! Synchronous commit, promotion and membership: Raft with flexible quorums on the existing log.
//!
//! Invariants:
//! - A node votes at most once in a term, durably, and only for a log at least as advanced as its
//!   own. From then on it reports no sync to the primary of an earlier term.
//! - A primary counts syncs only from its own epoch frame on, and only from voters.
//! - Every set of voters that elects a primary intersects every set that commits a frame, in each
//!   membership that may be in force. [`quorum`] holds that arithmetic.
//! - A vote belongs to a node id. A disk that is empty or a copy gets a new id, and so no vote.
//! - No disk can prove that it is current, so every quorum allows for one old or cloned disk among
//!   the voters that have restarted since the membership was logged.
//! - Terms, votes and roles change only on the supervisor's thread.
//!
//! Timers decide only when an election starts. `docs/failover.md` describes the behavior.

mod addresses;
mod campaign;
mod command;
mod detector;
mod disk_probe;
mod enrollment;
mod follower_set;
mod handover;
mod last_answers;
mod leader;
mod lease;
mod lost_members;
mod proof;
mod quorum;
mod redundancy;
mod rejoin;
mod stalled_voters;
mod survey;
mod sync_monitor;
mod tracker;
mod voter;

pub(crate) use addresses::{Candidates, MovedPeers};
pub(crate) use campaign::{Campaign, CampaignProgress};
pub use command::{AdminCommand, AdminError, AdminResult, LoggedChange, PromoteOptions};
pub(crate) use command::{AdminReply, Event};
pub(crate) use detector::{FailureDetector, Takeover};
pub(crate) use enrollment::has_free_voter_slot;
pub(crate) use follower_set::announce_followers;
pub(crate) use leader::{Leader, LeaderStep};
pub(crate) use lease::LEASE_DURATION;
pub(crate) use lost_members::format_loss_advice;
pub(crate) use quorum::{Standing, find_standing, has_committing_set};
pub(crate) use redundancy::expects_rise;
pub(crate) use rejoin::Rejoin;
pub use survey::{Call, CallId};
pub(crate) use survey::{StartedCall, Survey};
pub(crate) use tracker::{QuorumTracker, ReportEffect};
pub use voter::JUMP_LENGTH;
pub(crate) use voter::get_log_rank;
