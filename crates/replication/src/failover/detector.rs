//! Finds the primary for a follower that has lost it, and decides when to start an election.
//!
//! The survey is also the pre-vote: a follower raises no term unless the voters that have lost the
//! primary suffice to elect it. One that is isolated or flapping therefore deposes no primary.

use std::time::Duration;

use super::campaign::choose_epoch_lsn;
use super::member_names::find_lost_member;
use super::quorum::needs_last_primary;
use super::support::{Mandate, Overrides, Support};
use super::{AdminError, AdminResult, Campaign, Context, LoggedChange};
use crate::node_state::Phase;
use crate::protocol::{Action, MemberState};
use crate::{NodeId, Role, WaitReason, WaitStatus};

#[derive(Default)]
pub(crate) struct FailureDetector {
    is_surveying: bool,
    /// When the first of the current series of surveys began.
    searching_since: Option<Duration>,
    /// Whether an upstream had accepted this node at the last poll.
    had_contact: bool,
    next_poll_at: Duration,
    /// No election starts before this time, except that of a restarted primary.
    earliest_election_at: Duration,
    /// Since when no survey has found the primary, and no upstream has accepted this node.
    primary_missing_since: Option<Duration>,
    /// Since when each survey has shown that this node could win an election.
    electable_since: Option<Duration>,
    /// The nodes that have answered the last survey, if none of them is the primary.
    ids_without_primary: Option<Vec<NodeId>>,
}

impl FailureDetector {
    /// Starts no election before `earliest_election_at`.
    pub fn new(earliest_election_at: Duration) -> Self {
        Self {
            earliest_election_at,
            ..Self::default()
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.next_poll_at
    }

    /// Declares that the disk of the member `name` never runs again. A node without a primary cannot
    /// log that, so it stores it for its election. Returns `None` if there may be a primary.
    pub fn declare_member_lost(
        &mut self,
        context: &mut Context,
        name: &str,
    ) -> Option<AdminResult> {
        let (node, lost_ids) = (&context.node, &context.outage.lost_ids);
        let is_only_candidate = node.get_role() == Role::Primary;
        let mut running_ids =
            (self.ids_without_primary.clone()).or(is_only_candidate.then(Vec::new))?;
        running_ids.push(node.get_record().node_id);
        let mut members = node.list_known_peers();
        let states = context.outage.last_answers.values();
        members.extend(
            states.flat_map(|state| state.members.peers.iter().chain([&state.peer]).cloned()),
        );
        members.extend(
            node.get_membership()
                .iter()
                .flat_map(|logged| logged.membership.former_voters.clone()),
        );
        let node_id = match find_lost_member(&members, name, &running_ids, lost_ids) {
            Ok(node_id) => node_id,
            Err(reason) => return Some(Err(AdminError::Refused(reason))),
        };
        context.declare_lost(node_id);
        // The next survey may ask further nodes.
        self.is_surveying = false;
        Some(Ok(LoggedChange {
            term: context.node.get_record().term,
            lsn: 0,
            may_lose_commits: false,
        }))
    }

    /// Returns the campaign of this node, if it should start one.
    pub fn poll(&mut self, now: Duration, context: &mut Context) -> Option<Campaign> {
        let has_contact = context.follower.get_contact_time().is_some();
        if has_contact {
            self.primary_missing_since = None;
        } else if self.had_contact && self.searching_since.is_none() {
            self.next_poll_at = now;
        }
        self.had_contact = has_contact;
        if !self.is_surveying {
            if now >= self.next_poll_at {
                self.start_survey_if_due(now, context);
            }
            return None;
        }
        let (node, survey) = (context.node.clone(), &context.survey);
        self.next_poll_at = survey.get_due_time();
        let own = node.describe_member(now);
        let primary = (survey.get_answers().iter())
            .filter(|state| state.role == Role::Primary && state.term >= own.term)
            .max_by_key(|state| (state.term, state.has_live_primary))
            .cloned();
        let has_live_primary = primary.as_ref().is_some_and(|state| state.has_live_primary);
        if !(survey.is_complete() || now >= self.next_poll_at || has_live_primary) {
            return None;
        }
        self.is_surveying = false;
        // Only the last primary can win such an election, whatever an old directory beside it reports.
        let has_starting_primary = !(own.is_resuming || has_led_last_term(&own))
            && (node.get_membership()).is_some_and(|logged| needs_last_primary(&logged.membership))
            && (survey.get_answers().iter())
                .any(|state| state.is_resuming && has_led_last_term(state));
        let running = survey.get_answers().iter().filter(|state| !state.is_copy);
        self.ids_without_primary = (primary.is_none() && !has_starting_primary)
            .then(|| running.map(|state| state.peer.node_id).collect());
        self.next_poll_at =
            now + self.choose_survey_interval(now, context, &own, primary.is_some());
        match &primary {
            Some(primary) => {
                self.primary_missing_since = None;
                self.follow_primary(now, context, &own, primary);
            }
            None => self.catch_up_without_primary(now, context, &own),
        }
        if has_live_primary || context.follower.is_seeding() {
            self.electable_since = None;
            node.get_shared().end_primary_outage();
            node.set_wait(None);
            return None;
        }
        self.decide_election(now, context, &own, primary.is_some())
    }

    fn start_survey_if_due(&mut self, now: Duration, context: &mut Context) {
        let (node, survey_time) = (context.node.clone(), get_survey_time(context));
        let timings = node.options.timings;
        node.inherit_voter_address();
        if now < survey_time {
            self.next_poll_at = survey_time.min(now + timings.heartbeat_interval);
            (self.searching_since, self.electable_since) = (None, None);
            self.ids_without_primary = None;
            node.get_shared().end_primary_outage();
            node.set_wait(None);
            // A fetch from another follower does not show that there is a primary.
            if !context.follower.is_fetching() {
                context.end_outage();
                context.follower.follow_preferred_upstream(now);
            }
            return;
        }
        let is_thorough = now
            >= *self.searching_since.get_or_insert(now) + timings.election_timeout
            || node.get_shared().is_resuming()
            || !context.outage.lost_ids.is_empty();
        (context.survey).ask_nodes(
            now,
            Action::Describe,
            node.list_member_addresses(is_thorough),
        );
        self.is_surveying = true;
        self.next_poll_at = context.survey.get_due_time();
    }

    fn choose_survey_interval(
        &self,
        now: Duration,
        context: &Context,
        own: &MemberState,
        has_primary: bool,
    ) -> Duration {
        let (node, timings) = (&context.node, context.node.options.timings);
        let is_election_possible = node.get_shared().is_synchronous() || has_led_last_term(own);
        // The other voters usually notice the loss of the primary within a few milliseconds.
        let search_time = now - self.searching_since.unwrap_or(now);
        // Calls to a silent node stay open until their timeout.
        let max_interval = match context.survey.is_complete() {
            true => timings.reconnect_interval,
            false => timings.fallback_delay,
        };
        let interval = match is_election_possible && !has_primary {
            true => (timings.send_interval + search_time / 8).min(max_interval),
            false => timings.fallback_delay,
        };
        node.add_jitter(interval, 0.5..1.0)
    }

    /// Stops using the configured address for `primary`, if that node has left it. A failure there
    /// can also be that of a proxy, so it counts only if the primary is new or has a new address.
    fn check_configured_upstream(
        &self,
        context: &Context,
        own: &MemberState,
        primary: &MemberState,
    ) {
        let (node, survey, node_id) = (&context.node, &context.survey, primary.peer.node_id);
        let address = (node.options.follow.as_ref()).filter(|&address| {
            *address != primary.peer.address && node.get_record().upstream_id == Some(node_id)
        });
        let Some(address) = address else {
            return;
        };
        // The epoch frame of this primary can have arrived on a stream of an earlier term.
        let has_changed = (node.get_membership())
            .is_some_and(|logged| logged.membership.find_voter(node_id) != Some(&primary.peer))
            || own.primary.as_ref() != Some(&primary.peer)
            || own.log.is_some_and(|log| log.term < primary.term);
        if survey
            .get_node_id(address)
            .is_some_and(|other_id| other_id != node_id)
            || (has_changed
                && !self.had_contact
                && survey.has_failed_beside(address, &primary.peer))
        {
            node.try_update_record(|record| record.upstream_id = None);
        }
    }

    fn follow_primary(
        &self,
        now: Duration,
        context: &mut Context,
        own: &MemberState,
        primary: &MemberState,
    ) {
        self.check_configured_upstream(context, own, primary);
        let (node, peer) = (&context.node, &primary.peer);
        node.update_shared(|shared| shared.end_resumption());
        let is_new = own.log.is_some_and(|log| log.term < primary.term);
        let (follows_primary, is_halted) = (
            node.follows_primary(),
            node.get_shared().get_halt().is_some(),
        );
        node.try_update_record(|record| {
            record.term = record.term.max(primary.term);
            if follows_primary {
                record.primary = Some(peer.clone());
            } else if is_new || (record.fallbacks.is_empty() && !is_halted) {
                // The configured upstream may itself be waiting for this node.
                record.fallbacks = vec![peer.clone()];
            } else if !(is_halted || record.fallbacks.contains(peer)) {
                // The epoch frame of this primary can have arrived through an earlier one.
                record
                    .fallbacks
                    .retain(|other| other.node_id != peer.node_id);
                record.fallbacks.insert(0, peer.clone());
            }
        });
        let follower = &mut context.follower;
        // A name can have led to another node when the stream was opened.
        if follows_primary
            && (follower.get_preferred_relay_address())
                .is_some_and(|address| context.survey.get_node_id(address) == Some(peer.node_id))
        {
            follower.suspend();
        }
        follower.follow_preferred_upstream(now);
        if is_new {
            // Only the ancestors of an open stream reveal a cycle, and its upstream does not repeat them.
            let is_streaming = follower.get_contact_time().is_some();
            node.update_shared(|shared| {
                let others = (shared.get_ancestors().iter())
                    .filter(|other| is_streaming && other.node_id != peer.node_id);
                shared.set_ancestors([peer].into_iter().chain(others).cloned().collect());
            });
        }
    }

    /// Fetches a more advanced log that this node may need: to stand for election in the members that
    /// it names, or to serve reads after a restart.
    fn catch_up_without_primary(
        &mut self,
        now: Duration,
        context: &mut Context,
        own: &MemberState,
    ) {
        let Context {
            node,
            follower,
            survey,
            outage,
        } = context;
        let answers = survey.get_answers();
        // A former primary has no upstream to return to, once a vote or a failed survey has ended its fetch.
        if follower.is_seeding()
            && !follower.is_fetching()
            && node.get_preferred_upstream().is_none()
        {
            match answers
                .iter()
                .filter(|state| state.log > own.log)
                .max_by_key(|state| state.log)
            {
                Some(source) => follower.fetch_from(now, &source.peer),
                None => drop(follower.abandon_stalled_seed(now)),
            }
        }
        let has_other_source = follower.get_temporary_seed_source().is_some_and(|address| {
            (answers.iter()).any(|state| state.log > own.log && state.peer.address != address)
        });
        // A seeding node neither stands for election nor reports for whom that waits.
        let has_vote = node.get_voting_membership().is_some();
        if has_other_source || has_vote || !outage.lost_ids.is_empty() {
            follower.abandon_stalled_seed(now);
        }
        // One unanswered survey does not show that the primary is down.
        let timeout = node.options.timings.election_timeout;
        let is_primary_down = now >= *self.primary_missing_since.get_or_insert(now) + timeout;
        let is_only_candidate = has_led_last_term(own)
            && (node.get_election_membership())
                .is_some_and(|logged| needs_last_primary(&logged.membership));
        // Unread input may be the primary's acceptance, and then the node catches up with it.
        if !(is_primary_down || is_only_candidate || follower.is_fetching())
            || follower.is_seeding()
            || follower.has_unread_input()
        {
            return;
        }
        let (phase, is_halted) = {
            let shared = node.get_shared();
            (shared.get_phase(), shared.get_halt().is_some())
        };
        let is_catching_up = matches!(phase, Phase::CatchingUp { .. }) && !is_halted;
        let may_stand = is_only_candidate || own.is_resuming || !outage.lost_ids.is_empty();
        let is_needed = |state: &&MemberState| {
            let names_other_members = has_vote && Some(state.members.rank) > own.log;
            state.log > own.log
                && (may_stand || names_other_members || (is_catching_up && state.is_serving))
        };
        // The log of such a copy is the evidence that its original has gone on.
        let keeps_log = is_only_candidate && own.is_copy && !own.is_trusted;
        let get_rank =
            |state: &&MemberState| (!outage.stalled_ids.contains(&state.process_id), state.log);
        let source = answers.iter().filter(is_needed).max_by_key(get_rank);
        if let Some(source) = source.filter(|_| !keeps_log) {
            return follower.fetch_from(now, &source.peer);
        }
        follower.follow_preferred_upstream(now);
        // A serving follower may lack commits that were acknowledged before this node started.
        let serving = answers.iter().filter(|state| state.is_serving);
        if let Some(peer) = serving.max_by_key(|state| (state.log, state.applied_lsn))
            && is_catching_up
            && !is_only_candidate
            && peer.epoch_id == own.epoch_id
            && peer.applied_lsn <= own.applied_lsn
            && node.may_start_serving(now)
        {
            node.update_shared(|shared| shared.start_serving());
            tracing::info!(
                follower = peer.peer.address,
                "caught up with a serving follower"
            );
        }
    }

    /// Shows for whom an election waits, and starts one if it is this node's turn. `has_primary` means
    /// that a primary has answered, which cannot commit.
    fn decide_election(
        &mut self,
        now: Duration,
        context: &mut Context,
        own: &MemberState,
        has_primary: bool,
    ) -> Option<Campaign> {
        let earlier_time = self.electable_since.take();
        let electable_since = earlier_time.unwrap_or(now);
        let (node, answers) = (&context.node, context.survey.get_answers());
        let overrides = self.get_overrides(now, context);
        let grants_pre_vote =
            |state: &&MemberState| state.role == Role::Follower && !state.has_live_primary;
        let support = Support::new(context, own, answers.iter().filter(grants_pre_vote))?;
        let set = &support.get_membership().current;
        node.get_shared()
            .record_primary_outage(now, 2 * support.count_voters() > set.voters.len());
        let mandate = support.choose_mandate(now, overrides).and_then(|mandate| {
            choose_epoch_lsn(
                context,
                &support,
                mandate,
                support.get_highest_term() + 1,
                false,
            )?;
            Ok(mandate)
        });
        // A node that has only withheld its pre-vote is not missing.
        let wait = match &mandate {
            Err(wait) if wait.reason == WaitReason::LsnLimit => {
                if node.get_role() == Role::Primary
                    && support.find_source(Mandate::Ordinary).is_none()
                {
                    node.update_shared(|shared| shared.allow_reads());
                }
                Some(wait.clone())
            }
            Err(_) => Support::new(context, own, answers)?
                .choose_mandate(now, overrides)
                .err(),
            Ok(_) => describe_stalled_supporters(now, context, &support, overrides),
        };
        node.set_wait(Some(wait.unwrap_or_else(|| {
            WaitStatus::new(
                WaitReason::Election,
                "waiting for the election of a primary",
            )
        })));

        let is_only_candidate = needs_last_primary(support.get_membership());
        // Such a candidate may need each member, so one late answer must not restart its delay.
        self.electable_since = earlier_time.filter(|_| is_only_candidate && mandate.is_err());
        let mandate = mandate.ok()?;
        let may_stand = match mandate {
            Mandate::Declared if overrides.trusts_directory => {
                is_only_candidate || set.contains(own.peer.node_id)
            }
            _ => support.may_stand(),
        };
        let was_primary =
            has_led_last_term(own) || support.get_membership().primary_id == own.peer.node_id;
        // A primary that answers is replaced only if its successor could commit.
        let is_improvement = !has_primary
            || (mandate == Mandate::Ordinary && support.count_voters() > set.sync_follower_count);
        if !(may_stand && is_improvement && (was_primary || !is_only_candidate))
            || own.has_live_primary
        {
            return None;
        }
        self.electable_since = Some(electable_since);
        let turn_count = match is_only_candidate {
            // Only the operator's candidate goes first.
            true => 2 * u32::from(!own.is_resuming),
            false => count_earlier_turns(&support, answers, has_primary),
        };
        let backoff = context.get_election_backoff();
        let retry_delay = (backoff - node.options.timings.election_timeout) / 5;
        let start_time = electable_since + retry_delay + turn_count * backoff / 2;
        // After a restart of the whole cluster, the others leave time for the former primary.
        if now < start_time || !(own.is_resuming || now >= self.earliest_election_at) {
            return None;
        }
        let supporters: Vec<MemberState> =
            answers.iter().filter(grants_pre_vote).cloned().collect();
        Campaign::start_election(now, context, &supporters, overrides)
    }

    /// A trusted directory overrides an election only once running nodes have had time to answer.
    fn get_overrides(&self, now: Duration, context: &Context) -> Overrides {
        let (options, search_start) = (&context.node.options, context.survey.get_creation_time());
        let end_time = (context.node.opened_at + options.timings.startup_wait)
            .max(search_start + 3 * options.timings.reconnect_interval);
        // The declaration is about the disk at the start, and so ends once a primary has accepted that.
        let is_unconfirmed = !context.node.get_shared().has_joined_primary();
        Overrides {
            trusts_directory: options.trust_copied_directory && is_unconfirmed && now >= end_time,
            ..Overrides::default()
        }
    }
}

/// Returns the wait for the supporters that have sent no vote or no frames, if an election needs them.
fn describe_stalled_supporters(
    now: Duration,
    context: &Context,
    support: &Support<'_>,
    overrides: Overrides,
) -> Option<WaitStatus> {
    let (stalled, responsive): (Vec<&MemberState>, Vec<_>) = (support.get_supporters().iter())
        .partition(|state| context.outage.stalled_ids.contains(&state.process_id));
    let support = Support::new(context, support.get_own_state(), responsive)?;
    let peers = stalled.iter().map(|state| state.peer.clone()).collect();
    (support.choose_mandate(now, overrides).is_err())
        .then(|| WaitStatus::for_stalled_voters("the election waits", peers))
}

fn has_led_last_term(own: &MemberState) -> bool {
    own.log.is_some_and(|log| own.led_term >= log.term)
}

/// Returns the time from which a survey is needed, unless the upstream sends something.
fn get_survey_time(context: &Context) -> Duration {
    let (node, follower) = (&context.node, &context.follower);
    if node.get_shared().is_resuming()
        || (follower.is_fetching() && node.get_membership().is_some())
    {
        return Duration::ZERO;
    }
    if node.get_membership().is_none() {
        return Duration::MAX;
    }
    let contact_at = match node.follows_primary() {
        true => (node.get_shared().get_primary_contact_time())
            .filter(|_| follower.is_streaming_from_primary()),
        false => follower.get_contact_time(),
    };
    // The first survey waits for a silent primary, and so ends about when the timeout does.
    let timings = node.options.timings;
    let delay = (timings.get_silence_timeout() / 2).min(timings.fallback_delay);
    contact_at.map_or(Duration::ZERO, |time| time + delay)
}

/// Returns how many voters stand before this one. The most advanced goes first, which avoids both a
/// split vote and a log transfer. One that gives no pre-vote counts too: it may already be a candidate.
fn count_earlier_turns(support: &Support<'_>, answers: &[MemberState], has_primary: bool) -> u32 {
    let own = support.get_own_state();
    let get_priority = |state: &MemberState| {
        (
            !state.declines_role,
            state.log,
            state.is_resuming,
            state.peer.node_id,
        )
    };
    let is_better = |state: &&MemberState| {
        state.role == Role::Follower
            && !state.is_copy
            && support
                .get_membership()
                .current
                .contains(state.peer.node_id)
            && state.log.is_some()
            && get_priority(state) > get_priority(own)
    };
    let is_candidate = |state: &MemberState| {
        state.has_live_primary
            && state.log.is_some_and(|log| log.term < own.term)
            && state.vote == Some((own.term, state.process_id))
    };
    let has_rival = has_primary || answers.iter().any(is_candidate);
    answers.iter().filter(is_better).count() as u32 + 2 * u32::from(has_rival)
}
