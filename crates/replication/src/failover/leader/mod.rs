//! The state machine of a primary: it starts serving, changes the membership and watches for a successor.

mod changes;
mod commands;
mod followers;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use waybill_engine::{Database, LoggedMembership};
use waybill_wal::Lsn;

use super::campaign::Victory;
use super::handover::{Handover, ResignationCause};
use super::survey::{StartedCall, Survey};
use super::tracker::FollowerProgress;
use super::{AdminReply, Context, LoggedChange, QuorumTracker};
use crate::node_state::Phase;
use crate::protocol::{Action, CommitMode, MemberState};
use crate::{NodeId, NodeState, Peer, Role};
use commands::{PendingReply, QueuedCommand};

/// The interval of polls while something is about to finish.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct Leader {
    node: Arc<NodeState>,
    database: Arc<Database>,
    tracker: Arc<QuorumTracker>,
    started_at: Duration,
    /// When the epoch frame or the last membership was logged.
    changed_at: Duration,
    /// When the operator last declared a member lost.
    loss_declared_at: Duration,
    next_review_at: Duration,
    next_survey_at: Duration,
    survey_count: usize,
    /// The followers that were live at the last review.
    live: Vec<FollowerProgress>,
    /// Since when each voter has not been live.
    absent_voters: BTreeMap<NodeId, Duration>,
    /// Since when each member has had no direct or cascaded connection.
    absent_members: BTreeMap<NodeId, Duration>,
    /// When each member last answered a call, if it had no database then.
    empty_members: BTreeMap<NodeId, Duration>,
    /// The durable LSN of each follower, and when it last advanced or held the whole log.
    follower_progress: BTreeMap<NodeId, (Lsn, Duration)>,
    /// The follower that an operator is promoting, and until when it keeps its vote for that.
    candidate: Option<(NodeId, Duration)>,
    /// The value of `--sync-followers` that this start has yet to log.
    configured_count: Option<usize>,
    /// The node serves once it has applied this frame.
    first_served_lsn: Lsn,
    /// The operator's command that waits for an earlier change.
    queued_command: Option<QueuedCommand>,
    pending_reply: Option<PendingReply>,
    handover: Handover,
}

pub(crate) enum LeaderStep {
    /// Poll again at this time at the latest.
    Wait(Duration),
    Resign(ResignationCause),
    /// Only a forced promotion can remove the voters that are declared lost.
    ForcePromotion(Option<AdminReply>),
}

impl Leader {
    /// Creates the state machine of a node that has just logged the epoch frame of `victory`.
    pub fn new(node: Arc<NodeState>, now: Duration, victory: Victory) -> Self {
        let database = node.get_database().expect("a primary has a database");
        let tracker = victory.tracker;
        let change = LoggedChange {
            term: tracker.term,
            lsn: tracker.first_lsn,
            may_lose_commits: victory.may_lose_commits,
        };
        let pending_reply =
            (victory.reply).map(|reply| PendingReply::new(now, change, reply, victory.is_removal));
        let logged = (database.get_membership()).expect("the epoch frame holds a membership");
        let is_change = |&count: &usize| {
            (count, count == 0)
                != (
                    logged.membership.current.sync_follower_count,
                    logged.membership.has_sync_opt_out,
                )
        };
        Self {
            handover: Handover::new(node.clone(), database.clone(), now),
            configured_count: (node.options.sync_follower_count)
                .filter(|count| victory.is_restart && is_change(count)),
            first_served_lsn: tracker.first_lsn,
            database,
            node,
            tracker,
            started_at: now,
            changed_at: now,
            loss_declared_at: now,
            next_review_at: now,
            next_survey_at: now,
            survey_count: 0,
            live: Vec::new(),
            absent_voters: BTreeMap::new(),
            absent_members: BTreeMap::new(),
            empty_members: BTreeMap::new(),
            follower_progress: BTreeMap::new(),
            candidate: None,
            queued_command: None,
            pending_reply,
        }
    }

    pub fn poll(&mut self, now: Duration, context: &mut Context) -> LeaderStep {
        let timings = self.node.options.timings;
        // This precedes each write of the node file, which a stalled disk would block.
        self.handover.record_positions(now);
        (self.tracker).set_stall_time(self.handover.sync_monitor.get_hang_time());
        // Followers that start together enroll one by one, and the node's own sync wakes nothing.
        let is_changing = now < self.changed_at + timings.heartbeat_interval
            || (self.tracker.get_pending_lsn().is_some()
                && now < self.changed_at + timings.election_timeout);
        if now >= self.next_review_at || is_changing || self.tracker.needs_review() {
            if self.review_membership(now, context) {
                return LeaderStep::ForcePromotion(self.take_removal_reply());
            }
            self.node.set_wait(self.describe_wait(now, context));
            self.next_review_at = now + timings.heartbeat_interval / 2;
        }
        if now >= self.next_survey_at {
            self.next_survey_at = now + timings.fallback_delay;
            self.start_survey(now, &mut context.survey);
            self.survey_count += 1;
        }
        let is_serving = self.start_serving(context);
        self.finish_command(now, is_serving);
        if let Some(cause) = self.handover.poll(now, is_serving, &mut context.survey) {
            return LeaderStep::Resign(cause);
        }
        let sync_monitor = &self.handover.sync_monitor;
        let is_busy = is_changing
            || now == self.changed_at
            || (!is_serving && now < self.started_at + timings.election_timeout)
            || self.pending_reply.is_some()
            || self.handover.is_paused()
            || sync_monitor.is_measuring();
        // A report that may call for another membership wakes the supervisor.
        let is_idle = is_serving && !sync_monitor.is_syncing() && self.queued_command.is_none();
        let deadline = match is_busy || self.tracker.needs_review() {
            true => now + POLL_INTERVAL,
            false if is_idle && self.tracker.get_pending_lsn().is_none() => self.next_survey_at,
            false => self.next_review_at,
        };
        self.handover.sync_monitor.expect_observation(deadline);
        LeaderStep::Wait(deadline)
    }

    /// Takes the answer to `call`.
    pub fn handle_answer(&mut self, now: Duration, call: &StartedCall, state: &MemberState) {
        (self.handover.disk_probe).record_answer(now, call.started_at, state.peer.node_id);
        match state.is_empty && self.absent_members.contains_key(&state.peer.node_id) {
            true => self.empty_members.insert(state.peer.node_id, now),
            false => self.empty_members.remove(&state.peer.node_id),
        };
        let (term, rank) = (self.tracker.term, state.members.rank);
        if rank.term == term && state.term <= term && !state.is_copy {
            (self.tracker).record_stored_members(state.peer.node_id, rank.lsn);
            if state.primary_term == term {
                (self.tracker).record_informed_voter((state.peer.node_id, state.process_id));
            }
        }
        if state.term == self.tracker.term && !(state.is_copy || state.is_empty) {
            let participant = (state.peer.node_id, state.process_id);
            (self.tracker).record_answer(now, participant, call.started_at);
            self.node.confirm_read_barrier(now);
        }
        if state.term == self.tracker.term && state.role == Role::Primary {
            let reason = format!("it is also the primary of term {}", state.term);
            self.node.refuse_service(state.term, &state.peer, &reason);
        }
    }

    pub fn is_paused(&self) -> bool {
        self.handover.is_paused()
    }

    /// Holds back new writes, so that a candidate can fetch the whole log.
    pub fn pause_writes(&mut self, now: Duration, reply: oneshot::Sender<MemberState>) {
        self.handover.pause_for_candidate(now, reply);
    }

    /// Makes the follower `node_id` a voter, so that it can stand for election.
    pub fn enroll_candidate(&mut self, now: Duration, node_id: NodeId) {
        let timeout = self.node.options.timings.get_replacement_timeout();
        (self.candidate, self.next_review_at) = (Some((node_id, now + timeout)), now);
    }

    fn get_membership(&self) -> Arc<LoggedMembership> {
        (self.database.get_membership()).expect("the epoch frame holds a membership")
    }

    /// Asks the absent nodes for their terms, and the earlier members to store the new ones.
    fn start_survey(&self, now: Duration, survey: &mut Survey) {
        let (members, mut addresses) = (self.node.get_members(), self.list_survey_addresses());
        // A voter that can open a stream learns the term there, which shows that this node's address
        // leads to this process. From a call it would also accept a clone that nobody can reach.
        let is_uninformed = |state: &&MemberState| {
            state.is_stalled
                && state.primary_term < self.tracker.term
                && self.tracker.has_vote(state.peer.node_id)
        };
        let answers = survey.get_answers().iter().filter(is_uninformed);
        let uninformed = Vec::from_iter(answers.map(|state| state.peer.clone()));
        if members.mode == CommitMode::Asynchronous
            && !self.tracker.may_append()
            && !uninformed.is_empty()
        {
            let action = Action::StoreMembers((*members).clone());
            return survey.ask_nodes(now, action, self.node.list_addresses(&uninformed));
        }
        let is_announced = |peer: &&Peer| self.tracker.is_announced(peer.node_id);
        let mut announced: Vec<Peer> = members.peers.iter().filter(is_announced).cloned().collect();
        // The primary itself is the one member that is never announced.
        let action = if announced.len() + 1 < members.peers.len() {
            announced.retain(|peer| !self.is_live(peer.node_id));
            addresses.extend(self.node.list_addresses(&announced));
            Action::StoreMembers((*members).clone())
        } else {
            Action::Describe
        };
        survey.ask_nodes(now, action, addresses);
    }

    /// Returns the addresses of the members that are not streaming, and so may be in a later term.
    fn list_survey_addresses(&self) -> BTreeSet<String> {
        let (logged, record) = (self.get_membership(), self.node.get_record());
        let membership = &logged.membership;
        let is_absent = |node_id| {
            self.absent_voters.contains_key(&node_id) || self.absent_members.contains_key(&node_id)
        };
        let absent = membership
            .list_members()
            .filter(|peer| is_absent(peer.node_id));
        // One that has lost its vote may know no current address. Most are gone, so they take turns.
        let former = Vec::from_iter(membership.former_voters.iter().filter(|peer| {
            !membership.removed_ids.contains(&peer.node_id) && !self.is_live(peer.node_id)
        }));
        let mut groups = former.rchunks(membership.current.voters.len());
        let group_index = self.survey_count.checked_rem(groups.len());
        let former = (group_index.and_then(|index| groups.nth(index)).into_iter()).flatten();
        let peers = absent.chain(former.copied()).chain(&record.required_peers);
        let mut addresses = self.node.list_addresses(&Vec::from_iter(peers.cloned()));
        addresses.extend(self.node.find_absent_upstream());
        addresses
    }

    fn is_live(&self, node_id: NodeId) -> bool {
        (self.live.iter()).any(|follower| follower.voter.peer.node_id == node_id)
    }

    /// Accepts writes once the first frames of the term are applied. Returns whether the node serves.
    fn start_serving(&self, context: &mut Context) -> bool {
        if self.node.get_shared().get_phase() == Phase::Serving {
            return true;
        }
        if self.database.get_applied_lsn() < self.first_served_lsn
            || self.configured_count.is_some()
            || self.handover.is_paused()
        {
            return false;
        }
        // A concurrent refusal halts the node first, so this cannot undo it.
        self.node.try_update_record(|record| {
            if self.node.get_shared().get_halt().is_none() {
                record.required_peers.clear();
            }
        });
        let is_serving = self.node.update_shared(|shared| {
            shared.start_serving();
            shared.is_serving()
        });
        if is_serving {
            let (term, lsn) = (self.tracker.term, self.tracker.first_lsn);
            tracing::info!(term, lsn, "serving as the primary");
            let lost_ids = std::mem::take(&mut context.outage.lost_ids);
            context.end_outage();
            context.outage.lost_ids = lost_ids;
        }
        is_serving
    }
}
