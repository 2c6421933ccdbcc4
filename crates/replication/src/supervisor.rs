//! Runs the state machine of a recovered node's role, and changes that role.
//!
//! One thread polls the supervisor, so a vote cannot interleave with the frames that the node
//! receives or the syncs that it reports.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::failover::{
    AdminReply, Campaign, CampaignProgress, Context, Event, FailureDetector, Leader, LeaderStep,
    StartedCall,
};
use crate::protocol::{Action, Ballot, Channel, MemberState, Message};
use crate::wait_log::WaitLog;
use crate::{
    AdminCommand, AdminError, Call, CallId, NodeError, NodeState, Peer, PromoteOptions, Role,
    SeedJob, SeedJobResult,
};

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
    context: Context,
    role_state: RoleState,
    wait_log: WaitLog,
    next_file_check_at: Duration,
}

enum RoleState {
    Follow(FailureDetector),
    Campaign(Box<Campaign>),
    Lead(Box<Leader>),
}

impl Supervisor {
    /// Creates the supervisor of `node`, which has recovered at `now`. Every node starts as a follower.
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        let detector = FailureDetector::new(now + node.options.timings.election_timeout);
        let mut context = Context::new(node, now);
        context.follower.follow_preferred_upstream(now);
        Self {
            context,
            role_state: RoleState::Follow(detector),
            wait_log: WaitLog::default(),
            next_file_check_at: now,
        }
    }

    /// Returns the bytes to and from the upstream, while a connection is open.
    pub fn get_channel(&mut self) -> Option<&mut Channel> {
        self.context.follower.get_channel()
    }

    /// Handles all input and returns the next step. May access the disk. After an error the node
    /// must exit.
    pub fn poll(&mut self, now: Duration) -> Result<SupervisorStep, NodeError> {
        while let Some(event) = self.take_event() {
            match event {
                Event::Command(command, reply) => self.handle_command(now, command, reply),
                Event::Request(action, reply) => self.handle_request(now, action, reply),
                Event::Term(peer, term) => self.handle_primary(now, &peer, term),
                Event::Hello(state) => self.handle_hello(now, *state),
                Event::PrimaryExit { term } => self.handle_primary_exit(now, term),
            }
        }
        let deadline = self.poll_role(now);
        self.wait_log.poll(now, &self.context.node);
        if now >= self.next_file_check_at {
            self.next_file_check_at = now + FILE_CHECK_INTERVAL;
            self.context.node.restore_deleted_node_file();
            self.context.node.enter_log_term();
            self.context.store_lost_ids();
        }
        if let Some(call) = self.context.survey.take_call() {
            return Ok(SupervisorStep::StartCall(call));
        }
        Ok(match self.context.follower.poll(now)? {
            SupervisorStep::Wait(wait) => SupervisorStep::Wait(Wait {
                deadline: deadline.min(wait.deadline),
                ..wait
            }),
            step => step,
        })
    }

    /// Takes the result of [`SupervisorStep::Connect`].
    pub fn finish_connect(&mut self, now: Duration, result: Result<(), String>) {
        self.context.follower.finish_connect(now, result);
    }

    /// Reports that the connection failed. Poll first if bytes were received since the last poll.
    pub fn handle_connection_error(&mut self, now: Duration, reason: String) {
        self.context.follower.handle_connection_error(now, reason);
    }

    /// Takes the result of [`SupervisorStep::StartJob`].
    pub fn finish_job(&mut self, now: Duration, result: SeedJobResult) {
        self.context.follower.finish_job(now, result);
    }

    /// Takes the result of a [`SupervisorStep::StartCall`]. Only a host that has refused the connection
    /// may cause [`io::ErrorKind::ConnectionRefused`].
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
                self.context.follower.finish_probe(now, can_resume);
            }
            CallId::Survey(call_number) => {
                let call = self.context.survey.record_result(now, call_number, &result);
                if let Ok(Message::Response(state)) = result {
                    self.handle_answer(now, &call, *state);
                }
            }
        }
    }

    fn take_event(&self) -> Option<Event> {
        self.context.node.events.lock().pop_front()
    }

    /// Returns the latest time of the next poll.
    fn poll_role(&mut self, now: Duration) -> Duration {
        let context = &mut self.context;
        match &mut self.role_state {
            RoleState::Lead(leader) => match leader.poll(now, context) {
                LeaderStep::Wait(deadline) => return deadline,
                LeaderStep::Resign(cause) => {
                    let term = context.node.get_record().term;
                    tracing::warn!(term, ?cause, "resigning as the primary");
                    context.node.resign(now);
                    let addresses = context.node.list_member_addresses(false);
                    (context.survey).ask_nodes(now, Action::ReplacePrimary { term }, addresses);
                    self.resume_following(now);
                }
                LeaderStep::ForcePromotion(reply) => {
                    tracing::warn!("the remaining voters form no quorum; forcing a new term");
                    self.start_promotion(now, PromoteOptions::default(), reply);
                }
            },
            RoleState::Follow(detector) => match detector.poll(now, context) {
                None => return detector.get_deadline(),
                Some(campaign) => self.role_state = RoleState::Campaign(Box::new(campaign)),
            },
            RoleState::Campaign(campaign) => {
                let seed_source = context.follower.get_temporary_seed_source();
                match campaign.poll(now, context) {
                    CampaignProgress::Wait(deadline) => return deadline,
                    CampaignProgress::Ended => {
                        self.resume_following(now);
                        // A seed ends the campaign, and the preferred upstream may be lost.
                        if let Some(address) = seed_source {
                            self.context.follower.complete_seed_from(now, address);
                        }
                    }
                    CampaignProgress::Won(victory) => {
                        (context.outage.lost_ids).retain(|id| !victory.supporter_ids.contains(id));
                        let leader = Leader::new(context.node.clone(), now, victory);
                        self.role_state = RoleState::Lead(Box::new(leader));
                    }
                }
            }
        }
        now
    }

    fn is_primary(&self) -> bool {
        matches!(self.role_state, RoleState::Lead(_))
    }

    fn start_promotion(
        &mut self,
        now: Duration,
        options: PromoteOptions,
        reply: Option<AdminReply>,
    ) {
        let was_primary = self.is_primary();
        if was_primary {
            self.context.node.step_down(now, None);
        }
        let campaign = Campaign::start_promotion(now, options, reply, was_primary);
        self.role_state = RoleState::Campaign(Box::new(campaign));
    }

    fn resume_following(&mut self, now: Duration) {
        self.role_state = RoleState::Follow(FailureDetector::new(now));
        self.context.follower.follow_preferred_upstream(now);
    }

    /// Closes the stream, which may still hold heartbeats of a primary that has left, and surveys.
    fn start_primary_search(&mut self, now: Duration) {
        self.context.follower.suspend();
        self.context
            .node
            .get_shared()
            .set_primary_contact_time(None);
        self.resume_following(now);
    }

    fn handle_primary_exit(&mut self, now: Duration, term: u64) {
        let record = self.context.node.get_record();
        if let (RoleState::Follow(_), Some(primary)) = (&self.role_state, &record.primary)
            && term == record.term
            && self.context.follower.is_streaming_from_primary()
        {
            tracing::warn!(
                primary = primary.address,
                "the primary's process is exiting"
            );
            self.context.survey.record_exit(primary.address.clone());
            self.start_primary_search(now);
        }
    }

    fn handle_answer(&mut self, now: Duration, call: &StartedCall, state: MemberState) {
        if state.process_id == self.context.node.process_id {
            return;
        }
        self.context.node.record_addresses(&state);
        // The ballot of a switchover is on its way, and a node that has entered its term cannot vote.
        let awaits_ballot = state.role == Role::Follower
            && matches!(&self.role_state, RoleState::Lead(leader) if leader.is_paused());
        if !awaits_ballot {
            self.handle_term(now, &state.peer, state.term);
        }
        match &mut self.role_state {
            RoleState::Lead(leader) => leader.handle_answer(now, call, &state),
            RoleState::Follow(_) | RoleState::Campaign(_) => {
                if self.context.node.get_shared().is_resuming() {
                    self.context.node.store_later_members(now, &state);
                }
                self.context.node.advance_quorum_lsn_from_peer(&state);
                (self.context.outage.last_answers).insert(state.peer.node_id, state);
            }
        }
    }

    /// Takes the position of a member, which this restarted primary may be unable to call.
    fn handle_hello(&mut self, now: Duration, state: MemberState) {
        let Context { node, outage, .. } = &mut self.context;
        // The node file can hold a removal whose frame a crash has removed from the log.
        let node_id = state.peer.node_id;
        let is_member = node.get_members().contains(node_id)
            || (node.get_membership()).is_some_and(|logged| {
                (logged.membership.list_members()).any(|peer| peer.node_id == node_id)
            });
        if is_member && node.get_shared().is_resuming() {
            node.store_later_members(now, &state);
            outage.hello_states.insert(node_id, state);
        }
    }

    /// Handles a request from the primary of `term`. A follower on an old disk may know neither
    /// that node nor any current address, even if it has entered that term.
    fn handle_primary(&mut self, now: Duration, primary: &Peer, term: u64) {
        self.handle_term(now, primary, term);
        let Context { node, follower, .. } = &mut self.context;
        let own_term = node.get_record().term;
        let needs_primary =
            term > own_term || (term == own_term && follower.get_contact_time().is_none());
        if matches!(self.role_state, RoleState::Follow(_)) && needs_primary {
            node.try_update_record(|record| record.primary = Some(primary.clone()));
            follower.follow_preferred_upstream(now);
        }
    }

    /// Deposes a primary whose term is below the `term` of `peer`.
    fn handle_term(&mut self, now: Duration, peer: &Peer, term: u64) {
        if self.is_primary() && term > self.context.node.get_record().term {
            tracing::warn!(
                term,
                "a later term exists; this node is no longer the primary"
            );
            self.context.node.step_down(now, Some((peer, term)));
            self.resume_following(now);
        }
    }

    fn handle_request(
        &mut self,
        now: Duration,
        action: Action,
        reply: oneshot::Sender<MemberState>,
    ) {
        let term = self.context.node.get_record().term;
        match (action, &mut self.role_state) {
            (Action::PauseWrites, RoleState::Lead(leader)) => {
                return leader.pause_writes(now, reply);
            }
            (Action::PauseWrites, _) => return,
            (Action::Enroll(node_id), RoleState::Lead(leader)) => {
                leader.enroll_candidate(now, node_id)
            }
            (Action::StoreMembers(members), RoleState::Follow(_)) => {
                let node = &self.context.node;
                if members.contains(node.get_record().node_id)
                    && members.rank > node.get_members().rank
                    && let Err(error) = node.store_members(members)
                {
                    tracing::warn!(%error, "cannot store the members");
                }
            }
            (Action::Vote(ballot), _) if ballot.term > term => self.handle_ballot(now, &ballot),
            (Action::ReplacePrimary { term: ended_term }, RoleState::Follow(_))
                if ended_term == term =>
            {
                self.start_primary_search(now);
            }
            _ => {}
        }
        let _ = reply.send(self.context.node.describe_member(now));
    }

    fn handle_ballot(&mut self, now: Duration, ballot: &Ballot) {
        if self.is_primary() {
            tracing::info!(candidate = ballot.candidate.address, "stepping down");
            self.context.node.step_down(now, None);
        }
        self.context.follower.suspend();
        self.context.outage.ballot_count += 1;
        if let Err(error) = self.context.node.cast_vote(now, ballot) {
            tracing::warn!(%error, "cannot store a vote");
        }
        // A campaign notices the new term itself, and lets the follower continue.
        if !matches!(self.role_state, RoleState::Campaign(_)) {
            self.resume_following(now);
        }
    }

    fn handle_command(&mut self, now: Duration, command: AdminCommand, reply: AdminReply) {
        let context = &mut self.context;
        let refuse = |reason: &str| Err(AdminError::Refused(reason.to_owned()));
        let is_halted = context.node.get_shared().get_halt().is_some();
        let result = match (command, &mut self.role_state) {
            (AdminCommand::Promote(_), RoleState::Campaign(_)) => {
                refuse("this node is already a candidate")
            }
            (AdminCommand::Promote(options), _)
                if context.node.options.declines_vote && !options.accepts_data_loss =>
            {
                refuse("a primary is a voter; restart this node without --no-vote to promote it")
            }
            // Only a forced promotion lets a primary continue without most voters, or past a fork.
            (AdminCommand::Promote(options), RoleState::Lead(_))
                if !(options.ignores_majority || (is_halted && options.accepts_data_loss)) =>
            {
                refuse("this node is already the primary")
            }
            (AdminCommand::Promote(options), _) => {
                return self.start_promotion(now, options, Some(reply));
            }
            (command, RoleState::Lead(leader)) => {
                return leader.change_membership(now, context, command, reply);
            }
            (AdminCommand::RemoveLostNode(name), RoleState::Follow(detector)) => {
                let result = detector.declare_member_lost(context, &name);
                result.unwrap_or_else(|| Err(refuse_without_primary_role(&context.node, now)))
            }
            _ => Err(refuse_without_primary_role(&context.node, now)),
        };
        let _ = reply.send(result);
    }
}

fn refuse_without_primary_role(node: &NodeState, now: Duration) -> AdminError {
    let status = node.get_status(now);
    match status.role {
        Role::Primary => AdminError::Refused(format!(
            "the primary is starting: {}",
            status.progress.unwrap_or_default()
        )),
        Role::Follower => AdminError::NotPrimary(status.primary_address),
    }
}
