//! Collects the votes of one term.
//!
//! A vote takes two syncs, and can arrive long after the call with its ballot has ended. A new term
//! would need two more. So a candidate keeps asking the voters that still answer for their state.

use std::time::Duration;

use waybill_engine::LoggedMembership;

use super::epoch::start_epoch;
use super::{AttemptError, Campaign, Plan, Stage, report_competing_candidate};
use crate::failover::Context;
use crate::failover::support::{Mandate, Support};
use crate::log_view::create_member_list;
use crate::protocol::{Action, Ballot, MemberState};

pub(super) struct Voting {
    plan: Plan,
    /// The states of the nodes that have handled the ballot.
    answers: Vec<MemberState>,
    /// The end of the wait for late votes, once the calls with the ballots are overdue.
    deadline: Option<Duration>,
    next_survey_at: Duration,
}

fn includes_process<'a>(
    states: impl IntoIterator<Item = &'a MemberState>,
    state: &MemberState,
) -> bool {
    (states.into_iter()).any(|other| other.process_id == state.process_id)
}

impl Plan {
    /// Returns the support of `voters`, if that makes `own` the primary.
    fn count_votes<'a>(
        &self,
        context: &'a Context,
        own: &'a MemberState,
        voters: &[&'a MemberState],
    ) -> Option<Support<'a>> {
        let is_planned = |state: &&MemberState| includes_process(&self.supporters, state);
        if self.mandate == Mandate::Ordinary {
            let support = Support::new(context, own, voters.iter().copied())?;
            return support.check_votes().is_ok().then_some(support);
        }
        // A copy that the promotion does not need has no vote.
        let has_voted = |state: &MemberState| {
            includes_process(voters.iter().copied(), state) || !self.counts_vote_of(state)
        };
        // A ballot that admits a displaced log also admits one that has grown since the plan.
        Support::new(context, own, voters.iter().copied().filter(is_planned)).filter(|support| {
            self.supporters.iter().all(has_voted) && support.find_source(self.mandate).is_none()
        })
    }

    /// Returns whether this plan, which is that of a forced promotion, needs the vote of `state`. A
    /// copy takes a new node id instead if its original votes, or the operator accepts no risk for it.
    pub fn counts_vote_of(&self, state: &MemberState) -> bool {
        let is_original =
            |other: &MemberState| other.peer.node_id == state.peer.node_id && !other.is_copy;
        !state.is_copy
            || ((state.is_trusted || self.mandate != Mandate::Declared)
                && !self.supporters.iter().any(is_original))
    }
}

impl Campaign {
    /// Enters the term of `plan` and sends the ballots, if the plan holds for the fetched log too.
    pub(super) fn request_votes(
        &mut self,
        now: Duration,
        context: &mut Context,
        plan: Plan,
        own: &MemberState,
    ) -> Result<Stage, AttemptError> {
        let support = Support::new(context, own, &plan.supporters).filter(|support| {
            support.choose_mandate(now, plan.overrides) == Ok(plan.mandate)
                && (plan.mandate != Mandate::Ordinary || support.may_stand())
                && support
                    .find_displacing_supporter(plan.mandate, own)
                    .is_none()
        });
        let reason = "the fetched frames name other members";
        let support = support.ok_or(AttemptError::Transient(reason.into()))?;
        context.node.get_shared().become_candidate();
        if let Some(request) = &mut self.request {
            request.has_taken_effect = true;
        }
        if plan.supporters.is_empty() {
            let result = start_epoch(context, &support, &plan);
            context.outage.ballot_count += 1;
            return result;
        }
        let ballot = create_ballot(&support, &plan, own);
        context.outage.ballot_count += 1;
        (context.node.cast_vote(now, &ballot))
            .map_err(|error| AttemptError::Final(error.to_string()))?;
        let mut addresses = context.node.list_member_addresses(false);
        addresses.extend(
            plan.supporters
                .iter()
                .map(|state| state.peer.address.clone()),
        );
        context
            .survey
            .ask_nodes(now, Action::Vote(ballot), addresses);
        Ok(Stage::Voting(Voting {
            plan,
            answers: Vec::new(),
            deadline: None,
            next_survey_at: Duration::ZERO,
        }))
    }
}

fn create_ballot(support: &Support<'_>, plan: &Plan, own: &MemberState) -> Ballot {
    let forced = (plan.supporters.iter())
        .filter(|state| plan.mandate != Mandate::Ordinary && plan.counts_vote_of(state));
    let membership = super::epoch::create_membership(support, plan);
    let displaced = (plan.supporters.iter()).filter(|state| {
        support
            .find_displacing_supporter(plan.mandate, state)
            .is_some()
    });
    Ballot {
        term: plan.term,
        candidate: own.peer.clone(),
        process_id: own.process_id,
        log: (displaced.chain([own]).filter_map(|state| state.log).max()).unwrap_or_default(),
        members: create_member_list(plan.term, &LoggedMembership { lsn: 0, membership }),
        forced_process_ids: forced.map(|state| state.process_id).collect(),
    }
}

impl Voting {
    /// Returns [`Stage::Won`], or `None` while late votes can still decide the election.
    pub fn collect_votes(
        &mut self,
        now: Duration,
        context: &mut Context,
        own: &MemberState,
    ) -> Result<Option<Stage>, AttemptError> {
        let (plan, survey, timings) = (&self.plan, &context.survey, context.node.options.timings);
        let vote = Some((plan.term, own.process_id));
        if own.term > plan.term || own.vote != vote {
            return Err(report_competing_candidate(own.term));
        }
        let is_first_round = self.deadline.is_none();
        for state in survey.get_answers() {
            if (is_first_round || state.term >= plan.term)
                && !includes_process(&self.answers, state)
            {
                self.answers.push(state.clone());
            }
        }
        // A node without a database has no term to enter, and nothing that a vote would protect.
        let mut voters: Vec<&MemberState> = (self
            .answers
            .iter()
            .filter(|state| state.vote == vote || state.is_empty))
        .collect();
        if let Some(support) = plan.count_votes(context, own, &voters) {
            return start_epoch(context, &support, plan).map(Some);
        }
        let is_round_over =
            survey.is_complete() || now >= survey.get_due_time() + timings.election_timeout / 5;
        if !is_round_over || now < self.next_survey_at {
            return Ok(None);
        }

        let error = format!("term {} got only {} votes", plan.term, voters.len() + 1);
        let is_late = |state: &&MemberState| {
            !includes_process(&self.answers, state)
                && (is_first_round || includes_process(survey.get_answers(), state))
        };
        let late_voters: Vec<&MemberState> = plan.supporters.iter().filter(is_late).collect();
        voters.extend(&late_voters);
        if plan.count_votes(context, own, &voters).is_none() {
            return Err(AttemptError::Transient(error));
        }
        if now >= *(self.deadline).get_or_insert(now + 2 * context.get_election_backoff()) {
            (context.outage.stalled_ids).extend(late_voters.iter().map(|state| state.process_id));
            return Err(AttemptError::Transient(error));
        }
        let addresses = late_voters.iter().map(|state| state.peer.address.clone());
        (context.survey).ask_nodes(now, Action::Describe, addresses.collect());
        self.next_survey_at = now + timings.reconnect_interval;
        Ok(None)
    }
}
