//! Collects the votes of one term.
//!
//! A vote takes two syncs, and can arrive long after the call with its ballot has ended. A new term
//! would need two more. So a candidate keeps asking the voters that still answer for their state.

use std::time::Duration;

use rand::Rng;
use waybill_engine::{Database, EpochStart};

use super::{AttemptError, Campaign, Plan, Stage, report_competing_candidate};
use crate::failover::leader::is_oldest_membership_committed;
use crate::failover::proof::Proof;
use crate::failover::quorum::Support;
use crate::failover::{Survey, get_log_rank};
use crate::protocol::{Action, MemberState, Vote, find_epoch_end};
use crate::repaired_end::infer_repaired_lsn;

#[derive(Clone)]
pub(super) struct Voting {
    plan: Plan,
    /// The states of the nodes that have handled the ballot.
    answers: Vec<MemberState>,
    /// The end of the wait for late votes, once the calls with the ballots are overdue.
    deadline: Option<Duration>,
    next_survey_at: Duration,
}

impl Voting {
    pub fn new(plan: Plan) -> Self {
        Self {
            plan,
            answers: Vec::new(),
            deadline: None,
            next_survey_at: Duration::ZERO,
        }
    }
}

fn includes_process(states: &[MemberState], state: &MemberState) -> bool {
    states.iter().any(|other| other.process == state.process)
}

fn has_voted_for(state: &MemberState, candidate: &MemberState, term: u64) -> bool {
    state.votes.contains(&Vote {
        term,
        candidate: candidate.peer.clone(),
        process_id: candidate.process.id,
    })
}

impl Campaign {
    /// Returns [`Stage::Won`], or [`Stage::Voting`] while late votes can still decide the election.
    pub(super) fn collect_votes(
        &self,
        now: Duration,
        mut voting: Voting,
        own: &MemberState,
        database: &Database,
        survey: &mut Survey,
    ) -> Result<Stage, AttemptError> {
        let (plan, timings) = (&voting.plan, self.node.options.timings);
        let is_first_round = voting.deadline.is_none();
        // A primary that the plan omits has not shown by a pause that its voters have settled.
        let primary_id = (database.get_memberships().last()).map(|last| last.membership.primary_id);
        let is_omitted_primary = |state: &MemberState| {
            matches!(plan.proof, Proof::Exclusive)
                && primary_id == Some(state.peer.node_id)
                && !includes_process(&plan.supporters, state)
        };
        for state in survey.get_answers() {
            if (is_first_round || state.term >= plan.term)
                && !is_omitted_primary(state)
                && !includes_process(&voting.answers, state)
            {
                voting.answers.push(state.clone());
            }
        }
        let states = voting.answers.iter().chain([own]);
        let mut supporters: Vec<_> = states
            .filter(|state| has_voted_for(state, own, plan.term))
            .collect();
        if own.term > plan.term || !supporters.contains(&own) {
            return Err(report_competing_candidate(own.term));
        }
        if plan.proof.is_met_by(database, &supporters, &plan.lost_ids) {
            return Ok(self.plan_epoch(now, plan, database, &supporters));
        }
        let is_round_over =
            survey.is_complete() || now >= survey.get_due_time() + timings.election_timeout / 5;
        if !is_round_over || now < voting.next_survey_at {
            return Ok(Stage::Voting(voting));
        }

        let error = AttemptError::Transient(format!(
            "term {} got only {} votes",
            plan.term,
            supporters.len()
        ));
        let is_late = |state: &&MemberState| {
            state.process != own.process
                && !includes_process(&voting.answers, state)
                && (is_first_round || includes_process(survey.get_answers(), state))
        };
        let late_voters: Vec<_> = plan.supporters.iter().filter(is_late).collect();
        supporters.extend(&late_voters);
        if !plan.proof.is_met_by(database, &supporters, &plan.lost_ids) {
            return Err(error);
        }
        if now >= *(voting.deadline).get_or_insert(now + 2 * self.node.get_election_backoff()) {
            self.record_stalled_processes(late_voters.iter().map(|state| state.process.id));
            return Err(error);
        }
        let addresses = late_voters.iter().map(|state| state.peer.address.clone());
        survey.ask_nodes(now, Action::Describe, addresses.collect());
        voting.next_survey_at = now + timings.reconnect_interval;
        Ok(Stage::Voting(voting))
    }

    /// Returns [`Stage::Won`] for the votes of `supporters`.
    fn plan_epoch(
        &self,
        now: Duration,
        plan: &Plan,
        database: &Database,
        supporters: &[&MemberState],
    ) -> Stage {
        let support = Support {
            memberships: &database.get_memberships(),
            log_term: get_log_rank(database).term,
            supporters,
            lost_ids: &[],
        };
        let processes = (supporters.iter()).map(|state| (state.peer.clone(), state.process));
        let is_restart = self.request.is_none() && self.node.get_record().resumption.is_some();
        let mut membership = (self.node).create_epoch_membership(database, processes, is_restart);
        let old_primary_id = (support.memberships.last()).map(|last| last.membership.primary_id);
        // An asynchronous primary that has not voted may still be running.
        let deposed_id =
            old_primary_id.filter(|&node_id| plan.jump_lsn.is_some() && !support.includes(node_id));
        let inherits_voter_sets = match database.is_synchronous() {
            true => !is_oldest_membership_committed(database),
            false => support.may_have_uncovered_change(membership.primary_id),
        };
        let is_new_voter = (support.memberships.last())
            .is_some_and(|last| last.membership.find_voter(membership.primary_id).is_none());
        let mut discards_uncommitted_frames = false;
        match &plan.proof {
            Proof::Unanimous(node_ids) => {
                (membership.voters).retain(|peer| node_ids.contains(&peer.node_id));
                discards_uncommitted_frames = support.may_miss_later_commits();
                for state in supporters {
                    let end_lsn = find_epoch_end(&database.get_epochs(), state.epoch_id);
                    database.advance_quorum_lsn(state.applied_lsn.min(end_lsn.unwrap_or(0)));
                }
            }
            // The followers must stay the same while a change is pending: the next winner may know only
            // them, and assumes that they differ from the earlier ones by one voter.
            _ if is_new_voter && inherits_voter_sets => {
                (membership.voters).retain(|peer| Some(peer.node_id) != old_primary_id);
            }
            _ if plan.keeps_old_primary => {}
            // It enrolls again if it returns. Until then, no commit or lease of its successor needs it.
            _ => (membership.voters).retain(|peer| Some(peer.node_id) != deposed_id),
        }
        let voter_sets = match plan.proof {
            Proof::Unanimous(_) => Vec::new(),
            _ if !inherits_voter_sets => Vec::new(),
            _ => support.list_inherited_voter_sets(membership.primary_id, &plan.lost_ids),
        };
        let leases = supporters.iter().map(|state| state.remaining_lease);
        Stage::Won {
            epoch: EpochStart {
                id: self.node.shared.lock().random.random(),
                term: plan.term,
                jump_lsn: plan.jump_lsn,
                membership: Some(membership),
            },
            supporter_ids: (supporters.iter().map(|state| state.peer.node_id)).collect(),
            voter_sets,
            start_time: now + deposed_id.and(leases.max()).unwrap_or_default(),
            discards_uncommitted_frames,
            repaired_ends: (supporters.iter().filter_map(|state| state.repaired_end)).collect(),
            repaired_lsn: (supporters.iter())
                .filter_map(|state| infer_repaired_lsn(database, state))
                .max(),
        }
    }
}
