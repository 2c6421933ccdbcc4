//! The volatile state of a node, and what it lets clients do.
//!
//! ```text
//! Follower ─ become_candidate ─ Candidate ─ become_primary ─ Primary ─ become_follower ─ Follower
//! ```
//!
//! The fields change only through the transitions of [`Shared`]. [`Shared::assert_invariants`] runs
//! after each one that can affect clients.

use std::sync::Arc;
use std::time::Duration;

use waybill_engine::{Database, LoggedMembership};
use waybill_wal::Lsn;

use super::silence::SilenceTimer;
use crate::failover::{QuorumTracker, needs_last_primary};
use crate::lag::LagTracker;
use crate::node_file::NodeRecord;
use crate::protocol::{Ballot, Heartbeat, Mark};
use crate::{
    NodeOptions, Peer, ProcessId, ReplicationTimings, Role, SeedProgress, State, Unavailable,
    WaitReason, WaitStatus,
};

pub(crate) struct Shared {
    database: Option<Arc<Database>>,
    /// The last LSN of the log when `database` was opened.
    recovered_lsn: Lsn,
    duty: Duty,
    phase: Phase,
    /// Why a primary refuses service, or why a follower has stopped streaming.
    halt: Option<Unavailable>,
    /// For whom an election, a commit or `MAXLAG` waits.
    wait: Option<WaitStatus>,
    /// Counts the changes of the role and the cuts of the log. Each ends the streams to followers.
    stream_generation: u64,
    /// Whether the node was the primary when it last stopped, and has found no successor since.
    is_resuming: bool,
    /// Whether this process has been the primary, or has found one.
    has_joined_primary: bool,
    /// The last term that this process has won.
    led_term: Option<u64>,
    /// The term and the candidate of the last vote that this process has granted, and its time.
    vote: Option<((u64, ProcessId), Duration)>,
    /// Whether a seed holds frames that the log lacks, so that the node cannot vote.
    has_unapplied_seed: bool,
    /// The last frame of a database that this process has removed for a seed, which may be older.
    discarded_lsn: Lsn,
    is_stopping: bool,
    /// Until when a primary that has resigned lets the other voters stand for election first.
    declines_role_until: Duration,
    /// Until when a primary that has resigned grants no pre-vote.
    abstains_until: Duration,
    upstream: Upstream,
    lag: LagTracker,
    /// The lag behind an asynchronous primary, whether or not a quorum has confirmed that.
    unconfirmed_lag: LagTracker,
}

enum Duty {
    Follower,
    /// The node collects votes. Its voters are already connecting to it.
    Candidate,
    /// The node has logged its epoch frame.
    Primary(Arc<QuorumTracker>),
}

/// What a follower knows about the source of its frames.
#[derive(Default)]
struct Upstream {
    /// The address of the open stream.
    address: Option<String>,
    /// Why there is none.
    error: Option<String>,
    /// The members of which one must store the name of this node before the primary accepts it.
    awaited_members: Vec<Peer>,
    /// The nodes through which frames reach this one, primary first.
    ancestors: Vec<Peer>,
    /// When the node last heard from a primary that can commit.
    primary_contact_at: Option<Duration>,
    silence_timer: SilenceTimer,
    /// When a survey first showed that most voters have no primary that can commit, if none has been seen since.
    primary_down_since: Option<Duration>,
    /// Whether the last survey has shown that too.
    is_primary_down: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    Recovering,
    /// The primary's epoch frame is not applied yet.
    WaitingForQuorum {
        /// Whether the node was serving reads when it was elected.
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
    const LOADING: Self = Self::CatchingUp { is_readable: false };

    pub fn is_readable(self) -> bool {
        match self {
            Self::Serving => true,
            Self::WaitingForQuorum { is_readable } | Self::CatchingUp { is_readable } => {
                is_readable
            }
            Self::Recovering | Self::Reseeding(_) => false,
        }
    }
}

/// The database for each kind of request, or why the node refuses it.
pub(crate) struct Access {
    pub readable: Result<Arc<Database>, Unavailable>,
    pub writable: Result<Arc<Database>, Unavailable>,
}

/// The transitions of the database and the role.
impl Shared {
    pub fn new(record: &NodeRecord) -> Self {
        let is_resuming = record.role == Role::Primary;
        let ancestors = match &record.primary {
            Some(primary) if record.fallbacks.is_empty() => vec![primary.clone()],
            _ => record.fallbacks.clone(),
        };
        Self {
            database: None,
            recovered_lsn: 0,
            duty: Duty::Follower,
            phase: Phase::Recovering,
            halt: None,
            wait: None,
            stream_generation: 0,
            is_resuming,
            has_joined_primary: false,
            led_term: None,
            vote: None,
            has_unapplied_seed: false,
            discarded_lsn: 0,
            is_stopping: false,
            declines_role_until: Duration::ZERO,
            abstains_until: Duration::ZERO,
            upstream: Upstream {
                ancestors: if is_resuming { Vec::new() } else { ancestors },
                ..Upstream::default()
            },
            lag: LagTracker::default(),
            unconfirmed_lag: LagTracker::default(),
        }
    }

    pub(super) fn assert_invariants(&self) {
        let phase = self.phase;
        match &self.duty {
            Duty::Primary(tracker) => {
                assert!(
                    matches!(phase, Phase::WaitingForQuorum { .. } | Phase::Serving),
                    "a primary is in phase {phase:?}"
                );
                assert_eq!(
                    self.led_term,
                    Some(tracker.term),
                    "a primary has won its term"
                );
                assert_eq!(self.upstream.address, None, "a primary has no upstream");
                assert!(
                    !self.is_resuming,
                    "a primary is not waiting for its election"
                );
            }
            Duty::Follower | Duty::Candidate => assert!(
                !matches!(phase, Phase::WaitingForQuorum { .. }),
                "only a primary waits for a quorum"
            ),
        }
    }

    pub fn open_database(&mut self, database: Arc<Database>) {
        assert!(self.database.is_none(), "a database is already open");
        self.recovered_lsn = database.get_appended_position().lsn;
        self.database = Some(database);
    }

    pub fn take_database(&mut self) -> Option<Arc<Database>> {
        self.database.take()
    }

    pub fn finish_recovery(&mut self) {
        assert_eq!(self.phase, Phase::Recovering);
        self.phase = Phase::LOADING;
    }

    pub fn become_candidate(&mut self) {
        assert!(
            self.get_tracker().is_none(),
            "a primary must step down first"
        );
        self.duty = Duty::Candidate;
    }

    pub fn end_candidacy(&mut self) {
        assert!(self.get_tracker().is_none(), "the candidate has won");
        self.duty = Duty::Follower;
    }

    /// Records a vote that is durable.
    pub fn grant_vote(&mut self, now: Duration, ballot: &Ballot, is_own: bool) {
        assert!(
            self.get_tracker().is_none(),
            "a primary must step down first"
        );
        assert!(
            self.get_vote().is_none_or(|(term, _)| term < ballot.term),
            "a second vote in term {}",
            ballot.term
        );
        self.vote = Some(((ballot.term, ballot.process_id), now));
        self.upstream.primary_contact_at = None;
        self.upstream.ancestors = vec![ballot.candidate.clone()];
        self.is_resuming &= is_own;
    }

    pub fn become_primary(&mut self, tracker: Arc<QuorumTracker>) {
        assert!(
            matches!(self.duty, Duty::Candidate),
            "only a candidate wins"
        );
        assert!(
            self.led_term < Some(tracker.term),
            "term {} is stale",
            tracker.term
        );
        self.phase = Phase::WaitingForQuorum {
            is_readable: self.phase.is_readable(),
        };
        (self.led_term, self.is_resuming) = (Some(tracker.term), false);
        self.has_joined_primary = true;
        self.change_duty(Duty::Primary(tracker));
    }

    /// Ends the role of a primary, which acknowledges nothing from here on. `mark` is its newest one.
    pub fn become_follower(&mut self, mark: Option<Mark>) {
        self.get_tracker()
            .expect("only a primary steps down")
            .close();
        if let Some(database) = &self.database {
            database.abandon_epoch();
        }
        if let Some(mark) = mark {
            self.lag.add_mark(mark, self.get_applied_lsn());
        }
        self.phase = match self.phase.is_readable() && self.halt.is_none() {
            true => Phase::Serving,
            false => Phase::LOADING,
        };
        self.change_duty(Duty::Follower);
    }

    fn change_duty(&mut self, duty: Duty) {
        assert_eq!(
            self.upstream.address, None,
            "the stream must be closed first"
        );
        self.duty = duty;
        self.stream_generation += 1;
        (self.halt, self.wait, self.upstream) = (None, None, Upstream::default());
    }

    /// Ends the catch-up of a follower, or lets a primary accept writes unless it is halted.
    pub fn start_serving(&mut self) {
        assert!(
            matches!(
                self.phase,
                Phase::WaitingForQuorum { .. } | Phase::CatchingUp { .. }
            ),
            "cannot serve in phase {:?}",
            self.phase
        );
        match (&self.duty, &self.database) {
            (Duty::Primary(_), _) if self.halt.is_some() => return,
            (Duty::Primary(_), Some(database)) => database.accept_writes(),
            _ => {}
        }
        self.phase = Phase::Serving;
    }

    /// Halts the primary of `term`. Returns whether this node is that primary.
    pub fn refuse_service(&mut self, term: u64, message: String, wait: WaitStatus) -> bool {
        let is_primary = self
            .get_tracker()
            .is_some_and(|tracker| tracker.term == term);
        if let (true, None, Some(database)) = (is_primary, &self.halt, &self.database) {
            tracing::error!("{message}");
            database.end_epoch();
            (self.halt, self.wait) = (Some(Unavailable::Refused(message)), Some(wait));
        }
        is_primary
    }

    /// Leaves the next election to the other voters.
    pub fn decline_role(&mut self, until: Duration, abstains_until: Duration) {
        (self.declines_role_until, self.abstains_until) = (until, abstains_until);
    }

    /// Records that another node is the primary.
    pub fn end_resumption(&mut self) {
        (self.is_resuming, self.has_joined_primary) = (false, true);
    }

    /// Lets a former primary answer reads, which holds all commits but cannot start a term.
    pub fn allow_reads(&mut self) {
        assert!(
            matches!(self.phase, Phase::CatchingUp { .. }),
            "phase {:?}",
            self.phase
        );
        self.phase = Phase::CatchingUp { is_readable: true };
    }

    pub fn announce_stop(&mut self) {
        self.is_stopping = true;
    }

    pub fn shut_down(&mut self) {
        self.halt = Some(Unavailable::Loading("the node is shutting down".to_owned()));
    }

    /// A halted primary keeps the wait that says how to end the halt.
    pub fn set_wait(&mut self, wait: Option<WaitStatus>) {
        if self.get_tracker().is_none() || self.halt.is_none() {
            self.wait = wait;
        }
    }
}

/// The transitions of a follower.
impl Shared {
    /// Records that the upstream at `address` has accepted this node.
    pub fn accept_upstream(&mut self, address: &str, requires_seed: bool) {
        // A halt can last any time, and `serving` tells operators that the node has caught up.
        if self.halt.take().is_some() && self.phase == Phase::Serving {
            self.phase = Phase::CatchingUp { is_readable: true };
        }
        if !requires_seed && matches!(self.phase, Phase::Reseeding(_)) {
            self.phase = Phase::LOADING;
        }
        (self.upstream.address, self.upstream.error) = (Some(address.to_owned()), None);
        self.upstream.awaited_members.clear();
    }

    pub fn close_upstream(&mut self) {
        self.upstream.address = None;
        self.upstream.silence_timer = SilenceTimer::default();
        if let Some(database) = &self.database {
            database.set_awaited_by_primary(false);
        }
    }

    /// Records why the node is not streaming. The same failure repeats with each attempt, and is
    /// logged once.
    pub fn record_upstream_error(&mut self, message: String, halt: Option<Unavailable>) {
        match halt {
            _ if self.get_tracker().is_some() => return,
            Some(halt) if self.halt.as_ref() != Some(&halt) => {
                tracing::error!("stopped streaming: {message}");
                self.halt = Some(halt);
            }
            None if self.upstream.error.is_none() => tracing::warn!("{message}"),
            _ => {}
        }
        self.upstream.error = Some(message);
    }

    pub fn set_awaited_members(&mut self, members: Vec<Peer>) {
        self.upstream.awaited_members = members;
    }

    pub fn set_ancestors(&mut self, ancestors: Vec<Peer>) {
        self.upstream.ancestors = ancestors;
    }

    pub fn record_heartbeat(
        &mut self,
        now: Duration,
        heartbeat: &Heartbeat,
        timings: &ReplicationTimings,
    ) {
        self.upstream.silence_timer.record_heartbeat(now, timings);
        if heartbeat.has_quorum {
            self.upstream.primary_contact_at = Some(now);
            self.has_joined_primary = true;
        }
        if let Some(mark) = heartbeat.mark {
            self.lag.add_mark(mark, self.get_applied_lsn());
        }
    }

    pub fn record_unconfirmed_mark(&mut self, mark: Mark) {
        self.unconfirmed_lag.add_mark(mark, self.get_applied_lsn());
    }

    /// `None` makes the node grant pre-votes at once.
    pub fn set_primary_contact_time(&mut self, time: Option<Duration>) {
        self.upstream.primary_contact_at = time;
    }

    /// A survey that too few voters answer keeps the start of the outage.
    pub fn record_primary_outage(&mut self, now: Duration, is_down: bool) {
        self.upstream.is_primary_down = is_down;
        let since = &mut self.upstream.primary_down_since;
        *since = since.or(is_down.then_some(now));
    }

    pub fn end_primary_outage(&mut self) {
        self.upstream.primary_down_since = None;
    }

    pub fn record_seed_progress(&mut self, progress: SeedProgress) {
        self.phase = Phase::Reseeding(progress);
    }

    pub fn set_unapplied_seed(&mut self, has_unapplied_seed: bool) {
        self.has_unapplied_seed = has_unapplied_seed;
    }

    /// Records that the database is about to be removed.
    pub fn record_discard(&mut self) {
        let lsn =
            (self.database.as_ref()).map_or(0, |database| database.get_appended_position().lsn);
        self.discarded_lsn = self.discarded_lsn.max(lsn);
        self.stop_reads();
    }

    /// Ends a seed, whether it has succeeded or not.
    pub fn end_seed(&mut self, is_readable: bool) {
        self.phase = Phase::CatchingUp { is_readable };
    }

    /// Records that the uncommitted frames after `fork_lsn` were removed.
    pub fn record_cut(&mut self, fork_lsn: Lsn) {
        self.recovered_lsn = self.recovered_lsn.min(fork_lsn);
        // A follower that was compared with the old frames must not get the new quorum LSN.
        self.stream_generation += 1;
    }

    /// Makes a follower catch up again, because its state belongs to a replaced history.
    pub fn stop_reads(&mut self) {
        // A promotion has accepted the loss for which the node may have halted.
        (self.phase, self.halt) = (Phase::LOADING, None);
        (self.lag, self.unconfirmed_lag) = Default::default();
    }
}

/// Queries.
impl Shared {
    pub fn get_database(&self) -> Option<&Arc<Database>> {
        self.database.as_ref()
    }

    /// Returns the tracker if the node is the primary.
    pub fn get_tracker(&self) -> Option<&Arc<QuorumTracker>> {
        match &self.duty {
            Duty::Primary(tracker) => Some(tracker),
            Duty::Follower | Duty::Candidate => None,
        }
    }

    pub fn get_membership(&self) -> Option<Arc<LoggedMembership>> {
        self.database.as_ref()?.get_membership()
    }

    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    pub fn get_halt(&self) -> Option<&Unavailable> {
        self.halt.as_ref()
    }

    pub fn get_stream_generation(&self) -> u64 {
        self.stream_generation
    }

    pub fn get_applied_lsn(&self) -> Lsn {
        (self.database.as_deref()).map_or(0, Database::get_applied_lsn)
    }

    pub fn get_led_term(&self) -> Option<u64> {
        self.led_term
    }

    pub fn get_vote(&self) -> Option<(u64, ProcessId)> {
        self.vote.map(|(vote, _)| vote)
    }

    pub fn get_ancestors(&self) -> &[Peer] {
        &self.upstream.ancestors
    }

    pub fn get_upstream_address(&self) -> Option<&String> {
        self.upstream.address.as_ref()
    }

    pub fn get_upstream_error(&self) -> Option<&String> {
        self.upstream.error.as_ref()
    }

    pub fn get_primary_contact_time(&self) -> Option<Duration> {
        self.upstream.primary_contact_at
    }

    pub fn get_primary_downtime(&self, now: Duration) -> Duration {
        let since = (self.upstream.primary_down_since).filter(|_| self.upstream.is_primary_down);
        now.saturating_sub(since.unwrap_or(now))
    }

    /// Returns the tracker of the lag, and that of the unconfirmed lag.
    pub(super) fn get_lag_trackers(&mut self) -> (&mut LagTracker, &mut LagTracker) {
        (&mut self.lag, &mut self.unconfirmed_lag)
    }

    pub fn has_wait(&self, wait: Option<&WaitStatus>) -> bool {
        self.wait.as_ref() == wait
    }

    pub fn has_applied_recovered_log(&self) -> bool {
        self.get_applied_lsn() >= self.recovered_lsn
    }

    pub fn has_unapplied_seed(&self) -> bool {
        self.has_unapplied_seed
    }

    /// Returns whether this process has held frames that it now lacks. The other nodes allow for an
    /// old disk only after a restart, so it must neither vote nor serve.
    pub fn lacks_discarded_frames(&self) -> bool {
        self.get_applied_lsn() < self.discarded_lsn
    }

    pub fn has_joined_primary(&self) -> bool {
        self.has_joined_primary
    }

    pub fn is_candidate(&self) -> bool {
        matches!(self.duty, Duty::Candidate)
    }

    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn is_serving(&self) -> bool {
        self.phase == Phase::Serving && self.halt.is_none()
    }

    pub fn is_synchronous(&self) -> bool {
        (self.database.as_deref()).is_some_and(Database::is_synchronous)
    }

    pub fn declines_role(&self, now: Duration) -> bool {
        self.is_stopping || now < self.declines_role_until
    }

    /// See [`MemberState::has_live_primary`](crate::protocol::MemberState::has_live_primary).
    pub fn has_live_primary(&self, now: Duration, timings: &ReplicationTimings) -> bool {
        let timeout = timings.election_timeout;
        match &self.duty {
            Duty::Primary(tracker) => self.halt.is_none() && tracker.has_quorum(now, timeout),
            Duty::Candidate => true,
            // A candidate gets a moment to win, but a split vote must not cost a whole timeout.
            Duty::Follower => {
                self.vote.is_some_and(|(_, time)| now < time + timeout / 5)
                    || now < self.abstains_until
                    || (self.upstream.primary_contact_at).is_some_and(|time| {
                        now < time + self.upstream.silence_timer.get_timeout(timings)
                    })
            }
        }
    }

    /// Returns the role that clients see. A former primary keeps it while no other node can win.
    pub fn get_role(&self) -> Role {
        let is_only_candidate =
            || (self.get_membership()).is_none_or(|logged| needs_last_primary(&logged.membership));
        match self.get_tracker().is_some() || (self.is_resuming && is_only_candidate()) {
            true => Role::Primary,
            false => Role::Follower,
        }
    }

    pub fn get_state(&self) -> State {
        match self.phase {
            _ if self.halt.is_some() => State::Halted,
            Phase::Recovering => State::Recovering,
            Phase::WaitingForQuorum { .. } => State::WaitingForFollowers,
            Phase::CatchingUp { .. } if self.is_resuming => State::WaitingForFollowers,
            Phase::CatchingUp { .. } => State::CatchingUp,
            Phase::Reseeding(_) => State::Reseeding,
            Phase::Serving => State::Serving,
        }
    }

    /// A follower that has never been connected knows only its configured upstream.
    pub fn get_primary_address(&self, options: &NodeOptions) -> String {
        (self
            .upstream
            .ancestors
            .first()
            .map(|primary| &primary.address))
        .or((options.follow.as_ref()).filter(|_| self.get_role() == Role::Follower))
        .unwrap_or(&options.advertise_address)
        .clone()
    }

    pub fn get_wait(&self, options: &NodeOptions) -> Option<WaitStatus> {
        let Upstream {
            awaited_members,
            error,
            ..
        } = &self.upstream;
        if let (None, [_, ..], Some(error)) = (&self.wait, &awaited_members[..], error) {
            return Some(WaitStatus::for_nodes(
                WaitReason::Followers,
                awaited_members.clone(),
                error,
            ));
        }
        let (reason, message) = match self.phase {
            Phase::Recovering => (
                WaitReason::Recovery,
                "recovering from the checkpoint and the log".to_owned(),
            ),
            Phase::Reseeding(progress) => (
                WaitReason::Reseed,
                format!(
                    "re-seeding: copied {} of {} checkpoint bytes",
                    progress.copied_bytes, progress.total_bytes
                ),
            ),
            Phase::Serving => return self.wait.clone(),
            _ if self.wait.is_some() => return self.wait.clone(),
            Phase::WaitingForQuorum { .. } => (
                WaitReason::Election,
                "waiting for the voters to sync the epoch frame".to_owned(),
            ),
            Phase::CatchingUp { .. } if self.is_resuming => (
                WaitReason::Election,
                "waiting for the election of a primary".to_owned(),
            ),
            Phase::CatchingUp { .. } => (
                WaitReason::CatchUp,
                format!(
                    "{}; without --allow-stale-reads, reads wait until this node holds all that the \
                     primary {} had acknowledged at its start",
                    match &self.upstream.address {
                        Some(address) => format!("catching up with {address}"),
                        None => "waiting for an upstream to catch up with".to_owned(),
                    },
                    self.get_primary_address(options)
                ),
            ),
        };
        Some(WaitStatus::new(reason, message))
    }

    pub(super) fn derive_access(&self, options: &NodeOptions) -> Access {
        let role = self.get_role();
        // The state of a halted follower is still that of the primary at some LSN.
        let may_read = match role {
            Role::Primary => self.phase.is_readable() && self.halt.is_none(),
            Role::Follower => self.phase.is_readable() || options.allow_stale_reads,
        };
        let wait = self.get_wait(options);
        let loading = Unavailable::Loading(wait.map(|wait| wait.message).unwrap_or_default());
        let unavailable = self.halt.clone().unwrap_or(loading);
        let readable =
            (self.database.clone().filter(|_| may_read)).ok_or_else(|| unavailable.clone());
        let primary_address = self.get_primary_address(options);
        let writable = match &self.duty {
            Duty::Primary(_) if self.phase == Phase::Serving => readable.clone(),
            Duty::Primary(_) => Err(unavailable),
            _ if self.is_resuming => Err(unavailable),
            _ if primary_address == options.advertise_address => {
                Err(Unavailable::Loading("the primary is changing".to_owned()))
            }
            _ => Err(Unavailable::ReadOnly { primary_address }),
        };
        Access { readable, writable }
    }
}
