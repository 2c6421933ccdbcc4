//! The volatile state of a node, and what it lets clients do.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use waybill_engine::{Database, Membership};
use waybill_wal::{LogPosition, Lsn};

use crate::failover::{Candidates, MovedPeers, QuorumTracker};
use crate::lag::LagTracker;
use crate::node_file::NodeRecord;
use crate::protocol::MemberState;
use crate::startup_check::StartupCheck;
use crate::{
    FollowerStatus, NodeId, NodeOptions, Peer, ProcessId, Role, SeedProgress, Unavailable,
};

pub(crate) struct Shared {
    pub database: Option<Arc<Database>>,
    pub role: Role,
    /// Counts the changes of `role` and the cuts of the log. Each ends the streams to followers.
    pub stream_generation: u64,
    pub phase: Phase,
    /// Present on a primary that has logged its epoch frame.
    pub tracker: Option<Arc<QuorumTracker>>,
    /// The last LSN of the log when `database` was opened.
    pub recovered_lsn: Lsn,
    /// When this node last granted a vote.
    pub voted_at: Option<Duration>,
    /// The ballots that this node has stored since a primary could last commit.
    pub election_count: u32,
    /// The processes that have answered surveys since then, but sent no frames or no vote.
    pub stalled_process_ids: BTreeSet<ProcessId>,
    /// See [`crate::protocol::MemberState::repaired_end`].
    pub repaired_end: Option<LogPosition>,
    /// When a follower last heard from a primary that can commit.
    pub primary_contact_at: Option<Duration>,
    /// When this node last gave a primary an answer that extends its lease, or else its start.
    pub lease_granted_at: Duration,
    /// Whether the record has a [`Resumption`](crate::node_file::Resumption).
    pub is_resuming: bool,
    /// For whom an election, a commit or `MAXLAG` waits.
    pub wait_reason: Option<String>,
    /// Whether this node is collecting votes. Its voters are already connecting to it.
    pub is_campaigning: bool,
    /// Since when each survey has shown that most voters have no primary that can commit.
    pub primary_down_since: Option<Duration>,
    /// Whether the process is about to stop.
    pub is_stopping: bool,
    /// Until when a primary that has resigned lets the other voters stand for election first.
    pub declines_role_until: Duration,
    /// Until when a primary that has resigned grants no pre-vote.
    pub abstains_until: Duration,
    /// Where this process last saved diverged frames.
    pub diverged_directory: Option<PathBuf>,
    /// Why a primary refuses service, or why a follower has stopped streaming.
    pub halt: Option<Unavailable>,
    /// The nodes through which frames reach this one, primary first.
    pub ancestors: Vec<Peer>,
    pub moved_peers: MovedPeers,
    pub candidates: Candidates,
    /// The members that the operator has declared lost while no primary could log that.
    pub lost_ids: Vec<NodeId>,
    /// The nodes that have called this one since a primary could last commit.
    pub caller_addresses: BTreeSet<String>,
    /// The last answer of each node to this follower since then.
    pub last_answers: BTreeMap<NodeId, MemberState>,
    /// The addresses whose last call got an answer or a refusal.
    pub reachable_addresses: BTreeSet<String>,
    pub lag: LagTracker,
    /// The lag behind an asynchronous primary whose lease has expired.
    pub unconfirmed_lag: LagTracker,
    pub upstream_address: Option<String>,
    /// Why a follower is not connected.
    pub connection_error: Option<String>,
    pub transit_error: Option<String>,
    pub transit_error_count: u64,
    pub reseed_count: u64,
    /// The writes of the node file that have taken space from the reserve file.
    pub reserve_use_count: u64,
    /// The connected followers, by the id of their [`Sender`](crate::Sender).
    pub followers: BTreeMap<u64, FollowerStatus>,
    /// For each of `followers` that has been silent since then: when a newer one took its address.
    pub superseded_at: BTreeMap<u64, Duration>,
    pub next_sender_id: u64,
    pub random: StdRng,
}

pub(crate) enum Phase {
    Recovering,
    WaitingForFollowers(Box<StartupCheck>),
    /// The primary's epoch frame is not applied yet.
    WaitingForQuorum {
        /// Whether the node was serving reads when it was promoted.
        is_readable: bool,
    },
    CatchingUp {
        /// Whether the node served before a halt, during which it went on answering reads.
        is_readable: bool,
    },
    Reseeding(SeedProgress),
    Serving,
}

impl Phase {
    /// The phase of a follower whose state has just been opened or replaced.
    pub const LOADING: Self = Self::CatchingUp { is_readable: false };

    pub fn is_readable(&self) -> bool {
        match *self {
            Self::Serving => true,
            Self::WaitingForQuorum { is_readable } | Self::CatchingUp { is_readable } => {
                is_readable
            }
            Self::Recovering | Self::WaitingForFollowers(_) | Self::Reseeding(_) => false,
        }
    }
}

/// The database for each kind of request, or why the node refuses it.
pub(crate) struct Access {
    pub readable: Result<Arc<Database>, Unavailable>,
    pub writable: Result<Arc<Database>, Unavailable>,
}

impl Shared {
    pub fn new(record: &NodeRecord, random: StdRng, now: Duration) -> Self {
        Self {
            database: None,
            role: record.role,
            stream_generation: 0,
            phase: Phase::Recovering,
            tracker: None,
            recovered_lsn: 0,
            voted_at: None,
            election_count: 0,
            stalled_process_ids: BTreeSet::new(),
            repaired_end: None,
            primary_contact_at: None,
            lease_granted_at: now,
            is_resuming: record.resumption.is_some(),
            wait_reason: None,
            is_campaigning: false,
            primary_down_since: None,
            is_stopping: false,
            declines_role_until: Duration::ZERO,
            abstains_until: Duration::ZERO,
            diverged_directory: None,
            halt: None,
            ancestors: match &record.primary {
                Some(primary) if record.fallbacks.is_empty() => vec![primary.clone()],
                _ => record.fallbacks.clone(),
            },
            moved_peers: MovedPeers::default(),
            candidates: Candidates::default(),
            lost_ids: Vec::new(),
            caller_addresses: BTreeSet::new(),
            last_answers: BTreeMap::new(),
            reachable_addresses: BTreeSet::new(),
            lag: LagTracker::default(),
            unconfirmed_lag: LagTracker::default(),
            upstream_address: None,
            connection_error: None,
            transit_error: None,
            transit_error_count: 0,
            reseed_count: 0,
            reserve_use_count: 0,
            followers: BTreeMap::new(),
            superseded_at: BTreeMap::new(),
            next_sender_id: 0,
            random,
        }
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        self.database
            .as_deref()
            .map_or(0, Database::get_applied_lsn)
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Serving) && self.halt.is_none()
    }

    pub fn is_synchronous(&self) -> bool {
        self.database
            .as_deref()
            .is_some_and(Database::is_synchronous)
    }

    /// Stores the `status` of the connection `sender_id`, whose last report arrived at `reported_at`.
    pub fn record_follower(
        &mut self,
        now: Duration,
        sender_id: u64,
        status: FollowerStatus,
        reported_at: Duration,
    ) {
        if !self.followers.contains_key(&sender_id) {
            let others = (self.followers.iter())
                .filter(|(_, other)| other.peer.address == status.peer.address);
            self.superseded_at.extend(others.map(|(&id, _)| (id, now)));
        }
        self.superseded_at
            .retain(|&id, time| id != sender_id || *time >= reported_at);
        self.followers.insert(sender_id, status);
    }

    /// Forgets what was needed only until a primary can commit.
    pub fn end_election(&mut self) {
        self.lost_ids.clear();
        self.caller_addresses.clear();
        self.last_answers.clear();
        self.stalled_process_ids.clear();
        self.election_count = 0;
    }

    /// Makes a follower catch up again, because its state belongs to a replaced history.
    pub fn stop_reads(&mut self) {
        self.phase = Phase::LOADING;
        (self.lag, self.unconfirmed_lag) = Default::default();
    }

    /// Forgets what belongs to the previous role.
    pub fn set_role(&mut self, role: Role) {
        self.role = role;
        self.stream_generation += 1;
        self.ancestors.clear();
        self.is_campaigning = false;
        (self.wait_reason, self.primary_down_since) = (None, None);
        (self.halt, self.connection_error, self.primary_contact_at) = (None, None, None);
    }

    pub fn get_membership(&self) -> Option<Membership> {
        let memberships = self.database.as_ref()?.get_memberships();
        memberships.last().map(|logged| logged.membership.clone())
    }

    pub fn derive_access(&self, options: &NodeOptions) -> Access {
        // The state of a halted follower is still that of the primary at some LSN.
        let may_read = match self.role {
            Role::Primary => self.phase.is_readable() && self.halt.is_none(),
            Role::Follower => self.phase.is_readable() || options.allow_stale_reads,
        };
        let loading = Unavailable::Loading(self.describe_progress(options).unwrap_or_default());
        let unavailable = self.halt.clone().unwrap_or(loading);
        let readable = self
            .database
            .clone()
            .filter(|_| may_read)
            .ok_or_else(|| unavailable.clone());
        let primary_address = self.get_primary_address(options);
        let writable = match (self.role, &self.phase) {
            (Role::Primary, Phase::Serving) => readable.clone(),
            (Role::Primary, _) => Err(unavailable),
            (Role::Follower, phase) if self.is_resuming && !phase.is_readable() => Err(unavailable),
            (Role::Follower, _) if primary_address == options.advertise_address => {
                Err(Unavailable::Loading("the primary is changing".to_owned()))
            }
            (Role::Follower, _) => Err(Unavailable::ReadOnly { primary_address }),
        };
        Access { readable, writable }
    }

    /// A follower that has never been connected knows only its configured upstream.
    pub fn get_primary_address(&self, options: &NodeOptions) -> String {
        (self.ancestors.first().map(|primary| &primary.address))
            .or(options
                .follow
                .as_ref()
                .filter(|_| self.role == Role::Follower))
            .unwrap_or(&options.advertise_address)
            .clone()
    }

    /// Returns the steps that end the halt, if a follower has halted this primary.
    pub fn get_halt_advice(&self) -> Option<&'static str> {
        (self.role == Role::Primary && matches!(self.halt, Some(Unavailable::Refused(_)))).then_some(
            "this primary is halted, because a follower holds frames that it lacks; restart it on \
             a disk that has them, or to give up those frames, stop the followers that hold them, move \
             their data directories away, restart this primary, and then run `waybill member \
             remove --lost` for each of them",
        )
    }

    pub fn describe_progress(&self, options: &NodeOptions) -> Option<String> {
        if let Some(advice) = self.get_halt_advice() {
            return Some(advice.to_owned());
        }
        Some(match &self.phase {
            Phase::Serving => return self.wait_reason.clone(),
            Phase::WaitingForQuorum { .. } | Phase::CatchingUp { .. }
                if self.wait_reason.is_some() =>
            {
                return self.wait_reason.clone();
            }
            Phase::Recovering => "recovering from the checkpoint and the log".to_owned(),
            Phase::WaitingForFollowers(check) => check.describe_wait(),
            Phase::WaitingForQuorum { .. } => match self.get_membership() {
                Some(membership) if membership.is_synchronous() => format!(
                    "waiting for {} followers to sync the epoch frame",
                    membership.sync_follower_count
                ),
                _ => "logging the epoch frame".to_owned(),
            },
            Phase::CatchingUp { .. } if self.is_resuming => {
                "waiting for the other voters".to_owned()
            }
            Phase::CatchingUp { .. } => format!(
                "{}; without --allow-stale-reads, reads wait until this node holds all that the \
                 primary {} had acknowledged at its start",
                match &self.upstream_address {
                    Some(address) => format!("catching up with {address}"),
                    None => "waiting for an upstream to catch up with".to_owned(),
                },
                self.get_primary_address(options)
            ),
            Phase::Reseeding(progress) => format!(
                "re-seeding: copied {} of {} checkpoint bytes",
                progress.copied_bytes, progress.total_bytes
            ),
        })
    }
}
