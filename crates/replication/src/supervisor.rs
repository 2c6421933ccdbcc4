//! Runs the state machine of a recovered node's role, and changes that role.
//!
//! One thread polls the supervisor, so a vote cannot interleave with the frames that the node
//! receives or the syncs that it reports.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use waybill_wal::Lsn;

use crate::failover::{
    AdminReply, Campaign, CampaignProgress, Event, FailureDetector, Leader, LeaderStep,
    StartedCall, Survey, Takeover, announce_followers, get_log_rank,
};
use crate::follower::Follower;
use crate::protocol::{Action, Channel, FollowerSet, MemberState, Message, ReportedRole};
use crate::wait_log::WaitLog;
use crate::{
    AdminCommand, AdminError, Call, CallId, NodeError, NodeState, Peer, Role, SeedJob,
    SeedJobResult,
};

/// The errors of a call that do not show whether a process listens at its address.
const UNREACHABLE_ERROR_KINDS: [io::ErrorKind; 4] = [
    io::ErrorKind::TimedOut,
    io::ErrorKind::HostUnreachable,
    io::ErrorKind::NetworkUnreachable,
    io::ErrorKind::NetworkDown,
];

/// The errors of a call that has not left this host, for lack of resources or by a routing rule.
const LOCAL_ERROR_CODES: [i32; 7] = [
    libc::EMFILE,
    libc::ENFILE,
    libc::ENOBUFS,
    libc::ENOMEM,
    libc::EINVAL,
    libc::EACCES,
    libc::EPERM,
];

/// Returns whether `error` does not show if a process listens at the address of the call.
fn is_unreachable_error(error: &io::Error) -> bool {
    UNREACHABLE_ERROR_KINDS.contains(&error.kind())
        || (error.raw_os_error()).is_some_and(|code| LOCAL_ERROR_CODES.contains(&code))
}

const FILE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What the caller of [`Supervisor::poll`] must do before it polls again.
pub enum SupervisorStep {
    /// Start opening a connection to this upstream, and call [`Supervisor::finish_connect`] when
    /// that has ended.
    Connect(String),
    /// Send the output of this channel if possible, and close or stop opening the connection.
    Disconnect(Channel),
    /// Run this job beside the connection, then call [`Supervisor::finish_job`].
    StartJob(SeedJob),
    /// Drive this call with a timeout, then call [`Supervisor::finish_call`].
    StartCall(Call),
    /// Wait for an event.
    Wait(Wait),
}

/// Poll again when bytes were sent or received, a job, call or connection attempt has finished,
/// another thread has left work, or one of these conditions holds.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    /// The latest time of the next poll.
    pub deadline: Duration,
    /// Whether bytes may be received. `false` applies back-pressure to the upstream.
    pub can_receive: bool,
    /// Whether to poll when the database has capacity for frames.
    pub wakes_on_capacity: bool,
    /// Whether to poll when the durable LSN exceeds this one.
    pub wakes_after_lsn: Option<u64>,
}

/// The state machine of a recovered node.
pub struct Supervisor {
    node: Arc<NodeState>,
    /// Suspended while the node is the primary.
    follower: Follower,
    survey: Survey,
    role_state: RoleState,
    wait_log: WaitLog,
    next_file_check_at: Duration,
}

enum RoleState {
    Follow(FailureDetector),
    Campaign(Campaign),
    Lead(Box<Leader>),
}

impl Supervisor {
    /// Creates the supervisor of `node`, which has recovered at `now`.
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        let mut follower = Follower::new(node.clone());
        let role_state = match node.get_role() {
            Role::Primary => RoleState::Lead(Box::new(Leader::new(node.clone(), now))),
            Role::Follower => {
                follower.follow_preferred_upstream(now);
                RoleState::Follow(FailureDetector::new(
                    node.clone(),
                    now + node.options.timings.election_timeout,
                ))
            }
        };
        Self {
            survey: Survey::new(node.clone()),
            node,
            follower,
            role_state,
            wait_log: WaitLog::default(),
            next_file_check_at: now,
        }
    }

    /// Returns the bytes to and from the upstream, while a connection is open.
    pub fn get_channel(&mut self) -> Option<&mut Channel> {
        self.follower.get_channel()
    }

    /// Handles all input and returns the next step. May access the disk. After an error the node
    /// must exit.
    pub fn poll(&mut self, now: Duration) -> Result<SupervisorStep, NodeError> {
        while let Some(event) = self.take_event() {
            match event {
                Event::Command(command, reply) => self.handle_command(now, command, reply),
                Event::Request(action, reply) => self.handle_request(now, action, reply),
                Event::Term(peer, term) => self.handle_primary(now, &peer, term),
                Event::FollowerAhead(peer, lsn) => self.handle_follower_ahead(now, peer, lsn),
                Event::LostPromotion(followers) => self.handle_lost_promotion(now, &followers),
                Event::PrimaryExit { term } => self.handle_primary_exit(now, term),
            }
        }
        let deadline = self.poll_role(now);
        self.wait_log.poll(now, &self.node);
        if now >= self.next_file_check_at {
            self.next_file_check_at = now + FILE_CHECK_INTERVAL;
            self.node.restore_deleted_node_file();
            self.node.confirm_trusted_copy(now);
        }
        if let Some(call) = self.survey.take_call() {
            return Ok(SupervisorStep::StartCall(call));
        }
        Ok(match self.follower.poll(now)? {
            SupervisorStep::Wait(wait) => SupervisorStep::Wait(Wait {
                deadline: deadline.min(wait.deadline),
                ..wait
            }),
            step => step,
        })
    }

    /// Takes the result of [`SupervisorStep::Connect`].
    pub fn finish_connect(&mut self, now: Duration, result: Result<(), String>) {
        self.follower.finish_connect(now, result);
    }

    /// Reports that the connection failed. Poll first if bytes were received since the last poll.
    pub fn handle_connection_error(&mut self, now: Duration, reason: String) {
        self.follower.handle_connection_error(now, reason);
    }

    /// Takes the result of [`SupervisorStep::StartJob`].
    pub fn finish_job(&mut self, now: Duration, result: SeedJobResult) {
        self.follower.finish_job(now, result);
    }

    /// Takes the result of a [`SupervisorStep::StartCall`]. The error of a call that got neither an
    /// answer nor a refusal must satisfy `is_unreachable_error`.
    pub fn finish_call(&mut self, now: Duration, id: CallId, result: io::Result<Message>) {
        match id {
            CallId::Probe => {
                let can_resume = matches!(
                    result,
                    Ok(Message::Accept {
                        requires_seed: false,
                        ..
                    })
                );
                self.follower.finish_probe(now, can_resume);
            }
            CallId::Survey(call_number) => {
                let call = self.survey.record_result(now, call_number, &result);
                let is_unreachable = result.as_ref().is_err_and(is_unreachable_error);
                self.node.record_reachability(&call.address, is_unreachable);
                let may_be_original = match &result {
                    Ok(Message::Response(state)) => {
                        self.handle_answer(now, &call, state);
                        self.is_twin(state) && state.role != ReportedRole::Follower
                    }
                    _ => is_unreachable,
                };
                if !may_be_original {
                    self.node.record_vacant_address(&call.address);
                }
                self.node.apply_pending_refusal(&call.address);
            }
        }
    }

    fn take_event(&self) -> Option<Event> {
        self.node.events.lock().pop_front()
    }

    /// Returns the latest time of the next poll.
    fn poll_role(&mut self, now: Duration) -> Duration {
        let (follower, survey) = (&mut self.follower, &mut self.survey);
        match &mut self.role_state {
            RoleState::Lead(leader) => match leader.poll(now, survey) {
                LeaderStep::Wait(deadline) => return deadline,
                LeaderStep::Resign(cause) => {
                    let term = self.node.get_record().term;
                    tracing::warn!(term, ?cause, "resigning as the primary");
                    self.node.resign(now);
                    let addresses = self.node.list_member_addresses();
                    survey.ask_nodes(now, Action::ReplacePrimary { term }, addresses);
                    self.resume_following(now);
                }
            },
            RoleState::Follow(detector) => match detector.poll(now, follower, survey) {
                None => return detector.get_deadline(),
                Some(Takeover::Election(supporters)) => {
                    if let Some(campaign) =
                        Campaign::start_election(self.node.clone(), now, &supporters, follower)
                    {
                        self.role_state = RoleState::Campaign(campaign);
                    }
                }
                Some(Takeover::Resumption) => {
                    follower.suspend();
                    match self.node.resume_as_primary(now) {
                        Ok(()) => {
                            self.role_state =
                                RoleState::Lead(Box::new(Leader::new(self.node.clone(), now)))
                        }
                        Err(error) => tracing::warn!(%error, "cannot store the primary's role"),
                    }
                }
            },
            RoleState::Campaign(campaign) => {
                let seed_source = follower.get_temporary_seed_source();
                match campaign.poll(now, follower, survey) {
                    CampaignProgress::Wait(deadline) => return deadline,
                    CampaignProgress::Ended => {
                        self.resume_following(now);
                        // A seed ends the campaign, and the preferred upstream may be lost.
                        if let Some(address) = seed_source {
                            self.follower.complete_seed_from(now, address);
                        }
                    }
                    CampaignProgress::Won(epoch, reply) => {
                        tracing::info!(
                            term = epoch.term,
                            jump_lsn = epoch.jump_lsn,
                            "won the election"
                        );
                        let mut leader = Leader::new(self.node.clone(), now);
                        leader.start_epoch(now, &epoch, reply);
                        self.role_state = RoleState::Lead(Box::new(leader));
                    }
                }
            }
        }
        now
    }

    fn resume_following(&mut self, now: Duration) {
        self.role_state = RoleState::Follow(FailureDetector::new(self.node.clone(), now));
        self.follower.follow_preferred_upstream(now);
    }

    /// Closes the stream, which may still hold heartbeats of a primary that has left, and surveys.
    fn start_primary_search(&mut self, now: Duration) {
        self.follower.suspend();
        self.node.shared.lock().primary_contact_at = None;
        self.resume_following(now);
    }

    fn handle_primary_exit(&mut self, now: Duration, term: u64) {
        let record = self.node.get_record();
        if let (RoleState::Follow(_), Some(primary)) = (&self.role_state, &record.primary)
            && term == record.term
            && self.follower.is_streaming_from_primary()
        {
            tracing::warn!(
                primary = primary.address,
                "the primary's process is exiting"
            );
            self.survey.record_exit(primary.address.clone());
            self.start_primary_search(now);
        }
    }

    /// Returns whether `state` is that of another process on this node's disk, or on a clone of it.
    fn is_twin(&self, state: &MemberState) -> bool {
        state.peer.node_id == self.node.get_record().node_id && state.process != self.node.process
    }

    /// Returns whether `state` is a twin of this follower that serves the newest asynchronous term at
    /// another address. With its node id, this node would replace it during its next restart.
    fn is_promoted_twin(&self, state: &MemberState) -> bool {
        matches!(self.role_state, RoleState::Follow(_))
            && self.is_twin(state)
            && state.role == ReportedRole::Primary
            && state.is_serving
            && !state.is_synchronous
            && state.peer.address != self.node.options.advertise_address
            && (state.log.zip(self.node.get_database()))
                .is_some_and(|(log, database)| log.term >= get_log_rank(&database).term)
    }

    fn handle_answer(&mut self, now: Duration, call: &StartedCall, state: &MemberState) {
        self.node.record_addresses(state);
        if state.is_empty() && !call.confirms_position {
            // A member can record new ones before its first seed, which may have to come from them.
            if self.node.shared.lock().tracker.is_some()
                && state.followers == self.node.get_record().followers
            {
                announce_followers(&self.node, &state.peer, state.followers.version);
            }
            return;
        }
        // The ballot of a switchover is on its way, and a node that has entered its term cannot vote.
        let awaits_ballot = state.role == ReportedRole::Follower
            && matches!(&self.role_state, RoleState::Lead(leader) if leader.is_paused());
        let is_starting_twin =
            self.is_twin(state) && self.node.update_startup_check(|_| ()).is_some();
        if !awaits_ballot {
            self.handle_term(now, &state.peer, state.term);
        }
        if self.is_promoted_twin(state) {
            self.follower.replace_node_id();
        }
        let RoleState::Lead(leader) = &mut self.role_state else {
            // A known copy has taken a new node id as it stepped down, and may enroll.
            if is_starting_twin && self.is_twin(state) {
                self.follower.replace_cloned_node_id();
            }
            self.node.record_last_answer(state);
            return self.node.advance_quorum_lsn_from_peer(state);
        };
        if self.node.detect_cloned_primary(state) {
            return;
        }
        leader.handle_answer(now, call, state);
        if state.role == ReportedRole::Follower || state.term < self.node.get_record().term {
            self.node.adopt_new_upstream();
        }
        let own_log = self.node.get_database().as_deref().map(get_log_rank);
        let is_outdated =
            self.node.get_record().has_refused_service || !self.node.may_step_down_to_fetch();
        // A quorum holds each commit of this disk's original, and may need this node to elect another.
        if is_outdated && state.is_synchronous && state.log > own_log {
            self.node.step_down(now);
            (self.node).stage_record(|record| record.primary = Some(state.peer.clone()));
            return self.resume_following(now);
        }
        if self.node.update_startup_check(|_| ()).is_none() {
            return;
        }
        if self.is_twin(state) && state.has_live_primary && state.role == ReportedRole::Primary {
            tracing::warn!(
                original = state.peer.address,
                "this disk is a clone of the running primary's"
            );
            self.node.step_down(now);
            // A vote with the id of the original would let a candidate win without its last commits.
            if self.is_twin(state) {
                self.follower.replace_cloned_node_id();
            }
            (self.node).stage_record(|record| record.primary = Some(state.peer.clone()));
            self.resume_following(now);
        } else if let Some(log) = state.log.filter(|_| !state.has_live_primary)
            && Some(log) > own_log
        {
            self.handle_follower_ahead(now, state.peer.clone(), log.lsn);
        }
    }

    /// Lets a starting primary fetch the frames through `lsn` from `peer`.
    fn handle_follower_ahead(&mut self, now: Duration, peer: Peer, lsn: Lsn) {
        if self.node.may_step_down_to_fetch()
            && self
                .node
                .update_startup_check(|check| check.may_have_original())
                == Some(false)
        {
            tracing::warn!(
                follower = peer.address,
                lsn,
                "a follower holds frames that this disk lacks"
            );
            self.node.step_down_to_fetch(now);
            let detector = FailureDetector::for_fetch(self.node.clone(), now, peer, lsn);
            self.role_state = RoleState::Follow(detector);
        }
    }

    /// Makes a node whose disk precedes its own promotion leave the deposed primary, and search
    /// among `followers` for the log of its term.
    fn handle_lost_promotion(&mut self, now: Duration, followers: &FollowerSet) {
        let record = self.node.get_record();
        if matches!(self.role_state, RoleState::Follow(_))
            && followers.primary_id == Some(record.node_id)
            && (record.term, record.resumption.is_some()) < (followers.term, true)
        {
            tracing::warn!(
                term = followers.term,
                "this disk precedes the promotion of this node"
            );
            self.node.enter_lost_term(followers);
            self.start_primary_search(now);
        }
    }

    /// Handles a request from the primary of `term`. A follower on an old disk may know neither
    /// that node nor any current address, even if it has entered that term.
    fn handle_primary(&mut self, now: Duration, primary: &Peer, term: u64) {
        self.handle_term(now, primary, term);
        let own_term = self.node.get_record().term;
        // A copy of the primary's directory has the same term, and must not divert a working stream.
        let needs_primary =
            term > own_term || (term == own_term && self.follower.get_contact_time().is_none());
        if matches!(self.role_state, RoleState::Follow(_)) && needs_primary {
            self.node
                .try_update_record(|record| record.primary = Some(primary.clone()));
            self.follower.follow_preferred_upstream(now);
        }
    }

    /// Deposes a primary whose term is below the `term` of `peer`.
    fn handle_term(&mut self, now: Duration, peer: &Peer, term: u64) {
        if matches!(self.role_state, RoleState::Lead(_)) && term > self.node.get_record().term {
            tracing::warn!(
                term,
                "a later term exists; this node is no longer the primary"
            );
            self.node.step_down(now);
            // An old log may name no current voter, so the search for the primary starts at `peer`.
            self.node.try_update_record(|record| {
                (record.term, record.primary) = (term, Some(peer.clone()))
            });
            self.resume_following(now);
        }
    }

    fn handle_request(
        &mut self,
        now: Duration,
        action: Action,
        reply: oneshot::Sender<MemberState>,
    ) {
        match (action, &mut self.role_state) {
            (Action::PauseWrites, RoleState::Lead(leader)) => {
                return leader.pause_writes(now, reply);
            }
            (Action::PauseWrites, _) => return,
            (Action::ConfirmPosition(process_id), _) => {
                let mut state = self.node.confirm_position(now, process_id);
                // A seed can hold frames that the log lacks.
                if self.follower.is_seeding() && !self.follower.are_received_frames_durable() {
                    state.log = None;
                }
                return drop(reply.send(state));
            }
            (Action::StoreFollowers(followers), _) => self.node.try_update_record(|record| {
                if record.role == Role::Follower && followers.contains(record.node_id) {
                    record.followers.adopt_if_later(&followers);
                }
            }),
            (Action::Vote(ballot), role_state) if ballot.term > self.node.get_record().term => {
                if matches!(role_state, RoleState::Lead(_)) {
                    tracing::info!(candidate = ballot.candidate.address, "stepping down");
                    self.node.step_down(now);
                }
                self.follower.suspend();
                if let Err(error) = self.node.cast_vote(now, &ballot) {
                    tracing::warn!(%error, "cannot store a vote");
                }
                // A campaign notices the new term itself, and lets the follower continue.
                if !matches!(role_state, RoleState::Campaign(_)) {
                    self.resume_following(now);
                }
            }
            (Action::ReplacePrimary { term }, RoleState::Follow(_))
                if term == self.node.get_record().term =>
            {
                self.start_primary_search(now);
            }
            (
                Action::Vote(_)
                | Action::ReplacePrimary { .. }
                | Action::Describe
                | Action::ProbeDisk
                | Action::WatchExit,
                _,
            ) => {}
        }
        let _ = reply.send(self.node.describe_member(now));
    }

    fn handle_command(&mut self, now: Duration, command: AdminCommand, reply: AdminReply) {
        let refuse = |reason: &str| Err(AdminError::Refused(reason.to_owned()));
        let result = match (command, &mut self.role_state) {
            (AdminCommand::Promote(_), RoleState::Campaign(_)) => {
                refuse("this node is already a candidate")
            }
            (AdminCommand::Promote(options), _)
                if self.node.options.declines_vote && !options.accepts_data_loss =>
            {
                refuse("a primary is a voter; restart this node without --no-vote to promote it")
            }
            (AdminCommand::Promote(options), role_state) => {
                let was_primary = matches!(role_state, RoleState::Lead(_));
                if was_primary {
                    // Only this lets a primary continue after a permanent loss of most of its voters.
                    if !options.ignores_majority {
                        let _ = reply.send(refuse("this node is already the primary"));
                        return;
                    }
                    self.node.step_down(now);
                }
                self.role_state = RoleState::Campaign(Campaign::start_promotion(
                    self.node.clone(),
                    now,
                    options,
                    reply,
                    was_primary,
                ));
                return;
            }
            (command, RoleState::Lead(leader)) => {
                return leader.change_membership(now, &command, reply);
            }
            (AdminCommand::RemoveLostNode(name), RoleState::Follow(detector))
                if let Some(running_ids) = detector.get_ids_without_primary() =>
            {
                let result = self.node.declare_member_lost(&name, running_ids);
                detector.restart_survey();
                result
            }
            _ => Err(AdminError::NotPrimary(
                self.node.get_status(now).primary_address,
            )),
        };
        let _ = reply.send(result);
    }
}
