//! Finds the primary for a follower that has lost it, and decides when to start an election.
//!
//! The survey is also the pre-vote: a follower raises no term unless the voters that have lost the
//! primary suffice to elect it. One that is isolated or flapping therefore deposes no primary.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use waybill_engine::Membership;
use waybill_wal::Lsn;

use super::proof::{advise_loss_of_silent_members, describe_absent_voters};
use super::quorum::Support;
use super::survey::Survey;
use crate::follower::Follower;
use crate::node_file::Resumption;
use crate::node_state::Phase;
use crate::protocol::{Action, MemberState, ReportedRole};
use crate::{NodeId, NodeState, Peer};

pub(crate) struct FailureDetector {
    node: Arc<NodeState>,
    is_surveying: bool,
    /// When the first of the current series of surveys began.
    searching_since: Option<Duration>,
    /// Whether an upstream had accepted this node at the last poll.
    had_contact: bool,
    next_poll_at: Duration,
    /// No election starts before this time.
    earliest_election_at: Duration,
    /// Since when no survey has found the primary, and no upstream has accepted this node.
    primary_missing_since: Option<Duration>,
    /// Since when each survey has shown that this node could win an election.
    electable_since: Option<Duration>,
    /// The follower that has shown that the disk of this former primary is old, and its last LSN.
    ahead_follower: Option<(Peer, Lsn)>,
    /// The nodes that have answered the last survey, if none of them is the primary.
    ids_without_primary: Option<Vec<NodeId>>,
}

/// How a follower is to become the primary.
pub(crate) enum Takeover {
    /// These other nodes would vote for it.
    Election(Vec<MemberState>),
    /// Its log names it the asynchronous primary of the current term, and no peer has more frames.
    Resumption,
}

impl FailureDetector {
    /// Starts no election before `earliest_election_at`.
    pub fn new(node: Arc<NodeState>, earliest_election_at: Duration) -> Self {
        Self {
            node,
            is_surveying: false,
            searching_since: None,
            had_contact: false,
            next_poll_at: Duration::ZERO,
            earliest_election_at,
            primary_missing_since: None,
            electable_since: None,
            ahead_follower: None,
            ids_without_primary: None,
        }
    }

    /// Creates the detector of a former primary that must fetch the log of `peer` through `lsn`.
    pub fn for_fetch(node: Arc<NodeState>, now: Duration, peer: Peer, lsn: Lsn) -> Self {
        Self {
            ahead_follower: Some((peer, lsn)),
            ..Self::new(node, now)
        }
    }

    pub fn get_deadline(&self) -> Duration {
        self.next_poll_at
    }

    /// Abandons the current survey, because the next one may ask further nodes.
    pub fn restart_survey(&mut self) {
        self.is_surveying = false;
    }

    pub fn get_ids_without_primary(&self) -> Option<&[NodeId]> {
        self.ids_without_primary.as_deref()
    }

    /// Returns how this node should become the primary, if it should.
    pub fn poll(
        &mut self,
        now: Duration,
        follower: &mut Follower,
        survey: &mut Survey,
    ) -> Option<Takeover> {
        let timings = self.node.options.timings;
        let has_contact = follower.get_contact_time().is_some();
        if has_contact {
            self.primary_missing_since = None;
        } else if self.had_contact && self.searching_since.is_none() {
            self.next_poll_at = now;
        }
        self.had_contact = has_contact;
        if !self.is_surveying {
            if now >= self.next_poll_at {
                let survey_time = self.get_survey_time(follower);
                self.next_poll_at = survey_time.min(now + timings.heartbeat_interval);
                if now >= survey_time {
                    survey.ask_nodes(now, Action::Describe, self.node.list_member_addresses());
                    self.is_surveying = true;
                    self.searching_since.get_or_insert(now);
                    self.next_poll_at = survey.get_due_time();
                } else {
                    (self.searching_since, self.electable_since) = (None, None);
                    self.ids_without_primary = None;
                    self.node.shared.lock().end_election();
                    self.record_primary_outage(now, false);
                    self.node.set_wait_reason(None);
                    self.node.adopt_logged_address();
                }
            }
            return None;
        }
        self.next_poll_at = survey.get_due_time();
        let own = self.node.describe_member(now);
        let answers = survey.get_answers();
        let primary = (answers.iter())
            .filter(|state| state.role == ReportedRole::Primary && state.term >= own.term)
            .max_by_key(|state| (state.term, state.has_live_primary));
        if !(survey.is_complete()
            || now >= self.next_poll_at
            || primary.is_some_and(|state| state.has_live_primary))
        {
            return None;
        }
        self.is_surveying = false;
        let is_primary =
            |state: &MemberState| state.role != ReportedRole::Follower && state.term >= own.term;
        self.ids_without_primary = (!answers.iter().any(is_primary))
            .then(|| answers.iter().map(|state| state.peer.node_id).collect());
        if let (None, Some(address)) = (primary, follower.get_temporary_seed_source())
            && (!self.node.get_lost_ids().is_empty()
                || (answers.iter())
                    .any(|state| state.log > own.log && state.peer.address != address))
        {
            follower.abandon_stalled_seed(now);
        }
        match primary {
            Some(primary) => {
                self.primary_missing_since = None;
                self.check_configured_upstream(&own, primary, survey);
                self.follow_primary(now, &own, primary, follower);
            }
            None if self.is_asynchronous_primary(&own, answers) => {
                self.next_poll_at = now + timings.reconnect_interval;
                for state in answers {
                    self.node.stage_record(|record| {
                        if shows_lost_promotion(state, &own) {
                            // The stored set can be that of an earlier primary, which names this node.
                            record.followers.adopt_if_later(&state.followers);
                        } else if state.followers.primary_id == Some(record.node_id) {
                            // If the source is lost, a member of either set may hold its frames.
                            record.is_standalone &=
                                !record.followers.merge_if_later(&state.followers);
                        }
                    });
                }
                return self.fetch_lost_frames(now, &own, survey, follower);
            }
            // One unanswered survey does not show that the primary is down, and a serving follower
            // may lack commits that were acknowledged before this node started.
            None => {
                if now >= *self.primary_missing_since.get_or_insert(now) + timings.election_timeout
                {
                    self.catch_up_without_primary(now, &own, answers, follower);
                }
            }
        }
        let is_election_possible = self.node.shared.lock().is_synchronous();
        // The other voters usually notice the loss of the primary within a few milliseconds.
        let search_time = now - self.searching_since.unwrap_or(now);
        let interval = match primary {
            None if is_election_possible => {
                // Calls to a silent node stay open until their timeout.
                let max_interval = match survey.is_complete() {
                    true => timings.reconnect_interval,
                    false => timings.fallback_delay,
                };
                (timings.send_interval + search_time / 8).min(max_interval)
            }
            _ => timings.fallback_delay,
        };
        self.next_poll_at =
            now + interval.mul_f64(self.node.shared.lock().random.random_range(0.5..1.0));
        if follower.is_seeding() {
            return None;
        }
        (self.decide_election(now, &own, primary, survey)).map(Takeover::Election)
    }

    /// Returns whether this follower is the asynchronous primary, on a disk that had lost frames.
    fn is_asynchronous_primary(&self, own: &MemberState, answers: &[MemberState]) -> bool {
        let node_id = Some(own.peer.node_id);
        let own_log_term = own.log.map_or(u64::MAX, |log| log.term);
        let membership = self.node.shared.lock().get_membership();
        let is_named = membership.map(|membership| membership.primary_id) == node_id;
        let has_later_term = answers
            .iter()
            .chain([own])
            .any(|state| state.term > own_log_term);
        !self.node.needs_votes()
            && (answers.iter().any(|state| shows_lost_promotion(state, own))
                || (own.is_resuming && is_named && !has_later_term))
    }

    fn fetch_lost_frames(
        &mut self,
        now: Duration,
        own: &MemberState,
        survey: &Survey,
        follower: &mut Follower,
    ) -> Option<Takeover> {
        if follower.is_seeding() {
            return None;
        }
        let own_lsn = own.log?.lsn;
        let best = (survey.get_answers().iter()).max_by_key(|state| state.log);
        let source = (best
            .filter(|state| state.log > own.log)
            .map(|state| &state.peer))
        .or_else(|| {
            let (peer, lsn) = self.ahead_follower.as_ref()?;
            (*lsn > own_lsn && !self.node.get_lost_ids().contains(&peer.node_id)).then_some(peer)
        });
        let Some(source) = source else {
            return follower
                .are_received_frames_durable()
                .then_some(Takeover::Resumption);
        };
        self.node.set_resumption(Some(Resumption::LostFrames));
        self.node.set_wait_reason(Some(format!(
            "this primary's disk is old; fetching the frames that it lacks from follower {}",
            survey.describe_addresses(&[&source.address])
        )));
        follower.fetch_from(now, source);
        None
    }

    /// Returns the time from which a survey is needed, unless the upstream sends something.
    fn get_survey_time(&self, follower: &Follower) -> Duration {
        if self.node.shared.lock().is_resuming {
            return Duration::ZERO;
        }
        if self.node.get_memberships().is_empty() {
            return Duration::MAX;
        }
        let contact_at = match self.node.follows_primary() {
            true => self
                .node
                .shared
                .lock()
                .primary_contact_at
                .filter(|_| follower.is_streaming_from_primary()),
            false => follower.get_contact_time(),
        };
        // The first survey waits for a silent primary, and so ends about when the timeout does.
        let timings = self.node.options.timings;
        let delay = (timings.get_silence_timeout() / 2).min(timings.fallback_delay);
        contact_at.map_or(Duration::ZERO, |time| time + delay)
    }

    /// Stops using the configured address for `primary`, if that node has left it. A failure there
    /// can also be that of a proxy, so it counts only if the primary is new or has a new address.
    fn check_configured_upstream(&self, own: &MemberState, primary: &MemberState, survey: &Survey) {
        let node_id = primary.peer.node_id;
        let address = (self.node.options.follow.as_ref()).filter(|&address| {
            *address != primary.peer.address && self.node.get_record().upstream_id == Some(node_id)
        });
        let Some(address) = address.filter(|_| !self.had_contact) else {
            return;
        };
        let membership = self.node.shared.lock().get_membership();
        // The epoch frame of this primary can have arrived on a stream of an earlier term.
        let has_changed = own.term < primary.term
            || own.log.is_some_and(|log| log.term < primary.term)
            || membership.is_some_and(|membership| !membership.voters.contains(&primary.peer));
        if survey
            .get_node_id(address)
            .is_some_and(|other_id| other_id != node_id)
            || (has_changed && survey.has_failed(address))
        {
            self.node
                .try_update_record(|record| record.upstream_id = None);
        }
    }

    fn follow_primary(
        &self,
        now: Duration,
        own: &MemberState,
        primary: &MemberState,
        follower: &mut Follower,
    ) {
        let is_new = own.log.is_some_and(|log| log.term < primary.term);
        if self.node.follows_primary() {
            self.node
                .try_update_record(|record| record.primary = Some(primary.peer.clone()));
        } else if is_new || self.needs_fallback() {
            self.node
                .try_update_record(|record| record.fallbacks = vec![primary.peer.clone()]);
        } else if self.node.shared.lock().halt.is_none() {
            // The epoch frame of this primary can have arrived through an earlier one.
            self.node.try_update_record(|record| {
                if !record.fallbacks.contains(&primary.peer) {
                    (record.fallbacks).retain(|peer| peer.node_id != primary.peer.node_id);
                    record.fallbacks.insert(0, primary.peer.clone());
                }
            });
        }
        follower.follow_preferred_upstream(now);
        if is_new {
            // Only the ancestors of an open stream reveal a cycle, and its upstream does not repeat them.
            let is_streaming = follower.get_contact_time().is_some();
            self.node.update_shared(|shared| {
                (shared.ancestors)
                    .retain(|peer| is_streaming && peer.node_id != primary.peer.node_id);
                shared.ancestors.insert(0, primary.peer.clone());
            });
        }
    }

    /// Returns whether the node has no alternative to its configured upstream, which may itself be
    /// waiting for this node. A new `--follow` value leaves it without ancestors.
    fn needs_fallback(&self) -> bool {
        self.node.get_record().fallbacks.is_empty() && self.node.shared.lock().halt.is_none()
    }

    /// Lets a restarted follower catch up with the most advanced follower that is serving. Its log
    /// may name other voters, or this node as the primary.
    fn catch_up_without_primary(
        &self,
        now: Duration,
        own: &MemberState,
        answers: &[MemberState],
        follower: &mut Follower,
    ) {
        // Unread input may be the primary's acceptance, and then the node catches up with it.
        if follower.is_seeding() || follower.has_unread_input() {
            return;
        }
        let is_catching_up = {
            let shared = self.node.shared.lock();
            matches!(
                (&shared.phase, &shared.halt),
                (Phase::CatchingUp { .. }, None)
            )
        };
        let serving = answers
            .iter()
            .filter(|state| state.is_serving && state.role == ReportedRole::Follower);
        let source = serving
            .max_by_key(|state| (state.log, state.applied_lsn))
            .filter(|_| is_catching_up);
        match source {
            Some(source) if source.log > own.log => follower.fetch_from(now, &source.peer),
            Some(source)
                if source.epoch_id == own.epoch_id
                    && source.applied_lsn <= own.applied_lsn
                    && self.node.may_start_serving(now) =>
            {
                self.node.start_serving();
                tracing::info!(
                    follower = source.peer.address,
                    "caught up with a serving follower"
                );
            }
            _ => follower.follow_preferred_upstream(now),
        }
    }

    fn record_primary_outage(&self, now: Duration, is_down: bool) {
        let since = &mut self.node.shared.lock().primary_down_since;
        *since = is_down.then(|| since.unwrap_or(now));
    }

    fn decide_election(
        &mut self,
        now: Duration,
        own: &MemberState,
        primary: Option<&MemberState>,
        survey: &Survey,
    ) -> Option<Vec<MemberState>> {
        let answers = survey.get_answers();
        let electable_since = self.electable_since.take().unwrap_or(now);
        let memberships = self.node.get_memberships();
        let membership = &memberships.last()?.membership;
        let grants_pre_vote = |state: &&MemberState| {
            state.role == ReportedRole::Follower && state.log.is_some() && !state.has_live_primary
        };
        let supporters: Vec<_> = answers
            .iter()
            .chain([own])
            .filter(grants_pre_vote)
            .collect();
        let support = Support {
            memberships: &memberships,
            log_term: own.log?.term,
            supporters: &supporters,
            lost_ids: &self.node.list_ids_without_log(answers),
        };
        let node_id = own.peer.node_id;
        // A primary that answers is replaced only if it cannot commit and its successor could.
        let is_improvement = primary.is_none_or(|primary| {
            !primary.has_live_primary
                && support.count_voters(membership) > membership.sync_follower_count
        });
        let is_synchronous = self.node.shared.lock().is_synchronous();
        let has_quorum = primary.is_some_and(|primary| primary.has_live_primary);
        // A primary is also a follower while it runs with a wrong `--follow`, or on a cloned disk.
        let has_later_term = supporters.iter().any(|state| state.term > support.log_term);
        let is_deposed_primary = |state: &MemberState| {
            let process_id = membership.process_ids.get(&membership.primary_id);
            state.peer.node_id == membership.primary_id
                && !is_synchronous
                && (has_later_term || process_id == Some(&state.process.id))
        };
        self.node.set_wait_reason(if is_synchronous {
            (!has_quorum).then(|| describe_wait(own, survey, &support))
        } else if primary.is_some() {
            None
        } else if supporters.iter().copied().any(is_deposed_primary) {
            Some(describe_unfinished_promotion(survey, &support))
        } else {
            describe_empty_primary(membership, survey)
        });
        self.record_primary_outage(now, !has_quorum && support.is_majority_of(membership));
        let mut voters = supporters.clone();
        voters.retain(|state| {
            !is_synchronous
                || (memberships.iter())
                    .any(|logged| logged.membership.find_voter(state.peer.node_id).is_some())
        });
        if support.is_lossless()
            && let Err(reason) = (self.node.check_later_commits(answers, &voters))
                .and_then(|()| self.node.check_last_answers(&voters))
        {
            self.node.set_wait_reason(Some(reason));
            return None;
        }
        // A membership too small to commit precedes the first enrollment, and one that is
        // asynchronous is not committed yet. Only their primary can go on from there.
        let is_incumbent =
            own.is_resuming && self.node.needs_votes() && membership.primary_id == node_id;
        if !((is_incumbent
            || (is_deposed_primary(own) && is_last_candidate_present(&support))
            || (1..membership.voters.len()).contains(&membership.sync_follower_count))
            && membership.find_voter(node_id).is_some()
            && support.includes(node_id)
            && support.is_lossless()
            && !self.node.awaits_first_answer(survey)
            && is_improvement)
        {
            return None;
        }
        self.electable_since = Some(electable_since);
        // The most advanced voter goes first, which avoids both a split vote and a log transfer.
        // One that gives no pre-vote counts too: it may already be a candidate.
        let get_priority = |state: &MemberState| {
            let node_id = state.peer.node_id;
            (!state.declines_role, state.log, state.is_resuming, node_id)
        };
        let is_better = |state: &&MemberState| {
            state.role == ReportedRole::Follower
                && membership.find_voter(state.peer.node_id).is_some()
                && get_priority(state) > get_priority(own)
        };
        let is_candidate = |state: &MemberState| {
            state.has_live_primary
                && state.log.is_some_and(|log| log.term < own.term)
                && (state.votes.last()).is_some_and(|vote| {
                    vote.term == own.term && vote.process_id == state.process.id
                })
        };
        let turn_count = if is_synchronous {
            let has_rival = primary.is_some() || answers.iter().any(is_candidate);
            answers.iter().filter(is_better).count() as u32 + 2 * u32::from(has_rival)
        } else {
            // Only the operator's candidate goes first.
            2
        };
        let backoff = self.node.get_election_backoff();
        let retry_delay = (backoff - self.node.options.timings.election_timeout) / 5;
        let start_time = electable_since + retry_delay + turn_count * backoff / 2;
        // After a restart of the whole cluster, the others leave time for the former primary.
        (now >= start_time && (is_incumbent || now >= self.earliest_election_at)).then(|| {
            let others = supporters
                .into_iter()
                .filter(|state| state.process != own.process);
            others.cloned().collect()
        })
    }
}

/// Returns whether `state` follows `own` in a term of which `own` has no frame.
fn shows_lost_promotion(state: &MemberState, own: &MemberState) -> bool {
    state.followers.primary_id == Some(own.peer.node_id)
        && state.followers.term == state.term
        && (state.log.zip(own.log))
            .is_some_and(|(log, own_log)| log.term == state.term && log.term > own_log.term)
}

/// Returns whether a supporter has started the highest term, or that is the term of the log. Any
/// other term may have a primary that needed none of their votes.
fn is_last_candidate_present(support: &Support<'_>) -> bool {
    let terms = support.supporters.iter().map(|state| state.term);
    let term = terms.fold(support.log_term, u64::max);
    let has_started_term = |state: &&MemberState| {
        (state.votes.iter())
            .any(|vote| vote.term == term && vote.candidate.node_id == state.peer.node_id)
    };
    term == support.log_term || support.supporters.iter().any(has_started_term)
}

/// Returns for whom a synchronous cluster without a working primary waits.
fn describe_wait(own: &MemberState, survey: &Survey, support: &Support<'_>) -> String {
    let earlier_voters = support.list_missing_earlier_voters();
    if !earlier_voters.is_empty() {
        let addresses: Vec<&str> = earlier_voters.iter().map(|peer| &*peer.address).collect();
        return format!(
            "waiting for earlier voters, which may have promoted another node without knowing the \
             last change of voters (absent: {}){}",
            survey.describe_addresses(&addresses),
            advise_loss_of_silent_members(earlier_voters, survey)
        );
    }
    let states = survey.get_answers().iter().chain([own]);
    let answers = states.map(|state| (&state.peer, state.process));
    format!(
        "waiting for enough voters to have a primary that can commit {}",
        describe_absent_voters(support.memberships, answers, support.lost_ids, survey)
    )
}

/// Returns for whom an asynchronous primary waits that has stepped down without a successor.
fn describe_unfinished_promotion(survey: &Survey, support: &Support<'_>) -> String {
    let members = support.list_missing_members();
    let addresses: Vec<&str> = members.iter().map(|peer| &*peer.address).collect();
    format!(
        "a promotion has not finished; the former primary resumes once that is known to lose no \
         commit (absent: {}){}; if the candidate is lost, run `waybill promote --accept-data-loss`",
        survey.describe_addresses(&addresses),
        advise_loss_of_silent_members(members, survey)
    )
}

/// Returns the wait for the asynchronous primary of `membership`, if its address has an empty node.
fn describe_empty_primary(membership: &Membership, survey: &Survey) -> Option<String> {
    let primary = membership.find_voter(membership.primary_id)?;
    survey.has_empty_node(&primary.address).then(|| {
        let silent_addresses: Vec<&str> = (membership.voters.iter())
            .map(|voter| voter.address.as_str())
            .filter(|address| survey.has_failed(address))
            .collect();
        let first_step = match silent_addresses.join(", ") {
            addresses if addresses.is_empty() => addresses,
            addresses => format!("start {addresses} first, which may be a later primary; else "),
        };
        format!(
            "waiting for the primary, whose last commits no follower may hold, but {} answers \
             without a database; {first_step}start the primary on its current disk, or if that \
             disk is lost, run `waybill promote --accept-data-loss` on a follower",
            primary.address
        )
    })
}
