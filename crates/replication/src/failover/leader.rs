//! The state machine of a primary: it starts its epoch, changes the membership and watches for a successor.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tokio::sync::oneshot;
use waybill_engine::{Database, EpochStart, Membership};
use waybill_wal::Lsn;

use super::enrollment::{
    LiveFollower, confirm_processes, has_free_voter_slot, is_live, plan_address_changes,
    plan_command, plan_enrollment, plan_vote_withdrawal, set_voter,
};
use super::follower_set::{AbsentFollowers, announce_followers};
use super::handover::{Handover, ResignationCause};
use super::lease::Lease;
use super::lost_members::format_loss_advice;
use super::proof::describe_absent_voters;
use super::redundancy::{AbsentVoters, plan_reduction, plan_replacement, plan_rise};
use super::stalled_voters::{describe_paused_voters, describe_withholding_voters};
use super::survey::{StartedCall, Survey};
use super::voter::{check_jump_limit, get_log_rank};
use super::{AdminCommand, AdminError, AdminReply, LoggedChange, QuorumTracker};
use crate::node_file::Resumption;
use crate::node_state::Phase;
use crate::protocol::{Action, MemberState, Process, ReportedRole};
use crate::{NodeId, NodeState, Peer, Role};

/// The interval of polls while something is about to finish.
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long an operator waits for a frame to commit.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the distinct memberships that commits and elections must satisfy together.
const MAX_UNCOMMITTED_MEMBERSHIPS: usize = 8;

pub(crate) struct Leader {
    node: Arc<NodeState>,
    database: Arc<Database>,
    /// `None` during the start-up check.
    tracker: Option<Arc<QuorumTracker>>,
    started_at: Duration,
    next_review_at: Duration,
    next_survey_at: Duration,
    /// Followers that start together enroll one by one, so reviews are frequent until this time.
    enrolling_until: Duration,
    followers: Vec<LiveFollower>,
    absent_followers: AbsentFollowers,
    absent_voters: AbsentVoters,
    /// The voters before the promotion of this node added one, until their number is restored.
    target_voter_count: Option<usize>,
    /// The frame that an operator is waiting for.
    pending: Option<PendingChange>,
    /// A change of voters that waits for the previous one to settle, and its deadline.
    deferred_command: Option<(AdminCommand, AdminReply, Duration)>,
    handover: Handover,
    /// Why no epoch can start, if its jump would exceed the limit of LSNs.
    jump_error: Option<String>,
}

pub(crate) enum LeaderStep {
    /// Poll again at this time at the latest.
    Wait(Duration),
    Resign(ResignationCause),
}

struct PendingChange {
    change: LoggedChange,
    reply: AdminReply,
    deadline: Duration,
}

impl NodeState {
    /// Returns the newest membership in `database` with this node as its primary.
    pub(super) fn create_membership(&self, database: &Database) -> Membership {
        let peer = self.get_peer();
        let mut membership = match database.get_memberships().last() {
            Some(logged) => Membership {
                primary_id: peer.node_id,
                ..logged.membership.clone()
            },
            None => Membership {
                primary_id: peer.node_id,
                sync_follower_count: 0,
                voters: Vec::new(),
                removed_ids: Vec::new(),
                process_ids: BTreeMap::new(),
                has_sync_opt_out: false,
            },
        };
        membership.process_ids.insert(peer.node_id, self.process.id);
        match (membership.voters.iter_mut()).find(|voter| voter.node_id == peer.node_id) {
            Some(voter) => *voter = peer,
            None => set_voter(&mut membership, &peer, &[]),
        }
        let node_id = membership.primary_id;
        (membership.removed_ids).retain(|&removed_id| removed_id != node_id);
        if self.options.declines_vote {
            // Its successor then takes its vote away.
            membership.removed_ids.push(node_id);
        }
        membership
    }

    /// Returns the membership of an epoch frame, which names the `processes` of the voters, and no
    /// voter that is declared lost. `--sync-followers` changes k only if `is_restart`.
    pub(super) fn create_epoch_membership(
        &self,
        database: &Database,
        processes: impl IntoIterator<Item = (Peer, Process)>,
        is_restart: bool,
    ) -> Membership {
        let mut membership = self.create_membership(database);
        if let Some(count) = self.options.sync_follower_count
            && (is_restart || (count == 0 && !membership.is_synchronous()))
        {
            membership.set_sync_follower_count(count);
        }
        let create_follower = |(peer, process)| LiveFollower {
            peer,
            process,
            is_ready: false,
            is_clone: false,
        };
        let followers: Vec<_> = processes.into_iter().map(create_follower).collect();
        let lost_ids = self.get_lost_ids();
        membership.voters.retain(|&Peer { node_id, .. }| {
            !lost_ids.contains(&node_id) || is_live(&followers, node_id)
        });
        confirm_processes(&mut membership, &followers);
        membership
    }
}

impl Leader {
    /// Creates the state machine of a primary that has recovered or was elected.
    pub fn new(node: Arc<NodeState>, now: Duration) -> Self {
        let database = node.get_database().expect("a primary has a database");
        Self {
            handover: Handover::new(node.clone(), database.clone(), now),
            database,
            node,
            tracker: None,
            started_at: now,
            next_review_at: now,
            next_survey_at: now,
            enrolling_until: now,
            followers: Vec::new(),
            absent_followers: AbsentFollowers::default(),
            absent_voters: AbsentVoters::default(),
            target_voter_count: None,
            pending: None,
            deferred_command: None,
            jump_error: None,
        }
    }

    /// Logs the epoch frame and starts accepting followers, unless the node refuses service.
    pub fn start_epoch(&mut self, now: Duration, epoch: &EpochStart, reply: Option<AdminReply>) {
        let own = (self.node.get_peer(), self.node.process);
        self.target_voter_count = (self.database.get_memberships().last())
            .map(|logged| &logged.membership)
            .filter(|membership| membership.is_synchronous() && !has_free_voter_slot(membership))
            .map(|membership| membership.voters.len());
        self.tracker = self.node.update_shared(|shared| {
            if shared.role == Role::Primary && shared.halt.is_some() {
                return None;
            }
            let record = self.node.get_record();
            // A rise of k keeps the voter sets until half of each hold it. A successor may have
            // none, and knows only that the rise is the oldest membership until it commits.
            let is_committed = is_oldest_membership_committed(&self.database);
            let is_successor = get_log_rank(&self.database).term < epoch.term;
            let was_synchronous = self.database.is_synchronous()
                && record.get_voter_sets().is_empty()
                && (is_committed || !is_successor);
            let lsn = self.database.append_epoch(epoch);
            let tracker = Arc::new(QuorumTracker::new(
                self.database.clone(),
                own,
                epoch.term,
                lsn,
                record.get_voter_sets(),
            ));
            tracker.record_lost_voters(&shared.lost_ids, Vec::new());
            if self.database.is_synchronous() && !was_synchronous {
                tracker.record_first_synchronous_epoch();
            }
            shared.phase = Phase::WaitingForQuorum {
                is_readable: shared.phase.is_readable(),
            };
            shared.set_role(Role::Primary);
            shared.tracker = Some(tracker.clone());
            Some(tracker)
        });
        self.started_at = now;
        if let (Some(reply), Some(tracker)) = (reply, &self.tracker) {
            let change = LoggedChange {
                term: epoch.term,
                lsn: tracker.first_lsn,
                may_lose_commits: epoch.jump_lsn.is_some(),
            };
            self.await_change(now, change, reply);
        }
    }

    pub fn poll(&mut self, now: Duration, survey: &mut Survey) -> LeaderStep {
        let timings = self.node.options.timings;
        if self.tracker.is_none()
            && let Some(reports) = self.node.finish_startup_check(now)
        {
            self.resume_term(now, reports);
        }
        // This precedes each write of the node file, which a stalled disk would block.
        self.handover.sync_monitor.record_positions(
            now,
            self.database.get_appended_position().lsn,
            self.database.get_log().get_durable_position().lsn,
        );
        if let Some(tracker) = &self.tracker {
            tracker.set_stall_time(self.handover.sync_monitor.get_hang_time());
        }
        let has_changed =
            (self.tracker.as_ref()).is_some_and(|tracker| tracker.has_follower_changed());
        if now >= self.next_review_at || has_changed {
            self.refresh_follower_states(now);
            self.node.set_wait_reason(self.describe_wait(now, survey));
            self.next_review_at = now
                + if now < self.enrolling_until {
                    POLL_INTERVAL
                } else {
                    timings.heartbeat_interval / 2
                };
        }
        if now >= self.next_survey_at {
            self.next_survey_at = now
                + if self.tracker.is_some() {
                    timings.fallback_delay
                } else {
                    timings.reconnect_interval
                };
            self.start_survey(now, survey);
        }
        let is_serving = self.start_serving();
        self.finish_change(now, is_serving);
        if let Some((command, reply, deadline)) = self.deferred_command.take() {
            self.execute_command(now, &command, reply, deadline);
        }
        if let Some(cause) = self.handover.poll(now, is_serving, survey) {
            return LeaderStep::Resign(cause);
        }
        let sync_monitor = &self.handover.sync_monitor;
        let is_starting = !is_serving && now < self.started_at + timings.election_timeout;
        let is_busy = is_starting
            || self.pending.is_some()
            || self.deferred_command.is_some()
            || self.handover.is_paused()
            || sync_monitor.is_measuring();
        LeaderStep::Wait(match is_busy {
            true => now + POLL_INTERVAL,
            false if is_serving && self.is_idle(now) => self.next_survey_at,
            false => self.next_review_at,
        })
    }

    /// Asks the absent nodes for their terms, and the followers to store a set with new members.
    fn start_survey(&self, now: Duration, survey: &mut Survey) {
        let (record, mut addresses) = (self.node.get_record(), self.list_survey_addresses());
        let needs_positions =
            (self.node).update_startup_check(|check| check.get_awaited_address().is_none());
        let action = if needs_positions == Some(true) {
            Action::ConfirmPosition(self.node.process.id)
        } else if self.tracker.is_none() || record.followers.unannounced_ids.is_empty() {
            Action::Describe
        } else {
            addresses.extend(self.node.list_addresses(record.followers.peers.clone()));
            Action::StoreFollowers(record.followers.clone())
        };
        survey.ask_nodes(now, action, addresses);
    }

    /// Starts an epoch in the node's own term, after the start-up check has got `reports`.
    fn resume_term(&mut self, now: Duration, reports: Vec<(Peer, Process)>) {
        let record = self.node.get_record();
        // Clients may know the LSNs of commits that no follower had received.
        let has_lost_frames = record.resumption == Some(Resumption::LostFrames)
            || record.has_refused_service
            || record.may_be_outdated;
        let last_lsn = (self.database.get_appended_position().lsn).max(record.jump_lsn);
        let jump_lsn = has_lost_frames.then(|| self.node.choose_unique_jump_lsn(last_lsn));
        self.jump_error = check_jump_limit(last_lsn, jump_lsn).err();
        if self.jump_error.is_some() {
            // An asynchronous epoch needs no follower, so it would serve the same rows.
            let is_readable = !self.database.is_synchronous();
            return (self.node)
                .update_shared(|shared| shared.phase = Phase::WaitingForQuorum { is_readable });
        }
        let create_membership = |is_restart| {
            (self.node).create_epoch_membership(&self.database, reports.clone(), is_restart)
        };
        let (mut membership, mut change) = (create_membership(true), None);
        // A jump to other quorums retires the earlier memberships, which may have elected a successor.
        let logged = self.node.create_membership(&self.database);
        if self.node.needs_jump_without_election() && !membership.has_same_quorums(&logged) {
            change = Some(membership);
            membership = Membership {
                voters: logged.voters,
                ..create_membership(false)
            };
        }
        let id = self.node.shared.lock().random.random();
        let epoch = EpochStart {
            id,
            term: record.term,
            jump_lsn,
            membership: Some(membership),
        };
        self.start_epoch(now, &epoch, None);
        if let (Some(tracker), Some(membership)) = (&self.tracker, change) {
            log_membership(tracker, &membership);
        }
    }

    /// Takes the answer to `call`.
    pub fn handle_answer(&mut self, now: Duration, call: &StartedCall, state: &MemberState) {
        let sent_at = call.started_at;
        (self.handover.disk_probe).record_answer(now, sent_at, state.peer.node_id);
        match &self.tracker {
            None if call.confirms_position => {
                self.node.record_startup_answer(&self.database, state)
            }
            Some(tracker)
                if state.term == tracker.term
                    && state.role == ReportedRole::Primary
                    && state.peer.node_id != self.node.get_record().node_id =>
            {
                let reason = format!("it is also the primary of term {}", state.term);
                self.node.refuse_service(state.term, &state.peer, &reason);
            }
            Some(tracker) if state.term <= tracker.term => {
                tracker.record_answer(state.peer.node_id, sent_at, state.applied_lsn);
                let record = self.node.get_record();
                if state.followers == record.followers {
                    announce_followers(&self.node, &state.peer, state.followers.version);
                }
            }
            _ => {}
        }
    }

    /// Returns for whom commits or `MAXLAG` have been waiting for an election timeout, if any do.
    fn describe_wait(&self, now: Duration, survey: &Survey) -> Option<String> {
        if let Some(error) = &self.jump_error {
            return Some(format!("writes are refused, as {error}"));
        }
        let confirmed_time = self.tracker.as_ref()?.get_confirmed_time(now, None);
        let wait_time = confirmed_time.map_or(now - self.started_at, |time| time.get_age(now));
        let timeout = self.node.options.timings.election_timeout;
        let live = self.tracker.as_ref()?.list_live_followers(now, timeout);
        let memberships = self.database.get_memberships();
        if wait_time < timeout {
            return describe_withholding_voters(&memberships.last()?.membership, &live);
        }
        if let Some(reason) = self.describe_blocked_change(now) {
            return Some(reason);
        }
        if let Some(reason) = self.describe_possible_successors() {
            return Some(reason);
        }
        let own_peer = self.node.get_peer();
        let answers = (self.followers.iter()).map(|follower| (&follower.peer, follower.process));
        let answers = answers.chain([(&own_peer, self.node.process)]);
        let absent = describe_absent_voters(&memberships, answers, &[], survey);
        let newest = &memberships.last()?.membership;
        let can_enroll = !self.tracker.as_ref()?.has_pending_rise();
        Some(
            if can_enroll && newest.sync_follower_count >= newest.voters.len() {
                format!(
                    "commits wait for {} synchronous followers, but only {} followers are voters; \
                 start more, or run `waybill member add` for removed ones",
                    newest.sync_follower_count,
                    newest.voters.len() - 1
                )
            } else if self.database.is_synchronous() {
                let paused = describe_paused_voters(&memberships, &live, now, timeout);
                format!("commits wait for more voters{paused} {absent}")
            } else {
                format!(
                    "MAXLAG is refused until more voters answer, as they may have promoted another \
                 node {absent}"
                )
            },
        )
    }

    /// Returns the cause and the remedies, if a change of asynchronous voters waits for absent ones.
    fn describe_blocked_change(&self, now: Duration) -> Option<String> {
        let timeout = self.node.options.timings.election_timeout;
        let voters = self.tracker.as_ref()?.list_blocking_voters(now, timeout);
        let addresses: Vec<&str> = voters.iter().map(|peer| &*peer.address).collect();
        (!voters.is_empty()).then(|| {
            format!(
                "MAXLAG is refused until more voters answer, as they may have promoted another \
                 node without knowing the last change of voters, for which switchovers and further \
                 changes wait too (absent: {}){}",
                addresses.join(", "),
                format_loss_advice(&voters)
            )
        })
    }

    /// Returns the cause and the remedy, if lost voters may have promoted an absent follower.
    fn describe_possible_successors(&self) -> Option<String> {
        let successors = self.tracker.as_ref()?.list_possible_successors();
        let addresses: Vec<&str> = successors.iter().map(|peer| &*peer.address).collect();
        (!(successors.is_empty() || self.database.is_synchronous())).then(|| {
            format!(
                "MAXLAG is refused until the remaining followers answer, as the lost voters may \
                 have promoted one of them (absent: {}){}",
                addresses.join(", "),
                format_loss_advice(&successors)
            )
        })
    }

    /// Returns whether voters that know only an earlier, asynchronous membership can promote a node.
    fn has_unsettled_change(&self) -> bool {
        if let Some(tracker) = &self.tracker {
            return tracker.has_unsettled_asynchronous_change();
        }
        let (membership, record) = (
            self.node.create_membership(&self.database),
            self.node.get_record(),
        );
        let mut lease = Lease::new(&membership, Lsn::MAX, record.get_voter_sets());
        lease.remove_lost_voters(&self.node.get_lost_ids());
        !lease.is_settled()
    }

    /// Returns whether a change is unsettled, and the voters that it needs have recently answered.
    fn is_change_settling(&self, now: Duration) -> bool {
        self.has_unsettled_change() && self.describe_blocked_change(now).is_none()
    }

    /// Stores the voters that the lease covers, because the log keeps only the last asynchronous
    /// membership. Must precede each change of voters.
    fn store_voter_sets(&self) {
        let Some(tracker) = &self.tracker else {
            return;
        };
        let sets = tracker.list_voter_sets();
        if sets != self.node.get_record().get_voter_sets() {
            self.node.stage_record(|record| record.set_voter_sets(sets));
            self.node.try_update_record(|_| {});
        }
    }

    /// Returns whether reviews can wait for the next survey: no sync and no membership is pending.
    /// A report that may call for another membership wakes the supervisor.
    fn is_idle(&self, now: Duration) -> bool {
        now >= self.enrolling_until
            && !self.handover.sync_monitor.is_syncing()
            && self.database.get_memberships().len() == 1
            && (self.tracker.as_ref()).is_some_and(|tracker| !tracker.has_follower_changed())
    }

    /// Returns the addresses of the nodes that are not streaming, and so may be in a later term.
    fn list_survey_addresses(&self) -> BTreeSet<String> {
        let startup_addresses = self.node.update_startup_check(|check| {
            (
                check.get_awaited_address().map(str::to_owned),
                // One that has reported may know where another has moved.
                check.list_members(),
            )
        });
        let mut peers = match startup_addresses {
            // Asked alone, so that the followers of an original are not called away from it.
            Some((Some(address), _)) => return [address].into(),
            Some((None, members)) => members,
            // An old disk may not name the follower that has halted it as a voter.
            None if self.node.get_record().has_refused_service => self.node.list_known_peers(),
            None => self.absent_followers.list_peers(&self.node),
        };
        peers.extend(self.node.create_membership(&self.database).voters);
        peers.extend(self.node.get_record().get_voter_sets().concat());
        peers.extend((self.tracker.iter()).flat_map(|tracker| tracker.list_possible_successors()));
        let node_id = self.node.get_record().node_id;
        peers.retain(|peer| peer.node_id != node_id && !is_live(&self.followers, peer.node_id));
        let mut addresses = self.node.list_addresses(peers);
        addresses.extend((self.node.find_absent_upstream()).filter(|_| self.tracker.is_some()));
        addresses
    }

    pub fn is_paused(&self) -> bool {
        self.handover.is_paused()
    }

    /// Holds back new writes, so that a candidate can fetch the whole log.
    pub fn pause_writes(&mut self, now: Duration, reply: oneshot::Sender<MemberState>) {
        // The successor would not know that the earlier voters can still promote another node.
        if !self.has_unsettled_change() && self.describe_possible_successors().is_none() {
            // This node reports them with its vote.
            self.store_voter_sets();
            self.handover.pause_for_candidate(now, reply);
        }
    }

    /// Logs the membership that `command` asks for, and replies once it is committed.
    pub fn change_membership(&mut self, now: Duration, command: &AdminCommand, reply: AdminReply) {
        if let AdminCommand::RemoveLostNode(name) = command
            && let Some(node_ids) =
                (self.node).update_startup_check(|check| check.list_reported_ids())
        {
            return drop(reply.send(self.node.declare_member_lost(name, &node_ids)));
        }
        self.execute_command(now, command, reply, now + COMMIT_TIMEOUT);
    }

    /// Logs or refuses `command`. Before `deadline`, it is deferred while a change is settling.
    fn execute_command(
        &mut self,
        now: Duration,
        command: &AdminCommand,
        reply: AdminReply,
        deadline: Duration,
    ) {
        self.refresh_follower_states(now);
        if matches!(
            command,
            AdminCommand::AddVoter(_) | AdminCommand::RemoveVoter(_)
        ) && now < deadline
            && self.deferred_command.is_none()
            && self.is_change_settling(now)
        {
            self.deferred_command = Some((command.clone(), reply, deadline));
            return;
        }
        match self.log_change(now, command) {
            Ok(change) => self.await_change(now, change, reply),
            Err(reason) => drop(reply.send(Err(AdminError::Refused(reason)))),
        }
    }

    fn await_change(&mut self, now: Duration, change: LoggedChange, reply: AdminReply) {
        self.pending = Some(PendingChange {
            change,
            reply,
            deadline: now + COMMIT_TIMEOUT,
        });
    }

    fn log_change(&self, now: Duration, command: &AdminCommand) -> Result<LoggedChange, String> {
        if let Some(advice) = self.node.shared.lock().get_halt_advice() {
            return Err(advice.to_owned());
        }
        let tracker = self
            .tracker
            .as_ref()
            .filter(|_| self.can_log_membership() && self.pending.is_none());
        let tracker =
            tracker.ok_or("the primary is starting, halted, or busy with another change")?;
        let current = self.node.create_membership(&self.database);
        let membership = plan_command(
            &current,
            command,
            &self.followers,
            &[
                self.node.list_removable_members(),
                tracker.list_possible_successors(),
            ]
            .concat(),
            tracker.has_pending_rise(),
        )?;
        // Synchronous commits would end the lease's wait for such a follower.
        if membership.is_synchronous()
            && let Some(reason) = self.describe_possible_successors()
        {
            return Err(format!("k cannot rise yet: {reason}"));
        }
        let removed_id = membership.removed_ids.last().copied();
        let must_wait = match command {
            AdminCommand::RemoveVoter(name) if self.could_elect_old_disk(removed_id) => {
                return Err(format!(
                    "{name} would not learn of its removal, and could elect an old disk of this \
                     primary; start it, or pass --lost if its disk never runs again"
                ));
            }
            AdminCommand::RemoveLostNode(_) => {
                let streaming_ids = self.list_streaming_ids();
                let absent_followers = (self.node.get_record().followers.list_announced())
                    .chain(self.absent_followers.list_dropped_peers())
                    .filter(|peer| !streaming_ids.contains(&peer.node_id))
                    .cloned()
                    .collect();
                let result = self.node.update_record(|record| {
                    record.update_followers(|set| set.remove_members(removed_id.as_slice()));
                });
                result.map_err(|error| error.to_string())?;
                tracker.record_lost_voters(removed_id.as_slice(), absent_followers);
                // It may have voted before its loss.
                tracker.allows_disjoint_majorities(&membership)
            }
            _ => self.has_unsettled_change(),
        };
        if must_wait && membership.voters != current.voters {
            let reason = self.describe_blocked_change(now).unwrap_or_else(|| {
                "fewer than half of the earlier voting followers hold it; try again, or run \
                 `waybill member remove --lost` for those whose disks never run again"
                    .to_owned()
            });
            return Err(format!(
                "the previous change of voters is pending: {reason}"
            ));
        }
        Ok(LoggedChange {
            term: tracker.term,
            lsn: log_membership(tracker, &membership),
            may_lose_commits: false,
        })
    }

    /// Returns whether `node_id` and this primary are all voters of a membership that is in force.
    /// A change that removes `node_id` then commits without any follower of that membership.
    fn could_elect_old_disk(&self, node_id: Option<NodeId>) -> bool {
        self.database.is_synchronous()
            && self.database.get_memberships().iter().any(|logged| {
                let voters = &logged.membership.voters;
                voters.len() == 2 && voters.iter().any(|voter| Some(voter.node_id) == node_id)
            })
    }

    fn can_log_membership(&self) -> bool {
        // Each start and each repeated command logs a membership that adds no condition.
        let memberships = self.database.get_memberships();
        let distinct_memberships = memberships
            .chunk_by(|earlier, later| earlier.membership.has_same_quorums(&later.membership));
        !self.handover.is_paused()
            && self.node.shared.lock().halt.is_none()
            && distinct_memberships.count() <= MAX_UNCOMMITTED_MEMBERSHIPS
    }

    /// Returns the live followers. A relay reports a silent node for too long to vouch for it.
    fn list_streaming_ids(&self) -> Vec<NodeId> {
        (self.followers.iter().map(|follower| follower.peer.node_id)).collect()
    }

    fn refresh_follower_states(&mut self, now: Duration) {
        let Some(tracker) = &self.tracker else {
            return;
        };
        let live = tracker.refresh_followers(now, self.node.options.timings.election_timeout);
        (self.absent_followers).update_follower_set(now, &self.node, &self.database, &live);
        (self.absent_followers).prune_dropped_peers(tracker.get_confirmed_time(now, None));
        self.store_voter_sets();
        self.followers = (live.into_iter())
            .map(|follower| LiveFollower {
                is_ready: follower.report.offers_vote,
                is_clone: follower.report.is_clone,
                process: follower.process,
                peer: follower.peer,
            })
            .collect();
        tracker.remove_possible_successors(&self.list_streaming_ids());

        let memberships = self.database.get_memberships();
        let current = memberships
            .last()
            .expect("the epoch frame holds a membership");
        let is_committed = tracker.is_membership_committed();
        let mut cascaded = self.node.list_descendants();
        cascaded.retain(|peer| !is_live(&self.followers, peer.node_id));
        let plan_moves = || {
            plan_address_changes(&current.membership, &cascaded)
                .filter(|_| !self.database.is_synchronous())
        };
        let plan_withdrawal =
            || plan_vote_withdrawal(&current.membership, &self.followers).filter(|_| is_committed);
        let timeout = self.node.options.timings.get_replacement_timeout();
        let absent_id =
            (self.absent_voters).find_expired(now, timeout, &current.membership, &self.followers);
        let may_add_redundancy = is_committed
            && self.pending.is_none()
            && !current.membership.has_sync_opt_out
            && self.describe_possible_successors().is_none();
        (self.target_voter_count).take_if(|count| current.membership.voters.len() <= *count);
        let plan_redundancy = || {
            let membership = may_add_redundancy.then_some(&current.membership)?;
            plan_rise(membership, &self.followers)
                .or_else(|| {
                    self.target_voter_count
                        .and(plan_reduction(membership, &self.followers))
                })
                .or_else(|| plan_replacement(membership, absent_id?, &self.followers))
        };
        // A third voter that is not committed yet does not make its replacement safe.
        let keeps_only_follower = |next: &Membership| {
            (current.membership.voters.iter()).all(|voter| {
                next.find_voter(voter.node_id).is_some()
                    || !self.could_elect_old_disk(Some(voter.node_id))
            })
        };
        // No new voter helps a pending rise of k to commit. The voters after a second change, or
        // after one that adds several, could elect a node without any that knows an earlier set.
        if self.can_log_membership()
            && !tracker.has_pending_rise()
            && let Some(membership) = plan_enrollment(
                &current.membership,
                is_committed,
                &self.followers,
                &cascaded,
            )
            .filter(keeps_only_follower)
            .or_else(plan_moves)
            .or_else(plan_withdrawal)
            .or_else(plan_redundancy)
        {
            log_membership(tracker, &membership);
            self.enrolling_until = now + self.node.options.timings.heartbeat_interval;
        }
    }

    /// Accepts writes once the epoch frame is applied. Returns whether the node is serving.
    fn start_serving(&self) -> bool {
        let Some(tracker) = &self.tracker else {
            return false;
        };
        if matches!(self.node.shared.lock().phase, Phase::Serving) {
            return true;
        }
        if self.database.get_applied_lsn() < tracker.first_lsn || self.handover.is_paused() {
            return false;
        }
        self.node.set_resumption(None);
        self.node.adopt_logged_address();
        // Only the commit of its epoch frame shows that a copied directory is current: it may be too
        // old to know its followers. A concurrent refusal sets `halt` first, so this cannot undo it.
        (self.node).try_update_record(|record| {
            record.may_be_outdated = self.node.shared.lock().halt.is_some();
            record.has_refused_service &= record.may_be_outdated;
            record.is_trusted_copy = false;
        });
        self.node.update_shared(|shared| {
            if shared.halt.is_none() {
                self.database.accept_writes();
                tracing::info!(
                    term = tracker.term,
                    lsn = tracker.first_lsn,
                    "serving as the primary"
                );
                shared.phase = Phase::Serving;
                shared.end_election();
            }
            shared.halt.is_none()
        })
    }

    fn finish_change(&mut self, now: Duration, is_serving: bool) {
        let is_settling = self.pending.is_some() && self.is_change_settling(now);
        let is_applied = |pending: &PendingChange| {
            // The operator may stop the earlier voters next, so their membership must be retired.
            is_serving
                && self.database.get_applied_lsn() >= pending.change.lsn
                && (self.database.get_memberships().first())
                    .is_some_and(|logged| logged.lsn >= pending.change.lsn)
        };
        if let Some(pending) = self
            .pending
            .take_if(|pending| (is_applied(pending) && !is_settling) || now >= pending.deadline)
        {
            let LoggedChange { term, lsn, .. } = pending.change;
            let result = is_applied(&pending).then_some(pending.change).ok_or_else(|| {
                AdminError::Unknown(format!(
                    "this node is the primary of term {term}, but too few voters have synced the change at LSN {lsn}; it takes effect when they have"
                ))
            });
            self.store_voter_sets();
            let _ = pending.reply.send(result);
        }
    }
}

/// Returns false while a rise of k from 0, which retires all earlier memberships, may be pending.
pub(super) fn is_oldest_membership_committed(database: &Database) -> bool {
    (database.get_memberships().first())
        .is_some_and(|logged| logged.lsn <= database.get_quorum_lsn())
}

fn log_membership(tracker: &QuorumTracker, membership: &Membership) -> Lsn {
    let lsn = tracker.log_membership(membership);
    let voters: Vec<_> = membership
        .voters
        .iter()
        .map(|peer| peer.address.as_str())
        .collect();
    tracing::info!(
        lsn,
        sync_followers = membership.sync_follower_count,
        voters = voters.join(","),
        "logged a membership"
    );
    lsn
}
